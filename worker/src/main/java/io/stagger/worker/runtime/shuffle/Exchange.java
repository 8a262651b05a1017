package io.stagger.worker.runtime.shuffle;

import io.stagger.worker.runtime.proto.ExchangeHeader;
import io.stagger.worker.stage.PartitionGroups;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One worker's state of one exchange, which carries one or more collective operations. Fragments
 * pass from local threads to the row hop, from the row's workers to the column hop, and from the
 * column's workers to the inbox. Each of the three closes when all its senders have closed.
 *
 * <p>A relay sends each byte a second time. So packets bypass it on a direct link when that costs
 * less, and the thread announces the link over the grid. Without a connection for that, such a link
 * avoids a slow relay by passing through the column relay.
 */
final class Exchange {
  /** Relaying fewer bytes costs less than one more message. */
  private static final int MIN_DIRECT_MESSAGE_BYTES = 12 << 10;

  /** Fewer bytes do not pay for a new connection. */
  private static final int MIN_DIRECT_LINK_BYTES = 128 << 10;

  /** The same on a cluster too large for a mesh, where a first contact can take seconds. */
  private static final int MIN_NEW_PEER_BYTES = 8 << 20;

  /** A relay that is this much slower than the column relay is avoided. */
  private static final double MAX_AVOIDED_SPEED_RATIO = 0.7;

  private final Shuffle shuffle;
  private final ExchangeHeader template;
  private final Inbox inbox;
  private final Hop columnHop;
  private final Hop rowHop;

  Exchange(Shuffle shuffle, int number, boolean isGather) {
    this.shuffle = shuffle;
    template = ExchangeHeader.newBuilder().setExchange(number).setGather(isGather).build();
    Grid grid = shuffle.getGrid();
    int[] row = grid.getRowWorkers();
    int[] relays = isGather ? new int[] {grid.getRelay(0)} : row;
    int[] targets = isGather ? new int[] {0} : grid.getColumnWorkers();
    inbox = new Inbox(grid.getRowCount(), () -> shuffle.removeExchange(number));
    columnHop = new Hop(ExchangeHeader.Hop.HOP_COLUMN, row.length, targets, inbox);
    rowHop =
        new Hop(ExchangeHeader.Hop.HOP_ROW, shuffle.getLocalThreads().size(), relays, columnHop);
  }

  /** Sends {@code packet} over the grid. */
  void sendPacket(int operation, int sourceThread, Packet packet) {
    ByteBuffer content = packet.content();
    if (getTargetWorker(packet) == shuffle.getWorkerIndex()) {
      inbox.addFragment(
          new Fragment(operation, sourceThread, packet.thread(), content.remaining(), content));
    } else {
      sendFragments(operation, sourceThread, packet, rowHop);
    }
  }

  /**
   * Sends all packets of {@code sourceThread}, which must not have called {@link #sendPacket}: the
   * fragments between two threads must take one route.
   */
  void sendAllPackets(int operation, int sourceThread, List<Packet> packets) {
    Map<Integer, FragmentSink> directLinks = openDirectLinks(sourceThread, packets);
    for (Packet packet : packets) {
      FragmentSink link = directLinks.get(getTargetWorker(packet));
      if (link == null) {
        sendPacket(operation, sourceThread, packet);
      } else {
        sendFragments(operation, sourceThread, packet, link);
      }
    }
    directLinks.values().forEach(FragmentSink::close);
  }

  private Map<Integer, FragmentSink> openDirectLinks(int sourceThread, List<Packet> packets) {
    long[] bytesByWorker = new long[shuffle.getWorkerCount()];

    for (Packet packet : packets) {
      if (packet.thread() != Packet.ALL_THREADS) {
        bytesByWorker[getTargetWorker(packet)] += packet.content().remaining();
      }
    }

    Map<Integer, FragmentSink> links = new TreeMap<>();
    for (int worker = 0; worker < bytesByWorker.length; worker++) {
      FragmentSink link = openDirectLink(worker, bytesByWorker[worker]);
      if (link != null) {
        links.put(worker, link);
        rowHop.addFragment(
            Fragment.announceDirectLink(sourceThread, shuffle.getFirstThread(worker)));
      }
    }
    return links;
  }

