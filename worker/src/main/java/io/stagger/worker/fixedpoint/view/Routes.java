package io.stagger.worker.fixedpoint.view;

import io.stagger.worker.fixedpoint.exchange.VertexRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The streams of one member in a view. With direct links, every member sends to every member. In
 * the grid, a member sends to the relays of its own group, and each relay combines the group's
 * contributions for the members of its column. Slow members are not relays.
 */
public final class Routes {
  /** Relative to the median of the group. A new relay needs all of its streams again. */
  private static final double MIN_RELAY_CAPACITY = 0.4;

  private final View view;
  private final int member;
  private final boolean grid;
  private final int[] firstVertices;
  private final int rangesPerRun;
  private final int[][] groupMembers;
  private final int[][] groupRelays;

  /**
   * {@code firstVertices} has each partition's first vertex, followed by the vertex count.
   * Consecutive partitions of one owner become {@code rangesPerRun} ranges.
   */
  public Routes(View view, int member, boolean grid, int[] firstVertices, int rangesPerRun) {
    this.rangesPerRun = rangesPerRun;
    this.view = view;
    this.member = member;
    this.grid = grid;
    this.firstVertices = firstVertices;
    groupMembers = new int[view.getGroups().getGroupCount()][];
    groupRelays = new int[groupMembers.length][];
    for (int group = 0; group < groupMembers.length; group++) {
      groupMembers[group] = view.getGroups().listMembers(group);
      groupRelays[group] = selectRelays(view, view.listActiveMembers(group));
    }
  }

  /** Compares members within the group, so that few never relay for a whole slow machine. */
  private static int[] selectRelays(View view, int[] members) {
    double[] capacities = Arrays.stream(members).mapToDouble(view::getCapacity).sorted().toArray();
    return Arrays.stream(members)
        .filter(member ->
            view.getCapacity(member) >= MIN_RELAY_CAPACITY * capacities[members.length / 2])
        .toArray();
  }

  /** Returns the members whose streams this member's partitions read, ascending. */
  public int[] listSenders() {
    if (!grid) {
      return view.listActiveMembers();
    }
    return IntStream.range(0, groupRelays.length)
        .filter(group -> groupRelays[group].length > 0)
        .map(group -> findRelay(group, member))
        .toArray();
  }

  /**
   * Returns the vertex ranges that this member publishes, by receiver. Its own partitions read each
   * other in memory, so no range has them, but its totals still take the route to itself.
   */
  public SortedMap<Integer, List<VertexRange>> getOutboundRanges() {
    int group = view.getGroups().getGroup(member);
    return collectRanges(owner -> grid ? findRelay(group, owner) : owner, member);
  }

  /** Returns the members whose streams this member relays, ascending. */
  public int[] listRelaySenders() {
    return view.listActiveMembers(view.getGroups().getGroup(member));
  }

  /** Returns the vertex ranges that this member relays, by receiver. Empty if it is no relay. */
  public SortedMap<Integer, List<VertexRange>> getRelayRanges() {
    int group = view.getGroups().getGroup(member);
    return collectRanges(owner -> grid && findRelay(group, owner) == member ? owner : -1, -1);
  }

  private int findRelay(int sourceGroup, int receiver) {
    int receiverGroup = view.getGroups().getGroup(receiver);
    int column = receiver - groupMembers[receiverGroup][0];
    int sameColumn = groupMembers[sourceGroup][0] + column;
    int[] relays = groupRelays[sourceGroup];
    // A column with no relay of its own is spread over the whole group.
    return Arrays.binarySearch(relays, sameColumn) >= 0
        ? sameColumn
        : relays[(receiverGroup + column) % relays.length];
  }

  /** {@code nextHop} maps a partition's owner to the receiver of its range, or to -1 for none. */
  private SortedMap<Integer, List<VertexRange>> collectRanges(
      IntUnaryOperator nextHop, int omittedOwner) {
    SortedMap<Integer, List<VertexRange>> ranges = new TreeMap<>();
    if (!view.isActive(member)) {
      return ranges;
    }
    for (int start = 0, end = 0; start < view.getPartitionCount(); start = end) {
      int owner = view.getOwner(start);
      while (end < view.getPartitionCount() && view.getOwner(end) == owner) {
        end++;
      }
      int receiver = nextHop.applyAsInt(owner);
      if (receiver >= 0) {
        List<VertexRange> receiverRanges = ranges.computeIfAbsent(receiver, _ -> new ArrayList<>());
        if (owner != omittedOwner) {
          receiverRanges.addAll(
              new VertexRange(firstVertices[start], firstVertices[end]).splitEvenly(rangesPerRun));
        }
      }
    }
    return ranges;
  }
}
