package io.stagger.worker.pipeline.runtime;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.proto.FetchMessage;
import io.stagger.worker.pipeline.proto.FetchReply;
import io.stagger.worker.pipeline.proto.FetchRequest;
import io.stagger.worker.pipeline.proto.Locations;
import io.stagger.worker.pipeline.proto.LostOutputs;
import io.stagger.worker.pipeline.proto.Selection;
import io.stagger.worker.pipeline.runtime.InputBatch.MergedRange;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Fills batches with one request to each holder. When the scheduler names another holder of a
 * missing output, only that output is requested again.
 */
final class InputFetcher {
  /** The location of an output that no worker is known to hold. */
  static final int NO_SLOT = -1;

  /** The location of a task that wrote no piece. */
  static final int EMPTY_OUTPUT = -2;

  /** {@code piecesByTask} is incomplete until the last reply. */
  private record Part(
      MergedRange merged, IntArrayList tasks, Map<Integer, List<Piece>> piecesByTask) {}

  private record Request(InputBatch batch, int slot, List<Part> parts) {}

  private final EventLoop loop;
  private final Topology topology;
  private final Channel<FetchMessage> channel;
  private final Consumer<LostOutputs> onLost;
  private final Map<Integer, IntArrayList> slotsByPhase = new HashMap<>();
  private final Set<InputBatch> batches = new LinkedHashSet<>();
  private final Map<Long, Request> requests = new HashMap<>();
  private long nextRequestId;

  InputFetcher(
      EventLoop loop,
      Topology topology,
      Channel<FetchMessage> channel,
      Consumer<LostOutputs> onLost) {
    this.loop = loop;
    this.topology = topology;
    this.channel = channel;
    this.onLost = onLost;
  }

  /** Sends an empty request to each worker, unless this fetcher has sent a request. */
  void openConnections() {
    int slotCount = nextRequestId == 0 ? topology.getWorkerCount() : 0;
    for (int distance = 1; distance < slotCount; distance++) {
      int slot = (topology.getLocalWorker() + distance) % slotCount;
      if (topology.isLive(slot)) {
        sendRequest(slot, FetchRequest.getDefaultInstance());
      }
    }
  }

  void addBatch(InputBatch batch) {
    batches.add(batch);
    batch.requestNanos = loop.nanoTime();
    batch.replyNanos = batch.requestNanos;
    requestMissing(batch);
  }

  void removeBatch(InputBatch batch) {
    batches.remove(batch);
    requests.values().removeIf(request -> request.batch == batch);
  }

  void applyLocations(List<Locations> updates) {
    for (Locations update : updates) {
      IntArrayList slots = slotsByPhase.computeIfAbsent(update.getPhase(), _ -> new IntArrayList());
      for (int index = 0; index < update.getSlotsCount(); index++) {
        int task = update.getTasksCount() == 0 ? index : update.getTasks(index);
        while (slots.size() <= task) {
          slots.add(NO_SLOT);
        }
        slots.set(task, update.getSlots(index));
      }
    }
    if (!updates.isEmpty()) {
      batches.forEach(this::requestMissing);
    }
  }

  void onSlotLost(int slot) {
    slotsByPhase.values().forEach(slots -> slots.replaceAll(held -> held == slot ? NO_SLOT : held));
    requests.values().stream().filter(request -> request.slot == slot).forEach(this::endRequest);
    requests.values().removeIf(request -> request.slot == slot);
  }

  /** Makes batches wait for a new location of the outputs, and tells the scheduler. */
  void reportLoss(LostOutputs lost) {
    for (var task : lost.getTasksList()) {
      if (findSlot(task.getPhase(), task.getTask()) == lost.getSlot()) {
        Objects.requireNonNull(slotsByPhase.get(task.getPhase())).set(task.getTask(), NO_SLOT);
      }
    }
    onLost.accept(lost);
  }

