package io.stagger.worker.node;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.stage.PartitionGroups;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;

/**
 * Carries the frames of an attempt's links along the rows and columns of the grid, so that a worker
 * connects to O(sqrt(N)) others. Frames for one next hop share a network message, a <em>batch</em>.
 * A relay may lose frames, as a network may: the links retransmit from end to end.
 *
 * <p>Each pair of slots has a sequence of routes. Both ends use the highest route index that either
 * has chosen, so a reply returns along the route of its probe. A route crosses between the two rows
 * in one column: first that of either end, which takes one relay, and then others, which take two.
 * The last route of each cycle is direct.
 */
final class GridRouter {
  static final int ROUTE_CYCLE_LENGTH = 8;

  /** Slot 0 coordinates the others, so its event loop has long pauses. */
  private static final int FIRST_RELAY_SLOT = 1;

  private static final int NO_SLOT = -1;

  /** The target, the second relay, the route index, and the lengths of header and payload. */
  private static final int FRAME_HEADER_BYTES = 5 * Integer.BYTES;

  /** From this size, the bytes of a batch cost more than its message. */
  private static final int FULL_BATCH_BYTES = 128 << 10;

  /** Limits the rate of smaller batches. A few frames go at once, and a burst is combined. */
  private static final Duration DELAY_PER_BATCH = Duration.ofMillis(1);

  /** A worker that has received this much within a second waits for queues, not for a fault. */
  private static final int BUSY_BYTES = 2 << 20;

  private static final long BUSY_NANOS = Duration.ofSeconds(1).toNanos();

  interface Receiver {
    void onFrame(int routeIndex, byte[] header, ByteBuffer payload);
  }

  private record Frame(
      int target, int secondRelay, int routeIndex, ByteBuffer header, ByteBuffer payload) {}

  private static final class Batch {
    final List<Frame> frames = new ArrayList<>();
    int byteCount;
  }

  private final EventLoop loop;
  private final PartitionGroups groups;
  private final int localSlot;
  private final IntPredicate isLive;
  private final ObjIntConsumer<ByteBuffer> transmitter;
  private final Receiver receiver;
  private final int[] routeIndexes;
  private final Map<Integer, Batch> batchesByHop = new LinkedHashMap<>();
  private boolean isFlushScheduled;

  // The bytes that have arrived since windowStartNanos, fewer than BUSY_BYTES.
  private long windowBytes;
  private long windowStartNanos;
  private long busyEndNanos;

  /** {@code transmitter} sends a batch to a slot, whose router gets it in {@link #onBatch}. */
  GridRouter(
      EventLoop loop,
      PartitionGroups groups,
      int localSlot,
      IntPredicate isLive,
      ObjIntConsumer<ByteBuffer> transmitter,
      Receiver receiver) {
    this.loop = loop;
    this.groups = groups;
    this.localSlot = localSlot;
    this.isLive = isLive;
    this.transmitter = transmitter;
    this.receiver = receiver;
    routeIndexes = new int[groups.getWorkerCount()];
    windowStartNanos = loop.nanoTime();
    busyEndNanos = windowStartNanos;
  }

  void sendFrame(int target, byte[] header, ByteBuffer payload) {
    int firstRelay;
    int secondRelay;
    // The direct route ends this loop.
    for (; ; routeIndexes[target]++) {
      int column = chooseColumn(target);
      firstRelay = findRelay(localSlot, target, column);
      secondRelay = findRelay(target, localSlot, column);
      if (canRelay(firstRelay) && canRelay(secondRelay)) {
        break;
      }
    }
    if (firstRelay == NO_SLOT || firstRelay == secondRelay) {
      firstRelay = secondRelay;
      secondRelay = NO_SLOT;
    }
    addFrame(
        firstRelay == NO_SLOT ? target : firstRelay,
        new Frame(target, secondRelay, routeIndexes[target], ByteBuffer.wrap(header), payload));
  }

  /**
   * Leaves the current route to {@code target}, on which a probe has timed out. During a bulk
   * exchange it stays, because longer routes and retransmissions would lengthen all queues.
   */
  void advanceRoute(int target) {
    if (loop.nanoTime() - busyEndNanos >= 0) {
      routeIndexes[target]++;
    }
  }

  /** Returns whether either end has had a timeout on the link with {@code target}. */
  boolean hasLeftFirstRoute(int target) {
    return routeIndexes[target] > 0;
  }

  /** Follows the route on which a frame of {@code sender} has arrived, unless it is an old one. */
  void adoptRoute(int sender, int routeIndex) {
    routeIndexes[sender] = Math.max(routeIndexes[sender], routeIndex);
  }

