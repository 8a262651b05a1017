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

/**
 * Moves partitions among the holders of their edges until no move shortens a round. Import gives
 * partitions equal work, so times are in units of one partition on a member of median speed.
 */
final class LoadPlan {
  /** A member's messages cost about this many partitions, however few it owns. */
  private static final double MESSAGE_LOAD = 1;

  private final double[] slowdowns;
  private final int[] receivedCounts;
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
    receivedCounts = new int[slowdowns.length];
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

  /** Returns the partitions of slow members in excess of their speed, for each other member. */
  int computeEvenShare() {
    double excessCount =
        IntStream.range(0, slowdowns.length)
            .mapToDouble(member -> partitions.get(member).size() * (1 - 1 / slowdowns[member]))
            .sum();
    long healthyCount = Arrays.stream(slowdowns).filter(slowdown -> slowdown == 1).count();
    return Math.max(1, (int) Math.round(excessCount / (double) Math.max(1, healthyCount)));
  }

  /** Returns the new owner of each partition that the plan has moved. */
  Map<Integer, Integer> getMoves() {
    return moves;
  }

  /**
   * Unloads the members that take longer than {@code targetTime}, the slowest first. A slow member
   * would load partitions slowly and gets none, and no member gets more than {@code
   * maxReceivedCount} partitions.
   */
  void balanceLoad(double targetTime, int maxReceivedCount) {
    Queue<Integer> donors =
        new PriorityQueue<>(Comparator.comparingDouble(member -> -predictMemberTime(member, 0)));
    IntStream.range(0, slowdowns.length).forEach(donors::add);
    while (!donors.isEmpty() && predictMemberTime(donors.element(), 0) > targetTime) {
      int donor = donors.remove();
      // A slow member keeps one partition, which shows when it recovers.
      if (partitions.get(donor).size() > 1 && moveBestPartition(donor, donors, maxReceivedCount)) {
        donors.add(donor);
      }
    }
  }

  private boolean moveBestPartition(int donor, Queue<Integer> donors, int maxReceivedCount) {
    double bestTime = Math.nextDown(predictMemberTime(donor, 0));
    int bestPartition = -1;
    int bestReceiver = -1;
    for (int partition : partitions.get(donor)) {
      for (int receiver : receivers.apply(partition)) {
        // Ties go to the last partition, because a member loads its partitions in ascending order.
        if (slowdowns[receiver] == 1
            && receivedCounts[receiver] < maxReceivedCount
            && predictMemberTime(receiver, 1) <= bestTime) {
          bestTime = predictMemberTime(receiver, 1);
          bestPartition = partition;
          bestReceiver = receiver;
        }
      }
    }
    if (bestPartition < 0) {
      return false;
    }
    donors.remove(bestReceiver);
    partitions.get(donor).remove(bestPartition);
    partitions.get(bestReceiver).add(bestPartition);
    moves.put(bestPartition, bestReceiver);
    receivedCounts[bestReceiver]++;
    donors.add(bestReceiver);
    return true;
  }

  private double predictMemberTime(int member, int addedPartitionCount) {
    return predictRoundTime(partitions.get(member).size() + addedPartitionCount, slowdowns[member]);
  }
}
