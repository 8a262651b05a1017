package io.stagger.worker.pipeline.runtime;

import com.google.protobuf.UnsafeByteOperations;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.proto.Inventory;
import io.stagger.worker.pipeline.proto.LostOutputs;
import io.stagger.worker.pipeline.proto.PhaseResult;
import io.stagger.worker.pipeline.proto.PipelineMessage;
import io.stagger.worker.pipeline.proto.TaskRef;
import io.stagger.worker.pipeline.proto.TaskReport;
import io.stagger.worker.pipeline.proto.TaskTimes;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageControl;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the tasks of a pipeline during one term. Its invariant: every needed task whose inputs
 * are available is on a worker that answers. Events only record facts, and {@link #reconcile}
 * restores the invariant.
 */
final class Scheduler {
  /** The services of the scheduler's worker. {@code sender} takes slots and a message. */
  record Services(
      EventLoop loop,
      Topology topology,
      FailureDetector detector,
      TaskExecutor executor,
      StageControl control,
      PipelineHost host,
      StepChain chain,
      BiConsumer<List<Integer>, PipelineMessage.Builder> sender) {}

  /** A restarted worker returns within this time. A new attempt then lists the input again. */
  private static final Duration READER_TIMEOUT = Duration.ofSeconds(3);

  /** The loss that has rejected a commit is known within this time. */
  private static final Duration REJECTION_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration BALANCE_INTERVAL = Duration.ofMillis(5);
  private static final Duration BALANCE_INTERVAL_PER_SLOT = Duration.ofNanos(100_000);

  /** With more workers for each of its threads, the scheduler needs their time and memory. */
  private static final int MAX_WORKERS_PER_SHARED_THREAD = 100;

  private final Services services;
  private final Topology topology;
  private final StepChain chain;
  private final Lineage lineage;
  private final OrderSender orderSender;
  private final LoadBalancer balancer;

  /** The live slots. */
  private final Map<Integer, SlotQueue> queues = new TreeMap<>();

  private final Map<Long, Integer> slotsByIncarnation = new HashMap<>();
  private final QueueIndex queueIndex = new QueueIndex();

  /** The needed tasks that are on no queue. */
  private final Set<TaskKey> unassignedTasks = new LinkedHashSet<>();

  private final Map<TaskKey, Long> unreadableSinceNanos = new HashMap<>();

  private final Queue<Runnable> deferredEvents = new ArrayDeque<>();
  private final ReplicaPlanner replicas;

  /** Exists once the phase that stores blocks has started. */
  private @Nullable RecomputationBalancer recomputations;

  private boolean needsReview = true;
  private boolean isReconcileScheduled;
  private boolean isBalanceScheduled;
  private boolean isCommitting;
  private boolean isClosed;
  private boolean hasAssigned;
  private int rejectionCount;
  private int reducedPhaseCount;
  private int idleTickCount;

  /** Without {@code collectsInventories}, no worker has run a task. */
  Scheduler(Services services, boolean collectsInventories) {
    this.services = services;
    topology = services.topology;
    chain = services.chain;
    lineage = new Lineage(chain);
    replicas = new ReplicaPlanner(topology, lineage);
    balancer = new LoadBalancer(ReportBuffer.computeDelay(topology.getWorkerCount()));
    orderSender = new OrderSender(chain, lineage, services.host, services.sender);
    IntStream.range(0, topology.getWorkerCount())
        .filter(topology::isLive)
        .forEach(slot -> addQueue(slot, collectsInventories));
    scheduleReconcile();
  }

  void close() {
    isClosed = true;
  }

  /** Keeps a second copy of each output from now on. */
  void enableReplicas() {
    if (replicas.enableAllCopies()) {
      scheduleReview();
    }
  }

  void onSlotBound(int slot) {
    addQueue(slot, /* collectsInventory= */ true);
  }

  void onSlotLost(int slot) {
    Optional.ofNullable(queues.remove(slot)).ifPresent(queueIndex::removeQueue);
    slotsByIncarnation.values().remove(slot);
    for (int phase = 0; phase < lineage.getPhaseCount(); phase++) {
      lineage.getOutputs(phase).removeHolder(slot);
    }
    scheduleReview();
  }

  /** The chain, the placement or a suspicion has changed. */
  void scheduleReview() {
    needsReview = true;
    scheduleReconcile();
  }

  /** Probes cost a message to each worker, so they start only when reports have stopped. */
  void onTick() {
    if (idleTickCount++ > 0) {
      queues.keySet().forEach(services.detector::probeIfSilent);
    }
    if (!unreadableSinceNanos.isEmpty()) {
      scheduleReconcile();
    }
  }

  void onMessage(int sender, PipelineMessage message) {
    SlotQueue queue = Objects.requireNonNull(queues.get(sender));
    message.getInventory().getResultsList().forEach(chain::addResult);
    // An event may name a phase that this worker is still planning.
    deferredEvents.add(() -> {
      if (queue.equals(queues.get(sender))) {
        applyMessage(queue, message);
      }
    });
    idleTickCount = 0;
    scheduleReconcile();
  }

  private void addQueue(int slot, boolean collectsInventory) {
    SlotQueue queue = new SlotQueue(slot, topology.getWorker(slot).getThreadCount(), queueIndex);
    queues.put(slot, queue);
    slotsByIncarnation.put(topology.getWorker(slot).getIncarnation(), slot);
    queue.hasInventory = !collectsInventory;
    if (collectsInventory) {
      services.sender.accept(
          List.of(slot), PipelineMessage.newBuilder().setAnnouncement(chain.getResultCount()));
    }
  }

  private void applyMessage(SlotQueue queue, PipelineMessage message) {
    if (message.hasBatch()) {
      message.getBatch().getMessagesList().forEach(part -> applyMessage(queue, part));
    } else if (message.hasInventory()) {
      applyInventory(queue, message.getInventory());
    } else if (message.hasReport()) {
      applyReport(queue, message.getReport(), message.getTaskTimes());
    } else if (message.hasStoring()) {
      TaskKey key = TaskKey.of(message.getStoring());
      applyStoring(queue, key, message.getTaskTimes());
    } else if (message.hasCopied()) {
      replicas.onCopied(TaskKey.of(message.getCopied()), queue);
    } else if (message.hasDroppedCopy()) {
      replicas.onDropped(TaskKey.of(message.getDroppedCopy()));
    } else if (message.hasLostOutputs()) {
      applyLoss(queue, message.getLostOutputs());
    } else {
      queue.spillFailure = message.getSpillFailure();
      needsReview = true;
    }
  }

  private void applyInventory(SlotQueue queue, Inventory inventory) {
    queue.hasInventory = true;
    queue.requestUpdate();
    queue.sentResultCount = inventory.getResultCount();
    for (TaskReport report : inventory.getReportsList()) {
      if (lineage.getOutputs(report.getPhase()).getUnavailableTasks().get(report.getTask())) {
        lineage.addReport(report, queue.slot);
      } else {
        lineage.getOutputs(report.getPhase()).addReplica(report.getTask(), queue.slot);
      }
    }
    for (TaskRef task : inventory.getUnfinishedTasksList()) {
      queue.adoptTask(planTask(TaskKey.of(task)), services.loop.nanoTime());
    }
    needsReview = true;
  }

  /** A run that recomputes its inputs continues, because it may store its blocks sooner. */
  private void applyStoring(SlotQueue queue, TaskKey key, TaskTimes times) {
    if (endRun(queue, key, times)) {
      for (SlotQueue other : queueIndex.listQueues(key)) {
        if (other.listOwnTasks().contains(key)) {
          other.cancelTask(key, services.loop.nanoTime());
        }
      }
    }
    queue.storingTasks.add(key);
  }

  private void applyReport(SlotQueue queue, TaskReport report, TaskTimes times) {
    TaskKey key = TaskKey.of(report);
    long nowNanos = services.loop.nanoTime();
    endRun(queue, key, times);
    if (queue.storingTasks.remove(key) && recomputations != null) {
      recomputations.recordCompletion(queue, nowNanos);
    }
    if (lineage.isNeeded(key)) {
      queueIndex.listQueues(key).forEach(other -> other.cancelTask(key, nowNanos));
      lineage.addReport(report, queue.slot);
      unassignedTasks.remove(key);
      if (replicas.coversOutputs(key.phase(), queue.slot)) {
        replicas.orderCopy(key, listUsableQueues());
      }
      // A holder may have been lost during the write.
      needsReview |= !hasLiveHolders(report, 1);
      if (key.phase() < lineage.getPhaseCount() - 1
          && lineage.getNeededTasks(key.phase()).isEmpty()) {
        queues.values().forEach(waiting -> waiting.resumeTasks(key.phase(), nowNanos));
      }
    }
  }

  /** Returns false if the run that {@code queue} has computed had been cancelled. */
  private boolean endRun(SlotQueue queue, TaskKey key, TaskTimes times) {
    SlotQueue.Entry entry = queue.removeTask(key, services.loop.nanoTime());
    if (entry != null) {
      balancer.recordTask(queue, entry.task, queues.get(entry.task.holderSlot()), times);
    }
    return entry != null;
  }

  private void applyLoss(SlotQueue reporter, LostOutputs lost) {
    reporter.requestUpdate();
    for (TaskRef task : lost.getTasksList()) {
      PhaseOutputs outputs = lineage.getOutputs(task.getPhase());
      if (outputs.getSlot(task.getTask()) == lost.getSlot()) {
        outputs.removeOutputs(task.getTask());
        needsReview = true;
      }
    }
  }

  private void scheduleReconcile() {
    if (!isReconcileScheduled) {
      isReconcileScheduled = true;
      services.loop.execute(this::reconcile);
    }
  }

  private void reconcile() {
    isReconcileScheduled = false;
    if (isClosed || !chain.isPlanned()) {
      return;
    }
    addPhases();
    while (!deferredEvents.isEmpty()) {
      deferredEvents.remove().run();
    }
    if (awaitsInventories()) {
      return;
    }
    if (needsReview) {
      reviewTasks();
    }
    assignTasks();
    orderSender.sendOrders(queueIndex.takeChangedQueues());
    if (lineage.getNeededTasks(lineage.getPhaseCount() - 1).isEmpty()) {
      endPhase();
    } else if (!isBalanceScheduled) {
      isBalanceScheduled = true;
      services.loop.schedule(
          BALANCE_INTERVAL.plus(BALANCE_INTERVAL_PER_SLOT.multipliedBy(queues.size())),
          this::balanceLoad);
    }
  }

  /** The first assignment waits for the inventories, so that it repeats no finished task. */
  private boolean awaitsInventories() {
    return !hasAssigned
        && queues.values().stream()
            .anyMatch(queue -> !queue.hasInventory && services.detector.isResponsive(queue.slot));
  }

  private void addPhases() {
    int previousCount = lineage.getPhaseCount();
    while (lineage.getPhaseCount() < chain.getStepCount()
        && chain.getStep(lineage.getPhaseCount()) instanceof Phase) {
      lineage.addPhase();
    }
    if (lineage.getPhaseCount() > previousCount) {
      needsReview = true;
      Phase phase = chain.getPhase(lineage.getPhaseCount() - 1);
      services.host.onStepScheduled(phase);
      if (phase.listPartitionWeights().length > 0) {
        recomputations =
            new RecomputationBalancer(
                lineage, this::planTask, balancer::estimateThreadNanos, services.loop.nanoTime());
      }
    }
  }

  /** Derives the availability of all outputs, the needed tasks, and those without a worker. */
  private void reviewTasks() {
    needsReview = false;
    hasAssigned = true;
    for (int phase = 0; phase < lineage.getPhaseCount(); phase++) {
      PhaseOutputs outputs = lineage.getOutputs(phase);
      for (int task = 0; task < outputs.getTaskCount(); task++) {
        TaskReport report = outputs.findReport(task);
        outputs.setAvailable(
            task,
            report != null
                && hasLiveHolders(report, 1)
                && outputs.selectHolder(task, this::isResponsive));
      }
    }
    lineage.findNeededTasks();
    if (recomputations != null) {
      recomputations.discardPlans();
    }
    Set<TaskKey> assignedTasks = new HashSet<>();
    for (SlotQueue queue : queues.values()) {
      boolean isResponsive = isResponsive(queue.slot);
      for (SlotQueue.Entry entry : List.copyOf(queue.entries)) {
        TaskKey key = entry.task.key();
        boolean isDismissed =
            queue.spillFailure != null || (!entry.isStarted && (!isResponsive || isLeaving(queue)));
        // Nothing restores the inputs of repeated producers.
        boolean isBlocked =
            !entry.task.producers().stream().map(PlannedTask::key).allMatch(lineage::hasInputs);
        if (!lineage.isNeeded(key) || isDismissed || isBlocked) {
          queue.cancelTask(key, services.loop.nanoTime());
        } else if (isResponsive) {
          assignedTasks.add(key);
        }
      }
      if (isResponsive) {
        assignedTasks.addAll(queue.storingTasks);
      }
      if (!queue.entries.isEmpty()) {
        queue.requestUpdate();
      }
    }
    unassignedTasks.clear();
    for (int phase = 0; phase < lineage.getPhaseCount(); phase++) {
      for (int task : lineage.getNeededTasks(phase).stream().toArray()) {
        if (!assignedTasks.contains(new TaskKey(phase, task))) {
          unassignedTasks.add(new TaskKey(phase, task));
        }
      }
    }
    unreadableSinceNanos.keySet().retainAll(unassignedTasks);
    replicas.reviewCopies(listUsableQueues());
  }

  private void assignTasks() {
    Map<Integer, List<TaskKey>> readyByPhase =
        unassignedTasks.stream()
            .filter(lineage::hasInputs)
            .collect(Collectors.groupingBy(TaskKey::phase, TreeMap::new, Collectors.toList()));
    Set<TaskKey> assignedTasks = new HashSet<>();
    readyByPhase.forEach((phase, keys) -> {
      int taskCount = lineage.getOutputs(phase).getTaskCount();
      List<SlotQueue> usable = listUsableQueues();
      TaskPlacer placer =
          new TaskPlacer(usable, topology.getWorkerCount(), phase, taskCount, keys.size());
      for (TaskKey key : keys) {
        if (tryAssignTask(key, placer)) {
          assignedTasks.add(key);
          unreadableSinceNanos.remove(key);
        }
      }
    });
    unassignedTasks.removeIf(assignedTasks::contains);
  }

  private boolean tryAssignTask(TaskKey key, TaskPlacer placer) {
    Int2LongOpenHashMap bytesBySlot = lineage.estimateInputBytes(key);
    PlannedTask task = planTask(key, bytesBySlot);
    int sourceSlot = findSource(key).map(PipelineHost.Source::preferredSlot).orElse(-1);
    SlotQueue queue =
        placer.chooseQueue(task, sourceSlot, lineage.findPreviousSlot(key), bytesBySlot);
    if (queue == null) {
      queue = findLastResort(task);
    }
    if (queue != null && !queue.hasTask(key)) {
      queue.addTask(task, services.loop.nanoTime());
    }
    return queue != null;
  }

  /** Returns a leaving worker for a task that no other can run, or else waits or gives up. */
  private @Nullable SlotQueue findLastResort(PlannedTask task) {
    List<SlotQueue> readers =
        queues.values().stream().filter(queue -> task.canRunOn(queue.slot)).toList();
    long nowNanos = services.loop.nanoTime();
    if (readers.isEmpty()) {
      if (nowNanos - unreadableSinceNanos.computeIfAbsent(task.key(), _ -> nowNanos)
          > READER_TIMEOUT.toNanos()) {
        services.control.restartStage("no worker can read a split of the input");
      }
    } else if (readers.stream().allMatch(queue -> queue.spillFailure != null)) {
      throw new StaggerException(
          ErrorCode.REFUSED,
          "the workers cannot store the temporary files of the import (%s); free disk space, or add workers"
              .formatted(readers.getFirst().spillFailure));
    }
    return readers.stream()
        .filter(this::canRunTasks)
        .min(Comparator.comparingInt(queue -> queue.entries.size()))
        .orElse(null);
  }

  private PlannedTask planTask(TaskKey key) {
    return planTask(key, lineage.estimateInputBytes(key));
  }

  private PlannedTask planTask(TaskKey key, Int2LongOpenHashMap bytesBySlot) {
    long pieceBytes = bytesBySlot.values().longStream().sum();
    int holderSlot =
        bytesBySlot
            .keySet()
            .intStream()
            .filter(slot -> slot >= 0 && bytesBySlot.get(slot) > pieceBytes / 2)
            .findAny()
            .orElse(-1);
    Optional<PipelineHost.Source> source = findSource(key);
    return new PlannedTask(
        key,
        pieceBytes,
        holderSlot,
        1 + pieceBytes + source.map(PipelineHost.Source::byteCount).orElse(0L),
        source.map(PipelineHost.Source::readers).orElse(null));
  }

  private Optional<PipelineHost.Source> findSource(TaskKey key) {
    return services.host.findSource(chain.getPhase(key.phase()), key.task());
  }

  private void balanceLoad() {
    isBalanceScheduled = false;
    if (!isClosed) {
      List<SlotQueue> usable = listUsableQueues();
      balancer.balanceQueues(usable, lineage::hasInputs, services.loop.nanoTime());
      if (recomputations != null) {
        recomputations.balanceQueues(usable, services.loop.nanoTime());
      }
      reconcile();
    }
  }

  private List<SlotQueue> listUsableQueues() {
    return queues.values().stream()
        .filter(queue -> canRunTasks(queue) && !isLeaving(queue) && !isDedicated(queue))
        .toList();
  }

  /** A dedicated scheduler runs only the tasks that no other worker can. */
  private boolean isDedicated(SlotQueue queue) {
    return queue.slot == topology.getLocalWorker()
        && queues.size() > MAX_WORKERS_PER_SHARED_THREAD * queue.threadCount;
  }

  private boolean canRunTasks(SlotQueue queue) {
    return queue.hasInventory && queue.spillFailure == null && isResponsive(queue.slot);
  }

  /** A restricted worker is always late, and no other could repeat its tasks. */
  private boolean isResponsive(int slot) {
    return services.detector.isResponsive(slot) || topology.getPlacement().isRestricted(slot);
  }

  private boolean isLeaving(SlotQueue queue) {
    return topology.getPlacement().isLeaving(queue.slot);
  }

  private void endPhase() {
    int index = lineage.getPhaseCount() - 1;
    if (chain.getStep(chain.getStepCount() - 1) instanceof Step.Completion completion) {
      if (!isCommitting) {
        isCommitting = true;
        List<ManifestEntry> blocks =
            listReports(index).stream().flatMap(report -> report.getBlocksList().stream()).toList();
        services.host.commitBlocks(completion, blocks, this::onCommitRejected);
      }
    } else if (reducedPhaseCount <= index && !replicas.delaysEnd(index)) {
      reducedPhaseCount = index + 1;
      Phase phase = chain.getPhase(index);
      List<TaskReport> reports = listReports(index);
      services.executor.submitTask(
          TaskExecutor.Priority.URGENT,
          "reduce summaries",
          () ->
              phase.reduceSummaries(
                  reports.stream().map(report -> report.getSummary().toByteArray()).toList()),
          result ->
              chain.addResult(
                  PhaseResult.newBuilder()
                      .setPhase(index)
                      .setContent(UnsafeByteOperations.unsafeWrap(result))
                      .build()));
    }
  }

  private void onCommitRejected() {
    services.loop.schedule(
        REJECTION_TIMEOUT,
        () -> {
          int index = lineage.getPhaseCount() - 1;
          PhaseOutputs outputs = lineage.getOutputs(index);
          int[] tasks =
              listReports(index).stream()
                  .filter(report -> !hasLiveHolders(report, 2))
                  .mapToInt(TaskReport::getTask)
                  .toArray();
          if (!isClosed && tasks.length == 0 && ++rejectionCount > 1) {
            services.control.restartStage(
                "a block lost a holder before its manifest was committed");
          }
          IntStream.of(tasks).forEach(outputs::removeOutputs);
          isCommitting = false;
          scheduleReview();
        });
  }

  private List<TaskReport> listReports(int phase) {
    PhaseOutputs outputs = lineage.getOutputs(phase);
    return IntStream.range(0, outputs.getTaskCount())
        .mapToObj(task -> Objects.requireNonNull(outputs.findReport(task)))
        .toList();
  }

  private boolean hasLiveHolders(TaskReport report, int minCount) {
    return report.getBlocksList().stream()
        .allMatch(entry ->
            entry.getBlock().getHoldersList().stream()
                    .filter(slotsByIncarnation::containsKey)
                    .count()
                >= minCount);
  }
}