  /** Returns to the first route, with which a new binding of {@code target} starts too. */
  void resetRoute(int target) {
    routeIndexes[target] = 0;
  }

  void onBatch(ByteBuffer batch) {
    windowBytes += batch.remaining();
    if (windowBytes >= BUSY_BYTES) {
      busyEndNanos = windowStartNanos + BUSY_NANOS;
      windowStartNanos = loop.nanoTime();
      windowBytes = 0;
    }
    while (batch.hasRemaining()) {
      int target = batch.getInt();
      int secondRelay = batch.getInt();
      int routeIndex = batch.getInt();
      ByteBuffer header = takeSlice(batch);
      ByteBuffer payload = takeSlice(batch);
      if (target == localSlot) {
        // A slice would retain the whole batch for as long as the receiver keeps the payload.
        receiver.onFrame(routeIndex, copyBuffer(header).array(), copyBuffer(payload));
      } else {
        addFrame(
            secondRelay == NO_SLOT ? target : secondRelay,
            new Frame(target, NO_SLOT, routeIndex, header, payload));
      }
    }
  }

  /** Returns the same column at both ends of the current route, or a negative one if direct. */
  private int chooseColumn(int target) {
    int routeIndex = routeIndexes[target];
    int step = routeIndex % ROUTE_CYCLE_LENGTH;
    int low = Math.min(localSlot, target);
    int high = Math.max(localSlot, target);
    if (step == ROUTE_CYCLE_LENGTH - 1) {
      return -1;
    }
    boolean areNeighbors =
        groups.getGroup(low) == groups.getGroup(high)
            || groups.getColumn(low) == groups.getColumn(high);
    if (step == 0 || (step == 1 && !areNeighbors)) {
      // The parity gives every slot the same number of pairs to relay.
      return groups.getColumn((low + high + step) % 2 == 0 ? low : high);
    }
    return groups.getColumn(low) + groups.getColumn(high) + groups.getGroup(high) + routeIndex;
  }

  /** Returns the slot of {@code column} in the row of {@code end}, unless it is one of the ends. */
  private int findRelay(int end, int otherEnd, int column) {
    int relay = column < 0 ? end : groups.getColumnWorker(groups.getGroup(end), column);
    return relay == end || relay == otherEnd ? NO_SLOT : relay;
  }

  private boolean canRelay(int slot) {
    return slot == NO_SLOT || (slot >= FIRST_RELAY_SLOT && isLive.test(slot));
  }

  private void addFrame(int hop, Frame frame) {
    Batch batch = batchesByHop.computeIfAbsent(hop, _ -> new Batch());
    batch.frames.add(frame);
    batch.byteCount += FRAME_HEADER_BYTES + frame.header.remaining() + frame.payload.remaining();
    if (batch.byteCount >= FULL_BATCH_BYTES) {
      batchesByHop.remove(hop);
      sendBatch(hop, batch);
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(this::flushBatches);
    }
  }

  private void flushBatches() {
    isFlushScheduled = !batchesByHop.isEmpty();
    if (isFlushScheduled) {
      loop.schedule(
          Duration.ofNanos(DELAY_PER_BATCH.toNanos() * batchesByHop.size()), this::flushBatches);
      batchesByHop.forEach(this::sendBatch);
      batchesByHop.clear();
    }
  }

  private void sendBatch(int hop, Batch batch) {
    ByteBuffer output = ByteBuffer.allocate(batch.byteCount).order(ByteOrder.LITTLE_ENDIAN);
    for (Frame frame : batch.frames) {
      output.putInt(frame.target).putInt(frame.secondRelay).putInt(frame.routeIndex);
      output.putInt(frame.header.remaining()).put(frame.header.duplicate());
      output.putInt(frame.payload.remaining()).put(frame.payload.duplicate());
    }
    transmitter.accept(output.flip(), hop);
  }

  private static ByteBuffer takeSlice(ByteBuffer batch) {
    int length = batch.getInt();
    ByteBuffer slice = batch.slice(batch.position(), length);
    batch.position(batch.position() + length);
    return slice;
  }

  /** Returns a little-endian copy of the remaining bytes of {@code buffer}. */
  static ByteBuffer copyBuffer(ByteBuffer buffer) {
    ByteBuffer copy = ByteBuffer.allocate(buffer.remaining()).order(ByteOrder.LITTLE_ENDIAN);
    return copy.put(buffer.duplicate()).flip();
  }
}
