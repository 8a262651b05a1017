package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.proto.Locations;
import io.stagger.worker.pipeline.proto.OutputSize;
import io.stagger.worker.pipeline.proto.TaskReport;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the scheduler knows of the tasks of one phase: their reports, and where their outputs are.
 */
final class PhaseOutputs {
  /** The sizes of up to this many producers are summed one by one. */
  private static final int MAX_NARROW_TASK_COUNT = 64;

  private record LargePartition(int task, long byteCount) {}

  /** The sizes of one output of all tasks. */
  private static final class OutputTotals {
    final TreeMap<Integer, List<LargePartition>> largePartitions = new TreeMap<>();
    long otherBytes;
    int lastPartition;
  }

  private final int phase;
  private final @Nullable TaskReport[] reports;
  private final int[] slots;

  /** The holders of second copies, which may lack the released outputs. */
  private final int[] replicaSlots;

  private final BitSet unavailableTasks = new BitSet();

  /** The tasks whose holders have deleted the released outputs. */
  private final BitSet trimmedTasks = new BitSet();

  private final Set<Integer> releasedOutputs = new HashSet<>();
  private final BitSet unpublishedTasks = new BitSet();
  private final Map<Integer, OutputTotals> totalsByOutput = new HashMap<>();

  PhaseOutputs(int phase, int taskCount) {
    this.phase = phase;
    reports = new TaskReport[taskCount];
    slots = new int[taskCount];
    Arrays.fill(slots, InputFetcher.NO_SLOT);
    replicaSlots = slots.clone();
    unavailableTasks.set(0, taskCount);
    unpublishedTasks.set(0, taskCount);
  }

  int getTaskCount() {
    return slots.length;
  }

  @Nullable TaskReport findReport(int task) {
    return reports[task];
  }

  /** Returns the holder of the task's pieces, or a negative constant of {@link InputFetcher}. */
  int getSlot(int task) {
    return slots[task];
  }

  /** The caller must not modify the result. */
  BitSet getUnavailableTasks() {
    return unavailableTasks;
  }

  void setAvailable(int task, boolean isAvailable) {
    unavailableTasks.set(task, !isAvailable);
  }

  void addReport(TaskReport report, int slot) {
    int task = report.getTask();
    if (reports[task] == null) {
      report.getOutputsList().forEach(size -> addSize(task, size));
    }
    reports[task] = report;
    slots[task] = report.getOutputsCount() == 0 ? InputFetcher.EMPTY_OUTPUT : slot;
    if (replicaSlots[task] == slot) {
      replicaSlots[task] = InputFetcher.NO_SLOT;
    }
    unavailableTasks.clear(task);
    trimmedTasks.clear(task);
    unpublishedTasks.set(task);
  }

  void addReplica(int task, int slot) {
    if (slots[task] != slot && slots[task] != InputFetcher.EMPTY_OUTPUT) {
      replicaSlots[task] = slot;
    }
  }

  boolean hasSingleHolder(int task) {
    return slots[task] >= 0 && !unavailableTasks.get(task) && replicaSlots[task] < 0;
  }

  void removeOutputs(int task) {
    slots[task] = InputFetcher.NO_SLOT;
    unavailableTasks.set(task);
  }

  void removeHolder(int slot) {
    for (int task = 0; task < slots.length; task++) {
      if (slots[task] == slot) {
        removeOutputs(task);
      } else if (replicaSlots[task] == slot) {
        replicaSlots[task] = InputFetcher.NO_SLOT;
      }
    }
  }

  /** Returns whether the task's pieces can be read, if need be after a switch to their copy. */
  boolean selectHolder(int task, IntPredicate isResponsive) {
    int slot = slots[task];
    if (slot == InputFetcher.EMPTY_OUTPUT || (slot >= 0 && isResponsive.test(slot))) {
      return true;
    } else if (replicaSlots[task] < 0 || !isResponsive.test(replicaSlots[task])) {
      return false;
    }
    slots[task] = replicaSlots[task];
    replicaSlots[task] = slot;
    trimmedTasks.set(task);
    unpublishedTasks.set(task);
    return true;
  }

  /** Makes the copy of the task's pieces their only location. */
  void moveToReplica(int task) {
    int replicaSlot = replicaSlots[task];
    selectHolder(task, slot -> slot == replicaSlot);
    replicaSlots[task] = InputFetcher.NO_SLOT;
  }

  boolean isReleased(int output) {
    return releasedOutputs.contains(output);
  }

  int countReleasedOutputs() {
    return releasedOutputs.size();
  }

  /** Returns whether some output is neither released nor among {@code readOutputs}. */
  boolean hasOtherOutput(BitSet readOutputs) {
    return totalsByOutput.keySet().stream()
        .anyMatch(output -> !isReleased(output) && !readOutputs.get(output));
  }

  static long sumBytes(OutputSize size) {
    return size.getOtherBytes()
        + size.getLargePartitionBytesList().stream().mapToLong(Long::longValue).sum();
  }

  void releaseOutput(int output) {
    releasedOutputs.add(output);
    IntStream.range(0, slots.length).filter(task -> slots[task] >= 0).forEach(trimmedTasks::set);
  }

