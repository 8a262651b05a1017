package io.stagger.worker.fixedpoint.view;

import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves partitions among the holders of their edges until no move shortens a round. Import gives
 * partitions equal work, so times are in units of one partition on a member of median speed.
 */
final class LoadPlan {
  /** A member's messages cost about this many partitions, however few it owns. */
  private static final double MESSAGE_LOAD = 1;

  /** A receiver's one-time cost of a partition whose edges it must load. */
  static final int LOAD_COST = 3;

  /** The same for a partition that returns to its owner in the placement, which kept its edges. */
  private static final int RETURN_COST = 1;

  /** A donor rebuilds all of its streams, so a healthy one may exceed the target by this factor. */
  private static final double TOLERATED_OVERLOAD = 1.25;

  private record Move(int partition, int receiver, int cost) {}

  private final View view;
  private final double[] slowdowns;
  private final int[] receiverCosts;
  private final IntFunction<int[]> receivers;
  private final List<IntSortedSet> partitions = new ArrayList<>();
  private final Map<Integer, Integer> moves = new TreeMap<>();

  /**
   * {@code slowdowns} has each member's time for a partition. {@code receivers} gives the members
   * that can run a partition.
   */
  LoadPlan(View view, double[] slowdowns, IntFunction<int[]> receivers) {
    this.slowdowns = slowdowns;
    this.receivers = receivers;
    this.view = view;
    receiverCosts = new int[slowdowns.length];
    for (int member = 0; member < slowdowns.length; member++) {
      partitions.add(new IntRBTreeSet(view.listPartitions(member)));
    }
  }

  static double predictRoundTime(double partitionCount, double slowdown) {
    return partitionCount == 0 ? 0 : (partitionCount + MESSAGE_LOAD) * slowdown;
  }

  /** Returns the time of the slowest member, if members have {@code actualSlowdowns}. */
  double predictRoundTime(double[] actualSlowdowns) {
    return IntStream.range(0, slowdowns.length)
        .mapToDouble(
            member -> predictRoundTime(partitions.get(member).size(), actualSlowdowns[member]))
        .max()
        .orElseThrow();
  }

  /** Returns the time of a round in which all members have equal loads and the median speed. */
  static double computeTargetTime(View view) {
    return predictRoundTime((double) view.getPartitionCount() / view.listActiveMembers().length, 1);
  }

  /** Returns the greatest one-time cost of a receiver, for which all members wait. */
  int getReceiverCost() {
    return Arrays.stream(receiverCosts).max().orElseThrow();
  }

  /** Returns the new owner of each partition that the plan has moved. */
  Map<Integer, Integer> getMoves() {
    return moves;
  }

  /**
   * Unloads the members that exceed the target time, the slowest first. A slow member would load
   * partitions slowly and gets none, and no receiver's cost exceeds {@code maxReceiverCost}.
   */
  void balanceLoad(int maxReceiverCost) {
    double targetTime = computeTargetTime(view);
    Queue<Integer> donors =
        new PriorityQueue<>(Comparator.comparingDouble(member -> -predictMemberTime(member, 0)));
    IntStream.range(0, slowdowns.length).forEach(donors::add);
    while (!donors.isEmpty() && predictMemberTime(donors.element(), 0) > targetTime) {
      int donor = donors.remove();
      boolean returnsOnly =
          slowdowns[donor] == 1 && predictMemberTime(donor, 0) <= TOLERATED_OVERLOAD * targetTime;
      // A slow member keeps one partition, which shows when it recovers.
      Move move =
          partitions.get(donor).size() > 1
              ? findBestMove(donor, returnsOnly, maxReceiverCost)
              : null;
      if (move != null) {
        donors.remove(move.receiver);
        partitions.get(donor).remove(move.partition);
        partitions.get(move.receiver).add(move.partition);
        moves.put(move.partition, move.receiver);
        receiverCosts[move.receiver] += move.cost;
        donors.add(move.receiver);
        donors.add(donor);
      }
    }
  }

  private @Nullable Move findBestMove(int donor, boolean returnsOnly, int maxReceiverCost) {
    double bestTime = predictMemberTime(donor, 0);
    Move best = null;
    for (int partition : partitions.get(donor)) {
      for (int receiver : receivers.apply(partition)) {
        boolean isReturn = receiver == view.getPlacementOwner(partition);
        int cost = isReturn ? RETURN_COST : LOAD_COST;
        // Ties go to the first partition, which its owner loads last.
        if (slowdowns[receiver] == 1
            && (isReturn || !returnsOnly)
            && receiverCosts[receiver] + cost <= maxReceiverCost
            && predictMemberTime(receiver, 1) < bestTime) {
          bestTime = predictMemberTime(receiver, 1);
          best = new Move(partition, receiver, cost);
        }
      }
    }
    return best;
  }

  private double predictMemberTime(int member, int addedPartitionCount) {
    return predictRoundTime(partitions.get(member).size() + addedPartitionCount, slowdowns[member]);
  }
}