  void onReply(long requestId, FetchReply reply, ByteBuffer chunk) {
    Request request = requests.get(requestId);
    if (request == null) {
      return;
    }
    ChunkCodec.readPieces(
        chunk,
        (piece, selection) ->
            request
                .parts
                .get(selection)
                .piecesByTask
                .computeIfAbsent(piece.task(), _ -> new ArrayList<>())
                .add(piece));
    if (reply.getIsLast()) {
      requests.remove(requestId);
      request.batch.replyNanos = loop.nanoTime();
      endRequest(request);
      acceptPieces(
          request, reply.getLostTasksList().stream().map(TaskKey::of).collect(Collectors.toSet()));
      if (reply.getLostTasksCount() > 0) {
        reportLoss(
            LostOutputs.newBuilder()
                .setSlot(request.slot)
                .addAllTasks(reply.getLostTasksList())
                .build());
      }
    }
  }

  private static void acceptPieces(Request request, Set<TaskKey> lostTasks) {
    for (Part part : request.parts) {
      for (int task : part.tasks) {
        int index = task - part.merged.range.firstTask();
        // Compute threads may be reading a range that another holder has completed.
        if (part.merged.missingProducers.get(index)
            && !lostTasks.contains(new TaskKey(part.merged.phase, task))) {
          part.merged.missingProducers.clear(index);
          List<Piece> pieces = part.piecesByTask.get(task);
          if (pieces != null) {
            part.merged.fetchedPieces.put(task, pieces);
          }
        }
      }
    }
  }

  private void endRequest(Request request) {
    for (Part part : request.parts) {
      for (int task : part.tasks) {
        int index = task - part.merged.range.firstTask();
        if (part.merged.requestedSlots[index] == request.slot) {
          part.merged.requestedSlots[index] = NO_SLOT;
        }
      }
    }
  }

  private int findSlot(int phase, int task) {
    IntArrayList slots = slotsByPhase.get(phase);
    return slots == null || task >= slots.size() ? NO_SLOT : slots.getInt(task);
  }

  private void requestMissing(InputBatch batch) {
    int self = topology.getLocalWorker();
    // Starting after the own slot keeps all workers from asking the same one first.
    Map<Integer, List<Part>> partsByDistance = new TreeMap<>();
    for (MergedRange merged : batch.getMergedRanges()) {
      for (int index : merged.missingProducers.stream().toArray()) {
        int task = merged.range.firstTask() + index;
        int slot = findSlot(merged.phase, task);
        if (slot == EMPTY_OUTPUT || slot == self) {
          merged.missingProducers.clear(index);
          merged.localProducers.set(index, slot == self);
        } else if (slot >= 0 && slot != merged.requestedSlots[index] && topology.isLive(slot)) {
          merged.requestedSlots[index] = slot;
          List<Part> parts =
              partsByDistance.computeIfAbsent(
                  Math.floorMod(slot - self, topology.getWorkerCount()), _ -> new ArrayList<>());
          if (parts.isEmpty() || parts.getLast().merged != merged) {
            parts.add(new Part(merged, new IntArrayList(), new HashMap<>()));
          }
          parts.getLast().tasks.add(task);
        }
      }
    }
    partsByDistance.forEach((distance, parts) ->
        sendRequest(new Request(batch, (self + distance) % topology.getWorkerCount(), parts)));
  }

  private void sendRequest(Request request) {
    FetchRequest.Builder content = FetchRequest.newBuilder();
    for (Part part : request.parts) {
      content.addSelections(
          Selection.newBuilder()
              .setPhase(part.merged.phase)
              .setOutput(part.merged.range.output())
              .setFirstPartition(part.merged.range.firstPartition())
              .setEndPartition(part.merged.range.endPartition())
              .addAllTasks(part.tasks));
    }
    requests.put(nextRequestId, request);
    sendRequest(request.slot, content.build());
  }

  private void sendRequest(int slot, FetchRequest content) {
    channel.send(
        slot,
        FetchMessage.newBuilder().setRequestId(nextRequestId++).setRequest(true).build(),
        ByteBuffer.wrap(content.toByteArray()));
  }
}