  boolean canRead(InputRange range) {
    return !intersects(unavailableTasks, range)
        && !(releasedOutputs.contains(range.output()) && intersects(trimmedTasks, range));
  }

  /** Adds the tasks that must run before {@code range} can be read to {@code tasks}. */
  void collectMissingTasks(InputRange range, BitSet tasks) {
    copyRange(unavailableTasks, range, tasks);
    if (releasedOutputs.contains(range.output())) {
      copyRange(trimmedTasks, range, tasks);
    }
  }

  /** Returns the locations that have changed since the previous call, or null. */
  @Nullable Locations takeChangedLocations() {
    if (unpublishedTasks.isEmpty()) {
      return null;
    }
    Locations.Builder locations = Locations.newBuilder().setPhase(phase);
    if (unpublishedTasks.cardinality() < slots.length) {
      unpublishedTasks.stream().forEach(locations::addTasks);
    }
    unpublishedTasks.stream().forEach(task -> locations.addSlots(slots[task]));
    unpublishedTasks.clear();
    return locations.build();
  }

  /** Adds the estimated bytes of {@code range} by holder, with a negative key for unknown ones. */
  void estimateBytes(InputRange range, Int2LongOpenHashMap bytesBySlot) {
    OutputTotals totals = totalsByOutput.get(range.output());
    int endTask = Math.min(range.endTask(), slots.length);
    if (totals == null || endTask <= range.firstTask()) {
      return;
    } else if (endTask - range.firstTask() <= MAX_NARROW_TASK_COUNT) {
      for (int task = range.firstTask(); task < endTask; task++) {
        bytesBySlot.addTo(slots[task], estimateTaskBytes(task, range));
      }
      return;
    }
    streamLargePartitions(totals, range)
        .forEach(large -> bytesBySlot.addTo(slots[large.task], large.byteCount));
    double taskFraction = (double) (endTask - range.firstTask()) / slots.length;
    bytesBySlot.addTo(
        InputFetcher.NO_SLOT,
        (long) (totals.otherBytes * taskFraction * computeOverlap(range, 0, totals.lastPartition)));
  }

  /** Returns the producers of {@code range}, without those that write little to each partition. */
  IntStream streamMainProducers(InputRange range) {
    OutputTotals totals = totalsByOutput.get(range.output());
    if (range.endTask() - range.firstTask() <= MAX_NARROW_TASK_COUNT) {
      return IntStream.range(range.firstTask(), Math.min(range.endTask(), slots.length));
    }
    return totals == null
        ? IntStream.empty()
        : streamLargePartitions(totals, range).mapToInt(LargePartition::task);
  }

  private static Stream<LargePartition> streamLargePartitions(
      OutputTotals totals, InputRange range) {
    return totals
        .largePartitions
        .subMap(range.firstPartition(), range.endPartition())
        .values()
        .stream()
        .flatMap(List::stream)
        .filter(large -> range.firstTask() <= large.task && large.task < range.endTask());
  }

  private long estimateTaskBytes(int task, InputRange range) {
    TaskReport report = reports[task];
    long byteCount = 0;
    for (OutputSize size : report == null ? List.<OutputSize>of() : report.getOutputsList()) {
      if (size.getOutput() == range.output()) {
        byteCount +=
            (long)
                (size.getOtherBytes()
                    * computeOverlap(range, size.getFirstPartition(), size.getLastPartition()));
        for (int index = 0; index < size.getLargePartitionsCount(); index++) {
          if (range.contains(task, size.getLargePartitions(index))) {
            byteCount += size.getLargePartitionBytes(index);
          }
        }
      }
    }
    return byteCount;
  }

  private void addSize(int task, OutputSize size) {
    OutputTotals totals = totalsByOutput.computeIfAbsent(size.getOutput(), _ -> new OutputTotals());
    totals.otherBytes += size.getOtherBytes();
    totals.lastPartition = Math.max(totals.lastPartition, size.getLastPartition());
    for (int index = 0; index < size.getLargePartitionsCount(); index++) {
      totals
          .largePartitions
          .computeIfAbsent(size.getLargePartitions(index), _ -> new ArrayList<>())
          .add(new LargePartition(task, size.getLargePartitionBytes(index)));
    }
  }

  /** Returns the fraction of the partitions from {@code first} to {@code last} in {@code range}. */
  private static double computeOverlap(InputRange range, int first, int last) {
    double count =
        Math.min(range.endPartition(), last + 1.0) - Math.max(range.firstPartition(), first);
    return Math.max(0, count) / (last + 1.0 - first);
  }

  private static boolean intersects(BitSet tasks, InputRange range) {
    int task = tasks.nextSetBit(range.firstTask());
    return task >= 0 && task < range.endTask();
  }

  private static void copyRange(BitSet tasks, InputRange range, BitSet target) {
    for (int task = tasks.nextSetBit(range.firstTask());
        task >= 0 && task < range.endTask();
        task = tasks.nextSetBit(task + 1)) {
      target.set(task);
    }
  }
}
