package io.stagger.worker.pipeline.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.pipeline.proto.TaskTimes;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadBalancerTest {
  private static final long TASK_NANOS = 400_000_000;
  private static final long INPUT_BYTES = 35_000_000;

  private final LoadBalancer balancer = new LoadBalancer(Duration.ofMillis(125));
  private final List<SlotQueue> queues =
      IntStream.range(0, 250).mapToObj(slot -> new SlotQueue(slot, 4, new QueueIndex())).toList();

  @Test
  void idleWorkersRepeatOnlyAsManyTasksAsTheHolderCanSend() {
    SlotQueue holder = queues.getFirst();
    holder.slowdown = 3;
    IntStream.range(0, 40).forEach(task -> holder.addTask(createHeldTask(task), 0));
    balancer.recordTask(
        queues.get(1),
        createHeldTask(40),
        holder,
        TaskTimes.newBuilder().setThreadNanos(TASK_NANOS).setFetchNanos(TASK_NANOS / 2).build());

    balancer.balanceQueues(queues, _ -> true, 1);
    balancer.balanceQueues(queues, _ -> true, 2);

    assertThat(holder.entries).hasSize(40);
    assertThat(queues.stream().skip(1).flatMap(queue -> queue.entries.stream()))
        .extracting(entry -> entry.task.key().task())
        .hasSize(3)
        .allMatch(task -> task >= 36);
  }

  @Test
  void overdueTasksOfAHolderWithUnwrittenBlocksAreNotRepeated() {
    SlotQueue holder = queues.getFirst();
    IntStream.range(0, 16).forEach(task -> holder.addTask(createHeldTask(task), 0));
    IntStream.range(16, 64).forEach(task -> holder.storingTasks.add(new TaskKey(1, task)));
    balancer.recordTask(
        queues.get(1),
        createHeldTask(64),
        holder,
        TaskTimes.newBuilder().setThreadNanos(TASK_NANOS).setFetchNanos(TASK_NANOS).build());

    balancer.balanceQueues(queues, _ -> true, 20 * TASK_NANOS);
    assertThat(queues.stream().skip(1)).allMatch(queue -> queue.entries.isEmpty());

    holder.storingTasks.clear();
    balancer.balanceQueues(queues, _ -> true, 20 * TASK_NANOS);
    assertThat(queues.stream().skip(1)).anyMatch(queue -> !queue.entries.isEmpty());
  }

  @Test
  void aBusyNeighborTakesTheSplitsOfAWorkerWhoseFirstSplitsAreOverdue() {
    for (int task = 0; task < 16; task++) {
      queues.get(1).addTask(createSplit(task, task < 12 ? 0b011 : 0b110), 0);
    }
    for (int task = 16; task < 24; task++) {
      queues.get(0).addTask(createSplit(task, 0b001), 3 * TASK_NANOS);
      queues.get(2).addTask(createSplit(task + 8, 0b100), 0);
    }
    balancer.recordTask(
        queues.get(0),
        createSplit(32, 0b001),
        null,
        TaskTimes.newBuilder().setThreadNanos(TASK_NANOS).build());

    balancer.balanceQueues(queues.subList(0, 3), _ -> true, 3 * TASK_NANOS);

    assertThat(queues.get(0).entries).hasSizeBetween(11, 16);
    assertThat(queues.get(0).entries).allMatch(entry -> entry.task.canRunOn(0));
    assertThat(queues.get(2).entries).hasSize(8);
    assertThat(queues.stream().mapToInt(queue -> queue.entries.size()).sum()).isEqualTo(32);
  }

  private static PlannedTask createHeldTask(int task) {
    return new PlannedTask(new TaskKey(1, task), INPUT_BYTES, 0, INPUT_BYTES, null);
  }

  private static PlannedTask createSplit(int task, long readers) {
    return new PlannedTask(new TaskKey(0, task), 0, -1, 1, BitSet.valueOf(new long[] {readers}));
  }
}
