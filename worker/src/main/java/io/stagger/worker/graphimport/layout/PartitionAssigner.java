package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.exchange.LaneGroup;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.IntSummaryStatistics;

/**
 * Gives each lane a run of consecutive partitions, preferably the one whose edges it has read. Slow
 * lanes then pass the end of their runs to others, which leaves all other runs where they are.
 */
final class PartitionAssigner {
  /** The median source of a lane without edges. */
  static final int NO_SOURCE = -1;

  private final LaneGroup group;
  private final int laneCount;

  /** The number of equal shares of work before each partition, followed by the share count. */
  private final int[] firstShares;

  PartitionAssigner(LaneGroup group, int[] firstShares) {
    this.group = group;
    this.firstShares = firstShares;
    laneCount = group.getLaneCount();
  }

  /** Returns the lane of each partition. */
  int[] assignLanes(int[] medianSources, int vertexCount) {
    int[] laneOrder = orderLanes(medianSources, vertexCount);
    int[] owners = new int[firstShares.length - 1];
    int shareCount = firstShares[owners.length];
    int[] loads = new int[laneCount];
    for (int partition = 0; partition < owners.length; partition++) {
      long middleShare = firstShares[partition] + (countShares(partition) - 1L) / 2;
      owners[partition] = laneOrder[(int) (middleShare * laneCount / shareCount)];
      loads[owners[partition]] += countShares(partition);
    }
    for (int partition = owners.length - 1; partition >= 0; partition--) {
      if (group.getLaneSpeed(owners[partition]) < 1) {
        loads[owners[partition]] -= countShares(partition);
        owners[partition] = findFastestLane(owners[partition], countShares(partition), loads);
        loads[owners[partition]] += countShares(partition);
      }
    }
    return owners;
  }

  private int countShares(int partition) {
    return firstShares[partition + 1] - firstShares[partition];
  }

  /** Orders members by the sources they read if the input is sorted, and by index otherwise. */
  private int[] orderLanes(int[] medianSources, int vertexCount) {
    int[] memberMedians = new int[group.getMemberCount()];
    for (int member = 0; member < memberMedians.length; member++) {
      int[] medians =
          Arrays.copyOfRange(
              medianSources, group.getFirstLane(member), group.getFirstLane(member + 1));
      Arrays.sort(medians);
      memberMedians[member] = medians[medians.length / 2];
    }
    int[] lanes = new int[laneCount];
    Arrays.setAll(lanes, lane -> lane);
    IntSummaryStatistics spread =
        Arrays.stream(memberMedians).filter(median -> median != NO_SOURCE).summaryStatistics();
    if (2 * spread.getCount() > memberMedians.length
        && spread.getMax() - spread.getMin() > vertexCount / 4) {
      IntArrays.mergeSort(
          lanes,
          (left, right) ->
              Integer.compare(
                  memberMedians[group.getMember(left)], memberMedians[group.getMember(right)]));
    }
    return lanes;
  }

  /** Returns the lane that would finish {@code shareCount} more shares first. */
  private int findFastestLane(int preferredLane, int shareCount, int[] loads) {
    int bestLane = preferredLane;
    double bestTime = Double.POSITIVE_INFINITY;
    for (int distance = 0; distance < laneCount; distance++) {
      int lane = (preferredLane + distance) % laneCount;
      double time = (loads[lane] + shareCount) / group.getLaneSpeed(lane);
      if (time < bestTime) {
        bestLane = lane;
        bestTime = time;
      }
    }
    return bestLane;
  }
}
