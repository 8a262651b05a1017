package io.stagger.worker.graphimport.exchange;

import io.stagger.worker.graphimport.proto.ExchangeHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One member's state of one collective operation. Fragments pass from local lanes to the row hop,
 * from the row's members to the column hop, and from the column's members to the inbox. Each of the
 * three closes when all its senders have closed.
 */
final class Exchange {
  private final LaneGroup group;
  private final int number;
  private final Inbox inbox;
  private final Hop columnHop;
  private final Hop rowHop;

  Exchange(LaneGroup group, int number) {
    this.group = group;
    this.number = number;
    Grid grid = group.getGrid();
    int self = group.getMemberIndex();
    int[] columnMembers = grid.listColumnMembers(self);
    inbox = new Inbox(columnMembers.length);
    columnHop = new Hop(true, grid.countRowSenders(self), columnMembers, inbox);
    rowHop = new Hop(false, group.getLocalLanes().size(), grid.listRelays(self), columnHop);
  }

  void sendPacket(int sourceLane, Packet packet) {
    ByteBuffer content = packet.content();
    int length = content.remaining();
    if (packet.lane() != Packet.ALL_LANES
        && group.getMember(packet.lane()) == group.getMemberIndex()) {
      inbox.addFragment(new Fragment(sourceLane, packet.lane(), length, content));
      return;
    }
    int offset = 0;
    do {
      int size = Math.min(LinkScheduler.MESSAGE_BYTES, length - offset);
      ByteBuffer slice = content.slice(content.position() + offset, size);
      rowHop.addFragment(new Fragment(sourceLane, packet.lane(), length, slice));
      offset += size;
    } while (offset < length);
  }

  /** Ends the output of {@code lane}, and returns its incoming packets by source lane. */
  CompletableFuture<List<Packet>> closeLane(int lane) {
    rowHop.close();
    return inbox.completion.thenApply(_ -> inbox.getPackets(lane));
  }

  void receiveMessage(ExchangeHeader header, ByteBuffer payload) {
    FragmentSink sink = header.getColumnHop() ? inbox : columnHop;
    while (payload.hasRemaining()) {
      sink.addFragment(Fragment.readFrom(payload));
    }
    if (header.getLast()) {
      sink.close();
    }
  }

  private final class Hop implements FragmentSink {
    private final boolean alongColumn;
    private final List<FragmentSink> sinks = new ArrayList<>();
    private int openSenderCount;

    Hop(boolean alongColumn, int senderCount, int[] members, FragmentSink localSink) {
      this.alongColumn = alongColumn;
      openSenderCount = senderCount;
      ExchangeHeader header =
          ExchangeHeader.newBuilder().setExchange(number).setColumnHop(alongColumn).build();
      for (int member : members) {
        boolean local = member == group.getMemberIndex();
        sinks.add(local ? localSink : group.getScheduler().new Link(member, header));
      }
    }

    @Override
    public void addFragment(Fragment fragment) {
      if (fragment.targetLane() == Packet.ALL_LANES) {
        for (FragmentSink sink : sinks) {
          sink.addFragment(fragment);
        }
        return;
      }
      int target = group.getMember(fragment.targetLane());
      Grid grid = group.getGrid();
      sinks.get(alongColumn ? grid.getRow(target) : grid.getColumn(target)).addFragment(fragment);
    }

    @Override
    public void close() {
      if (--openSenderCount == 0) {
        sinks.forEach(FragmentSink::close);
      }
    }
  }

  private final class Inbox implements FragmentSink {
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final Map<Integer, List<Packet>> packetsByTarget = new HashMap<>();
    private final Map<Long, ByteBuffer> partialPackets = new HashMap<>();
    private int openSenderCount;

    Inbox(int senderCount) {
      openSenderCount = senderCount;
    }

    @Override
    public void addFragment(Fragment fragment) {
      ByteBuffer content = fragment.content();
      if (content.remaining() < fragment.packetLength()) {
        long route = ((long) fragment.targetLane() << Integer.SIZE) | fragment.sourceLane();
        content =
            partialPackets
                .computeIfAbsent(route, _ -> ByteBuffer.allocate(fragment.packetLength()))
                .put(content.duplicate());
        if (content.hasRemaining()) {
          return;
        }
        partialPackets.remove(route);
        content.flip();
      }
      packetsByTarget
          .computeIfAbsent(fragment.targetLane(), _ -> new ArrayList<>())
          .add(new Packet(fragment.sourceLane(), content));
    }

    @Override
    public void close() {
      if (--openSenderCount == 0) {
        group.removeExchange(number);
        completion.complete(null);
      }
    }

    List<Packet> getPackets(int lane) {
      List<Packet> packets = new ArrayList<>(packetsByTarget.getOrDefault(lane, List.of()));
      packets.addAll(packetsByTarget.getOrDefault(Packet.ALL_LANES, List.of()));
      packets.sort(Comparator.comparingInt(Packet::lane));
      return packets;
    }
  }
}
