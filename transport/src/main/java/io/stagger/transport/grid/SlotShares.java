package io.stagger.transport.grid;

import io.stagger.transport.proto.WorkerInfo;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Divides a job among workers in proportion to their threads, as far as their memory allows. */
public final class SlotShares {
  private SlotShares() {}

  /**
   * Returns each worker's fraction of a job that needs {@code memoryBytes} in all. If the job does
   * not fit, the fractions are proportional to the workers' memory.
   */
  public static double[] computeShares(List<WorkerInfo> workers, long memoryBytes) {
    double totalMemoryBytes = workers.stream().mapToDouble(SlotShares::getMemoryBytes).sum();
    double requiredBytes = Math.min(Math.max(1, (double) memoryBytes), totalMemoryBytes);
    double remainingThreads = workers.stream().mapToDouble(SlotShares::getThreadCount).sum();
    double remainingShare = 1;
    double[] shares = new double[workers.size()];
    // The workers with the least memory for each thread reach their limit first.
    List<Integer> order =
        IntStream.range(0, workers.size())
            .boxed()
            .sorted(
                Comparator.comparingDouble(index ->
                    getMemoryBytes(workers.get(index)) / getThreadCount(workers.get(index))))
            .toList();
    for (int index : order) {
      WorkerInfo worker = workers.get(index);
      shares[index] =
          Math.min(
              remainingShare * getThreadCount(worker) / remainingThreads,
              getMemoryBytes(worker) / requiredBytes);
      remainingShare -= shares[index];
      remainingThreads -= getThreadCount(worker);
    }
    return shares;
  }

  private static double getThreadCount(WorkerInfo worker) {
    return Math.max(1, worker.getThreadCount());
  }

  private static double getMemoryBytes(WorkerInfo worker) {
    return (double) Math.max(1, worker.getMemoryBytes());
  }
}
