package io.stagger.worker.pipeline.runtime;

import io.stagger.transport.proto.ManifestEntry;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.proto.LostOutputs;
import io.stagger.worker.pipeline.proto.Orders;
import io.stagger.worker.pipeline.proto.PipelineMessage;
import io.stagger.worker.pipeline.proto.TaskRef;
import io.stagger.worker.pipeline.proto.TaskReport;
import io.stagger.worker.pipeline.proto.TaskTimes;
import io.stagger.worker.pipeline.spill.OutputStore;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks that the scheduler has given to this worker, those of earlier phases first.
 *
 * <p>A task goes from <em>queued</em> to <em>loading</em> when its batch is requested, to
 * <em>running</em> when the batch is complete and a thread is free, and to <em>storing</em> if it
 * has blocks. It is queued again if one of its local inputs is lost.
 *
 * <p>An order may name producers to repeat first. Those are <em>auxiliary</em> tasks, which exist
 * only while an ordered task names them. The scheduler never hears of them.
 */
final class TaskQueue {
  /** With less, the messages of an all-to-all fetch would cost more than its bytes. */
  private static final long MIN_BATCH_BYTES_PER_WORKER = 512 << 10;

  /**
   * The limit of the inputs of all running tasks, relative to that of the loads. Tasks of the
   * planned size stay below it. One that cannot be divided, such as that of a hub, may exceed it,
   * and then runs alone.
   */
  private static final double RUNNING_BYTES_PER_LOADED_BYTE = 1.5;

  /** Likewise for what a task reserves. Dense ids make the input of a hub small. */
  private static final double RESERVED_BYTES_PER_LOADED_BYTE = 4.5;

  private enum State {
    QUEUED,
    LOADING,
    RUNNING,
    STORING
  }

  /**
   * {@code entries} of the {@code taskCount} still need the inputs, whose size is about {@code
   * byteCount}.
   */
  private record Load(
      InputBatch batch, int phase, long byteCount, int taskCount, List<Entry> entries) {}

  private static final class Entry {
    final TaskKey key;
    final long inputBytes;
    State state = State.QUEUED;
    final TaskTimes.Builder times = TaskTimes.newBuilder();
    List<InputRange> ranges = List.of();
    @Nullable Load load;
    @Nullable TaskRun run;
    boolean isAuxiliary;

    /** It is not loaded while one of these is an auxiliary task. */
    List<TaskKey> producers;

    Entry(TaskRef task, List<TaskRef> repeatedTasks, boolean isAuxiliary) {
      key = TaskKey.of(task);
      inputBytes = task.getInputBytes();
      this.isAuxiliary = isAuxiliary;
      producers =
          repeatedTasks.stream()
              .map(TaskKey::of)
              .filter(other -> other.phase() < key.phase())
              .toList();
    }
  }

  private final Topology topology;
  private final TaskExecutor executor;
  private final PipelineHost host;
  private final StepChain chain;
  private final OutputStore store;
  private final TaskMemory memory;
  private final InputFetcher fetcher;
  private final BlockWriter blockWriter;
  private final long maxLoadedBytes;
  private final long maxRunningBytes;
  private final ReportBuffer reporter;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Load> loads = new ArrayList<>();

  /** The input bytes of each run, including cancelled ones that have not ended. */
  private final Map<TaskRun, Long> runs = new LinkedHashMap<>();

  private final Map<TaskKey, TaskReport> reports = new LinkedHashMap<>();

  /** The auxiliary tasks whose outputs are in the store. */
  private final Set<TaskKey> recomputedTasks = new HashSet<>();

  TaskQueue(
      Topology topology,
      TaskExecutor executor,
      PipelineHost host,
      StepChain chain,
      OutputStore store,
      InputFetcher fetcher,
      BlockWriter blockWriter,
      long maxLoadedBytes,
      ReportBuffer reporter) {
    this.topology = topology;
    this.executor = executor;
    this.host = host;
    this.chain = chain;
    this.store = store;
    this.fetcher = fetcher;
    this.blockWriter = blockWriter;
    this.maxLoadedBytes = maxLoadedBytes;
    maxRunningBytes = (long) (RUNNING_BYTES_PER_LOADED_BYTE * (double) maxLoadedBytes);
    memory =
        new TaskMemory(store, (long) (RESERVED_BYTES_PER_LOADED_BYTE * (double) maxLoadedBytes));
    this.reporter = reporter;
  }

  List<TaskReport> listReports() {
    return List.copyOf(reports.values());
  }

  /** Records a task whose outputs this worker has copied. */
  void addReport(TaskReport report) {
    reports.put(TaskKey.of(report), report);
  }

  /** Returns whether this worker has ended a task, and has no other. */
  boolean isIdle() {
    return entries.isEmpty() && !reports.isEmpty();
  }

  List<TaskRef> listUnfinishedTasks() {
    return entries.stream().map(entry -> entry.key.toReference()).toList();
  }