  /** Returns null if the grid is the best route to {@code worker}. */
  private @Nullable FragmentSink openDirectLink(int worker, long byteCount) {
    int relay = shuffle.getGrid().getRelay(worker);
    if (byteCount < MIN_DIRECT_MESSAGE_BYTES
        || relay == worker
        || relay == shuffle.getWorkerIndex()) {
      return null;
    }
    boolean isMesh = shuffle.getWorkerCount() <= PartitionGroups.MAX_MESH_WORKER_COUNT;
    if (byteCount >= (isMesh ? MIN_DIRECT_LINK_BYTES : MIN_NEW_PEER_BYTES)
        || shuffle.getConnectedWorkers().get(worker)) {
      shuffle.getConnectedWorkers().set(worker);
      return openLink(worker, ExchangeHeader.Hop.HOP_DIRECT);
    }
    int columnRelay = shuffle.getGrid().getColumnRelay(worker);
    if (columnRelay == worker
        || shuffle.getWorkerSpeed(relay)
            > MAX_AVOIDED_SPEED_RATIO * shuffle.getWorkerSpeed(columnRelay)) {
      return null;
    }
    return shuffle.getScheduler()
    .new Link(
        columnRelay,
        template.toBuilder().setHop(ExchangeHeader.Hop.HOP_DIRECT).setFinalWorker(worker).build());
  }

  /** Returns -1 for a packet that all threads receive. */
  private int getTargetWorker(Packet packet) {
    return packet.thread() == Packet.ALL_THREADS ? -1 : shuffle.getWorker(packet.thread());
  }

  private FragmentSink openLink(int worker, ExchangeHeader.Hop hop) {
    return shuffle.getScheduler().new Link(worker, template.toBuilder().setHop(hop).build());
  }

  private static void sendFragments(
      int operation, int sourceThread, Packet packet, FragmentSink sink) {
    ByteBuffer content = packet.content();
    int length = content.remaining();
    int offset = 0;
    do {
      int size = Math.min(LinkScheduler.MAX_FRAGMENT_BYTES, length - offset);
      ByteBuffer slice = content.slice(content.position() + offset, size);
      sink.addFragment(new Fragment(operation, sourceThread, packet.thread(), length, slice));
      offset += size;
    } while (offset < length);
  }

  Inbox getInbox() {
    return inbox;
  }

  /** Ends the output of one local thread. */
  void closeThread() {
    rowHop.close();
  }

  void receiveMessage(ExchangeHeader header, ByteBuffer payload) {
    FragmentSink sink = header.getHop() == ExchangeHeader.Hop.HOP_ROW ? columnHop : inbox;
    ByteBuffer headers = header.getFragments().asReadOnlyByteBuffer();
    while (headers.hasRemaining()) {
      sink.addFragment(Fragment.readFrom(headers, payload));
    }
    if (header.getLast() && header.getHop() == ExchangeHeader.Hop.HOP_DIRECT) {
      inbox.closeDirectLink();
    } else if (header.getLast()) {
      sink.close();
    }
  }

  private final class Hop implements FragmentSink {
    private final ExchangeHeader.Hop hop;
    private final int[] workers;
    private final List<FragmentSink> sinks = new ArrayList<>();
    private int openSenderCount;

    Hop(ExchangeHeader.Hop hop, int senderCount, int[] workers, FragmentSink localSink) {
      this.hop = hop;
      this.workers = workers;
      openSenderCount = senderCount;
      for (int worker : workers) {
        sinks.add(worker == shuffle.getWorkerIndex() ? localSink : openLink(worker, hop));
      }
    }

    @Override
    public void addFragment(Fragment fragment) {
      if (fragment.targetThread() == Packet.ALL_THREADS) {
        for (FragmentSink sink : sinks) {
          sink.addFragment(fragment);
        }
        return;
      }
      int target = shuffle.getWorker(fragment.targetThread());
      int next = hop == ExchangeHeader.Hop.HOP_ROW ? shuffle.getGrid().getRelay(target) : target;
      sinks.get(Arrays.binarySearch(workers, next)).addFragment(fragment);
    }

    @Override
    public void close() {
      if (--openSenderCount == 0) {
        sinks.forEach(FragmentSink::close);
      }
    }
  }
}
