package io.stagger.worker.graphimport.layout;

import io.stagger.worker.runtime.shuffle.Shuffle;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.IntSummaryStatistics;

/**
 * Gives each thread a run of consecutive partitions, preferably the one whose edges it has read.
 * Slow threads then pass the end of their runs to others, which leaves all other runs where they
 * are.
 */
final class PartitionAssigner {
  /** The median source of a thread without edges. */
  static final int NO_SOURCE = -1;

  /** A faster thread keeps its run, since a moved partition is far from its neighbors. */
  private static final double MAX_SLOW_SPEED = 0.45;

  private final Shuffle shuffle;
  private final int threadCount;

  /** The number of equal shares of work before each partition, followed by the share count. */
  private final int[] firstShares;

  PartitionAssigner(Shuffle shuffle, int[] firstShares) {
    this.shuffle = shuffle;
    this.firstShares = firstShares;
    threadCount = shuffle.getThreadCount();
  }

  /** Returns the thread of each partition. */
  int[] assignThreads(int[] medianSources, int vertexCount) {
    int[] threadOrder = orderThreads(medianSources, vertexCount);
    int[] owners = new int[firstShares.length - 1];
    int shareCount = firstShares[owners.length];
    int[] loads = new int[threadCount];
    for (int partition = 0; partition < owners.length; partition++) {
      long middleShare = firstShares[partition] + (countShares(partition) - 1L) / 2;
      owners[partition] = threadOrder[(int) (middleShare * threadCount / shareCount)];
      loads[owners[partition]] += countShares(partition);
    }
    for (int partition = owners.length - 1; partition >= 0; partition--) {
      if (getSpeed(owners[partition]) < 1) {
        loads[owners[partition]] -= countShares(partition);
        owners[partition] = findFastestThread(owners[partition], countShares(partition), loads);
        loads[owners[partition]] += countShares(partition);
      }
    }
    return owners;
  }

  private double getSpeed(int thread) {
    double speed = shuffle.getThreadSpeed(thread);
    return speed < MAX_SLOW_SPEED ? speed : 1;
  }

  private int countShares(int partition) {
    return firstShares[partition + 1] - firstShares[partition];
  }

  /** Orders workers by the sources they read if the input is sorted, and by index otherwise. */
  private int[] orderThreads(int[] medianSources, int vertexCount) {
    int[] workerMedians = new int[shuffle.getWorkerCount()];
    for (int worker = 0; worker < workerMedians.length; worker++) {
      int[] medians =
          Arrays.copyOfRange(
              medianSources, shuffle.getFirstThread(worker), shuffle.getFirstThread(worker + 1));
      Arrays.sort(medians);
      workerMedians[worker] = medians[medians.length / 2];
    }
    int[] threads = new int[threadCount];
    Arrays.setAll(threads, thread -> thread);
    IntSummaryStatistics spread =
        Arrays.stream(workerMedians).filter(median -> median != NO_SOURCE).summaryStatistics();
    if (2 * spread.getCount() > workerMedians.length
        && spread.getMax() - spread.getMin() > vertexCount / 4) {
      IntArrays.mergeSort(
          threads,
          (left, right) ->
              Integer.compare(
                  workerMedians[shuffle.getWorker(left)], workerMedians[shuffle.getWorker(right)]));
    }
    return threads;
  }

  /** Returns the thread that would finish {@code shareCount} more shares first. */
  private int findFastestThread(int preferredThread, int shareCount, int[] loads) {
    int bestThread = preferredThread;
    double bestTime = Double.POSITIVE_INFINITY;
    for (int distance = 0; distance < threadCount; distance++) {
      int thread = (preferredThread + distance) % threadCount;
      double time = (loads[thread] + shareCount) / getSpeed(thread);
      if (time < bestTime) {
        bestThread = thread;
        bestTime = time;
      }
    }
    return bestThread;
  }
}