  void applyOrders(Orders orders) {
    Map<TaskKey, Entry> entriesByKey = new LinkedHashMap<>();
    entries.forEach(entry -> entriesByKey.put(entry.key, entry));
    for (TaskRef task : orders.getCancelledTasksList()) {
      Entry entry = entriesByKey.get(TaskKey.of(task));
      if (entry != null && entry.state != State.STORING) {
        entriesByKey.remove(entry.key);
        cancelEntry(entry);
      }
    }
    orders.getAddedTasksList().forEach(task -> addEntries(task, entriesByKey));
    entries.clear();
    entries.addAll(entriesByKey.values());
    entries.sort(Comparator.comparingInt(entry -> entry.key.phase()));
    Set<TaskKey> namedTasks = new HashSet<>();
    entries.stream()
        .filter(entry -> !entry.isAuxiliary)
        .forEach(entry -> namedTasks.addAll(entry.producers));
    cancelEntries(entry -> entry.isAuxiliary && !namedTasks.contains(entry.key));
  }

  /** A new scheduler would not know which inputs these tasks wait for. */
  void cancelRecomputations() {
    cancelEntries(
        entry -> entry.isAuxiliary || (!entry.producers.isEmpty() && entry.state != State.STORING));
  }

  private void addEntries(TaskRef task, Map<TaskKey, Entry> entriesByKey) {
    List<TaskRef> producers = task.getProducersList();
    Entry entry =
        entriesByKey.computeIfAbsent(
            TaskKey.of(task), _ -> new Entry(task, producers, /* isAuxiliary= */ false));
    if (entry.isAuxiliary) {
      cancelEntry(entry);
      entriesByKey.put(entry.key, new Entry(task, producers, /* isAuxiliary= */ false));
    }
    for (TaskRef producer : producers) {
      if (!recomputedTasks.contains(TaskKey.of(producer))) {
        entriesByKey.computeIfAbsent(
            TaskKey.of(producer), _ -> new Entry(producer, producers, /* isAuxiliary= */ true));
      }
    }
  }

  private void cancelEntries(Predicate<Entry> isCancelled) {
    entries.stream().filter(isCancelled).forEach(this::cancelEntry);
    entries.removeIf(isCancelled);
    for (Load load : loads) {
      if (load.entries.size() < load.taskCount) {
        load.batch.retainRanges(load.entries.stream().flatMap(entry -> entry.ranges.stream()));
      }
    }
  }

  private void cancelEntry(Entry entry) {
    if (entry.run != null) {
      entry.run.cancel();
    }
    releaseLoad(entry);
  }

  void cancelRuns() {
    runs.keySet().forEach(TaskRun::cancel);
  }

  /** Starts all loads and tasks that can start. */
  void advanceTasks() {
    do {
      startRuns();
    } while (tryStartLoad());
    if (runs.size() < executor.getThreadCount()) {
      reporter.flushMessages();
    }
  }

  private void startRuns() {
    for (Load load : List.copyOf(loads)) {
      if (load.batch.isComplete()) {
        for (Entry entry : List.copyOf(load.entries)) {
          if (entry.state == State.LOADING) {
            if (!canStartRun(entry)) {
              return;
            }
            if (load.entries.size() == load.taskCount && entry.equals(load.entries.getFirst())) {
              entry.times.setFetchNanos(load.batch.replyNanos - load.batch.requestNanos);
            }
            startRun(entry, load.batch);
          }
        }
      }
    }
  }

  private boolean canStartRun(Entry entry) {
    long runningBytes = runs.values().stream().mapToLong(Long::longValue).sum();
    return runs.size() < executor.getThreadCount()
        && (entry.isAuxiliary || !blockWriter.isFull())
        && (runs.isEmpty() || runningBytes + entry.inputBytes <= maxRunningBytes);
  }

  /**
   * Loads of later phases do not count, because they may be waiting for the output of this one.
   * Each further level of recovery can therefore exceed the memory limit once more.
   */
  private boolean tryStartLoad() {
    List<Entry> queued = listLoadableEntries();
    if (queued.isEmpty() || queued.getFirst().key.phase() >= chain.getStepCount()) {
      return false;
    }
    int phase = queued.getFirst().key.phase();
    List<Load> earlierLoads = loads.stream().filter(load -> load.phase <= phase).toList();
    long waitingLoadCount =
        earlierLoads.stream()
            .filter(load -> load.entries.stream().anyMatch(entry -> entry.state == State.LOADING))
            .count();
    long freeBytes = maxLoadedBytes - earlierLoads.stream().mapToLong(Load::byteCount).sum();
    List<Entry> selected = selectBatch(queued);
    long byteCount = selected.stream().mapToLong(entry -> entry.inputBytes).sum();
    // A running task's input counts against the task's own memory.
    if (waitingLoadCount > 1
        || (byteCount > freeBytes && (waitingLoadCount > 0 || !canStartRun(selected.getFirst())))) {
      return false;
    }
    List<InputRange> ranges = new ArrayList<>();
    for (Entry entry : selected) {
      entry.ranges = chain.getPhase(phase).listInputs(entry.key.task());
      ranges.addAll(entry.ranges);
    }
    Load load =
        new Load(new InputBatch(ranges, chain), phase, byteCount, selected.size(), selected);
    for (Entry entry : selected) {
      entry.state = State.LOADING;
      entry.load = load;
    }
    loads.add(earlierLoads.size(), load);
    recomputedTasks.forEach(load.batch::markLocal);
    fetcher.addBatch(load.batch);
    return true;
  }

