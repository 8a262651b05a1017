package io.stagger.worker.graphimport.exchange;

import io.stagger.worker.graphimport.proto.ExchangeHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One member's state of one exchange, which carries one or more collective operations. Fragments
 * pass from local lanes to the row hop, from the row's members to the column hop, and from the
 * column's members to the inbox. Each of the three closes when all its senders have closed.
 *
 * <p>A relay sends each byte a second time. So packets bypass it on a direct link when that costs
 * less, and the lane announces the link over the grid.
 */
final class Exchange {
  /** Relaying fewer bytes costs less than one more message. */
  private static final int MIN_DIRECT_MESSAGE_BYTES = 8 << 10;

  /** Fewer bytes do not pay for a new connection. */
  private static final int MIN_DIRECT_LINK_BYTES = 128 << 10;

  private final LaneGroup group;
  private final ExchangeHeader template;
  private final Inbox inbox;
  private final Hop columnHop;
  private final Hop rowHop;

  Exchange(LaneGroup group, int number, boolean isGather) {
    this.group = group;
    template = ExchangeHeader.newBuilder().setExchange(number).setGather(isGather).build();
    Grid grid = group.getGrid();
    int[] row = grid.getRowMembers();
    int[] relays = isGather ? new int[] {grid.getRelay(0)} : row;
    int[] targets = isGather ? new int[] {0} : grid.getColumnMembers();
    inbox = new Inbox(grid.getRowCount(), () -> group.removeExchange(number));
    columnHop = new Hop(ExchangeHeader.Hop.HOP_COLUMN, row.length, targets, inbox);
    rowHop = new Hop(ExchangeHeader.Hop.HOP_ROW, group.getLocalLanes().size(), relays, columnHop);
  }

  /** Sends {@code packet} over the grid. */
  void sendPacket(int operation, int sourceLane, Packet packet) {
    ByteBuffer content = packet.content();
    if (getTargetMember(packet) == group.getMemberIndex()) {
      inbox.addFragment(
          new Fragment(operation, sourceLane, packet.lane(), content.remaining(), content));
    } else {
      sendFragments(operation, sourceLane, packet, rowHop);
    }
  }

  /**
   * Sends all packets of {@code sourceLane}, which must not have called {@link #sendPacket}: the
   * fragments between two lanes must take one route.
   */
  void sendAllPackets(int operation, int sourceLane, List<Packet> packets) {
    Map<Integer, FragmentSink> directLinks = openDirectLinks(sourceLane, packets);
    for (Packet packet : packets) {
      FragmentSink link = directLinks.get(getTargetMember(packet));
      if (link == null) {
        sendPacket(operation, sourceLane, packet);
      } else {
        sendFragments(operation, sourceLane, packet, link);
      }
    }
    directLinks.values().forEach(FragmentSink::close);
  }

  private Map<Integer, FragmentSink> openDirectLinks(int sourceLane, List<Packet> packets) {
    long[] bytesByMember = new long[group.getMemberCount()];

    for (Packet packet : packets) {
      if (packet.lane() != Packet.ALL_LANES) {
        bytesByMember[getTargetMember(packet)] += packet.content().remaining();
      }
    }
    BitSet connectedMembers = group.getConnectedMembers();
    Map<Integer, FragmentSink> links = new TreeMap<>();
    for (int member = 0; member < bytesByMember.length; member++) {
      int relay = group.getGrid().getRelay(member);
      int minBytes =
          connectedMembers.get(member) ? MIN_DIRECT_MESSAGE_BYTES : MIN_DIRECT_LINK_BYTES;
      if (bytesByMember[member] >= minBytes && relay != member && relay != group.getMemberIndex()) {
        connectedMembers.set(member);
        links.put(member, openLink(member, ExchangeHeader.Hop.HOP_DIRECT));
        rowHop.addFragment(Fragment.announceDirectLink(sourceLane, group.getFirstLane(member)));
      }
    }
    return links;
  }

  /** Returns -1 for a packet that all lanes receive. */
  private int getTargetMember(Packet packet) {
    return packet.lane() == Packet.ALL_LANES ? -1 : group.getMember(packet.lane());
  }

  private FragmentSink openLink(int member, ExchangeHeader.Hop hop) {
    return group.getScheduler().new Link(member, template.toBuilder().setHop(hop).build());
  }

  private static void sendFragments(
      int operation, int sourceLane, Packet packet, FragmentSink sink) {
    ByteBuffer content = packet.content();
    int length = content.remaining();
    int offset = 0;
    do {
      int size = Math.min(LinkScheduler.MESSAGE_BYTES, length - offset);
      ByteBuffer slice = content.slice(content.position() + offset, size);
      sink.addFragment(new Fragment(operation, sourceLane, packet.lane(), length, slice));
      offset += size;
    } while (offset < length);
  }

  Inbox getInbox() {
    return inbox;
  }

  /** Ends the output of one local lane. */
  void closeLane() {
    rowHop.close();
  }

  void receiveMessage(ExchangeHeader header, ByteBuffer payload) {
    FragmentSink sink = header.getHop() == ExchangeHeader.Hop.HOP_ROW ? columnHop : inbox;
    while (payload.hasRemaining()) {
      sink.addFragment(Fragment.readFrom(payload));
    }
    if (header.getLast() && header.getHop() == ExchangeHeader.Hop.HOP_DIRECT) {
      inbox.closeDirectLink();
    } else if (header.getLast()) {
      sink.close();
    }
  }

  private final class Hop implements FragmentSink {
    private final ExchangeHeader.Hop hop;
    private final int[] members;
    private final List<FragmentSink> sinks = new ArrayList<>();
    private int openSenderCount;

    Hop(ExchangeHeader.Hop hop, int senderCount, int[] members, FragmentSink localSink) {
      this.hop = hop;
      this.members = members;
      openSenderCount = senderCount;
      for (int member : members) {
        sinks.add(member == group.getMemberIndex() ? localSink : openLink(member, hop));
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
      int next = hop == ExchangeHeader.Hop.HOP_ROW ? group.getGrid().getRelay(target) : target;
      sinks.get(Arrays.binarySearch(members, next)).addFragment(fragment);
    }

    @Override
    public void close() {
      if (--openSenderCount == 0) {
        sinks.forEach(FragmentSink::close);
      }
    }
  }
}
