package io.stagger.worker.pipeline;

/**
 * The pieces that a range of tasks of an earlier {@code phase} wrote to a range of partitions of
 * one {@code output}. Both ranges exclude their end, which may exceed the count.
 */
public record InputRange(
    String phase, int output, int firstTask, int endTask, int firstPartition, int endPartition) {
  /** Returns what all tasks wrote to {@code partition}. */
  public static InputRange ofPartition(String phase, int output, int partition) {
    return new InputRange(phase, output, 0, Integer.MAX_VALUE, partition, partition + 1);
  }

  /** Returns what {@code task} wrote to all partitions. */
  public static InputRange ofTask(String phase, int output, int task) {
    return new InputRange(phase, output, task, task + 1, 0, Integer.MAX_VALUE);
  }

  public boolean contains(int task, int partition) {
    return firstTask <= task
        && task < endTask
        && firstPartition <= partition
        && partition < endPartition;
  }
}