  private List<Entry> listLoadableEntries() {
    Set<TaskKey> auxiliaryTasks = new HashSet<>();
    List<Entry> loadable = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.state == State.QUEUED && Collections.disjoint(auxiliaryTasks, entry.producers)) {
        loadable.add(entry);
      }
      if (entry.isAuxiliary) {
        auxiliaryTasks.add(entry.key);
      }
    }
    return loadable;
  }

  private List<Entry> selectBatch(List<Entry> queued) {
    long preferredBytes = MIN_BATCH_BYTES_PER_WORKER * topology.getWorkerCount();
    List<Entry> selected = new ArrayList<>(queued.subList(0, 1));
    long byteCount = queued.getFirst().inputBytes;
    for (Entry entry : queued.subList(1, queued.size())) {
      if (entry.key.phase() != queued.getFirst().key.phase()
          || byteCount >= preferredBytes
          || byteCount + entry.inputBytes > maxLoadedBytes / 2) {
        break;
      }
      selected.add(entry);
      byteCount += entry.inputBytes;
    }
    return selected;
  }

  private void startRun(Entry entry, InputBatch batch) {
    TaskRun run =
        new TaskRun(
            entry.key,
            entry.ranges,
            batch,
            store,
            memory,
            entry.inputBytes > maxRunningBytes,
            entry.isAuxiliary);
    entry.state = State.RUNNING;
    entry.run = run;
    runs.put(run, entry.inputBytes);
    Phase phase = chain.getPhase(entry.key.phase());
    host.prepareTask(
        phase,
        entry.key.task(),
        body ->
            executor.submitTimedTask(
                TaskExecutor.Priority.NORMAL,
                phase.getName(),
                () -> run.runBody(body),
                (outcome, nanos) -> onRunEnded(entry, run, outcome, nanos)));
  }

  private void onRunEnded(Entry entry, TaskRun run, TaskRun.Outcome outcome, long nanos) {
    entry.times.setThreadNanos(nanos);
    runs.remove(run);
    entry.run = null;
    releaseLoad(entry);
    switch (run.isCancelled() ? new TaskRun.Cancelled() : outcome) {
      case TaskRun.Cancelled _ -> {}
      case TaskRun.InputLost lost -> {
        entry.state = State.QUEUED;
        recomputedTasks.remove(lost.producer());
        fetcher.reportLoss(
            LostOutputs.newBuilder()
                .setSlot(topology.getLocalWorker())
                .addTasks(lost.producer().toReference())
                .build());
      }
      case TaskRun.SpillFailed _ when entry.isAuxiliary -> entries.remove(entry);
      case TaskRun.Finished _ when entry.isAuxiliary -> {
        entries.remove(entry);
        recomputedTasks.add(entry.key);
      }
      case TaskRun.SpillFailed failed -> {
        entries.remove(entry);
        reporter.addMessage(PipelineMessage.newBuilder().setSpillFailure(failed.reason()));
      }
      case TaskRun.Finished finished when finished.blocks().isEmpty() ->
          reportTask(entry, finished.report());
      case TaskRun.Finished finished -> storeBlocks(entry, finished.report(), finished.blocks());
    }
    advanceTasks();
  }

  private void storeBlocks(Entry entry, TaskReport report, List<TaskRun.Block> blocks) {
    entry.state = State.STORING;
    reporter.addMessage(
        PipelineMessage.newBuilder().setStoring(entry.key.toReference()).setTaskTimes(entry.times));
    blockWriter.writeBlocks(
        blocks,
        /* avoidsHome= */ !entry.producers.isEmpty(),
        (List<ManifestEntry> written) -> {
          reportTask(entry, report.toBuilder().addAllBlocks(written).build());
          advanceTasks();
        });
  }

  private void reportTask(Entry entry, TaskReport report) {
    entries.remove(entry);
    reports.put(entry.key, report);
    reporter.addMessage(PipelineMessage.newBuilder().setReport(report).setTaskTimes(entry.times));
  }

  private void releaseLoad(Entry entry) {
    Load load = entry.load;
    entry.load = null;
    if (load != null && load.entries.remove(entry) && load.entries.isEmpty()) {
      loads.removeIf(other -> other.batch == load.batch);
      fetcher.removeBatch(load.batch);
    }
  }
}
