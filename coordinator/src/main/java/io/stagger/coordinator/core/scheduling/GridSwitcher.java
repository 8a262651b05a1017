package io.stagger.coordinator.core.scheduling;

import static java.util.Objects.requireNonNullElse;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.StageState;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.StartAttempt;
import io.stagger.storage.BlockClient;
import io.stagger.transport.grid.SlotTable;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each attempt its grid, and moves an iteration to a new one without losing progress: it
 * plans the grid, has its blocks copied, requests a handover, and starts the next attempt on the
 * plan. A new leader plans again, and finds the finished copies. See journal/slots.md.
 */
final class GridSwitcher {
  /** Workers that join during the copies change the plan only if they add this part of it. */
  private static final double MIN_REPLAN_GROWTH = 0.1;

  /** A checkpoint of the largest graphs takes about 10 s, unless a heap is nearly full. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(30);

  private record Preparation(GridPlan plan, GridCopier copier) {}

  /** What the leader knows of the grid of one attempt. */
  private static final class Switch {
    private final long attemptId;
    private final long initialRoundCount;
    private final SwitchBenefit benefit;
    private boolean hasProgress;
    private boolean isRequested;
    private @Nullable Long restartNanos;
    private @Nullable Preparation preparation;

    Switch(JobStage stage, long nowNanos) {
      attemptId = stage.getAttemptId();
      initialRoundCount = stage.getAssignment().getCheckpoint().getSummary().getRounds();
      benefit = new SwitchBenefit(stage.getAssignment().getMembersCount(), nowNanos);
    }
  }

  private final Term term;
  private final WorkerSessions sessions;
  private final OutOfMemoryPolicy outOfMemory;
  private final Map<String, Switch> switchesByJob = new HashMap<>();

  GridSwitcher(Term term, WorkerSessions sessions, OutOfMemoryPolicy outOfMemory) {
    this.term = term;
    this.sessions = sessions;
    this.outOfMemory = outOfMemory;
  }

  void retainJobs(Collection<String> jobIds) {
    switchesByJob.keySet().retainAll(jobIds);
  }

  void recordReport(AttemptReport report) {
    for (Switch state : switchesByJob.values()) {
      if (state.attemptId == report.getAttemptId()
          && report.getProgress().getSummary().getRounds() > state.initialRoundCount) {
        state.hasProgress = true;
        state.benefit.recordProgress(report.getProgress(), term.getLoop().nanoTime());
      }
    }
  }

  /** Returns whether the last attempt of {@code stage} was asked to hand over. */
  boolean isSwitching(JobStage stage) {
    Switch state = switchesByJob.get(stage.job().getId());
    return state != null && state.isRequested && stage.getKind() == StageKind.STAGE_KIND_ITERATE;
  }

  /** Adds a grid on {@code members} to {@code start}. Returns false if the stage must wait. */
  boolean tryAddGrid(JobStage stage, Set<WorkerInfo> members, StartAttempt.Builder start) {
    Set<WorkerInfo> workers = new HashSet<>(members);
    if (!stage.hasDurableInput()) {
      // The partitions of a layout exist only in the memory of the import's members.
      workers.clear();
      workers.addAll(new JobStage(stage.job(), 0).listLiveWorkers());
    }
    if (WorkerTable.countFailureDomains(workers) < BlockClient.DURABLE_COPY_COUNT
        || stage.getSource().getEntriesList().stream()
            .anyMatch(
                entry -> term.getState().getBlocks().listLiveHolders(entry.getBlock()).isEmpty())) {
      return false;
    }
    Switch state = switchesByJob.get(stage.job().getId());
    Preparation prepared = state == null ? null : state.preparation;
    GridPlan plan =
        prepared != null
                && isSwitching(stage)
                && isCurrent(prepared.plan(), workers)
                && prepared.plan().unitBlocks().equals(BlockTable.listUnitBlocks(stage.getSource()))
            ? prepared.plan()
            : planGrid(stage, workers);
    plan.workers().forEach(worker -> start.addSlotIncarnations(worker.getIncarnation()));
    start.setGrid(plan.grid());
    return true;
  }

  /** Takes the next step toward a grid on the {@code eligible} workers, if that is worthwhile. */
  void advanceSwitch(JobStage stage, List<WorkerInfo> eligible) {
    if (stage.getKind() != StageKind.STAGE_KIND_ITERATE || !stage.hasDurableInput()) {
      return;
    }
    long nowNanos = term.getLoop().nanoTime();
    Switch state = switchesByJob.get(stage.job().getId());
    if (state == null || state.attemptId != stage.getAttemptId()) {
      state = new Switch(stage, nowNanos);
      switchesByJob.put(stage.job().getId(), state);
    }
    state.isRequested = stage.getState() == StageState.HANDING_OVER;
    if (state.isRequested
        || WorkerTable.countFailureDomains(eligible) < BlockClient.DURABLE_COPY_COUNT) {
      return;
    }
    SlotTable slots = stage.getSlots();
    state.benefit.updateLoss(computeLostFraction(stage, slots, eligible), slots::isLive, nowNanos);
    if (needsLeavingSlots(stage, slots)) {
      // The notice may end at any time, and the new grid can fetch its blocks by itself.
      requestHandover(state, stage);
    } else if (!state.benefit.isWorthwhile()) {
      state.preparation = null;
    } else {
      if (state.preparation == null || !isCurrent(state.preparation.plan(), eligible)) {
        GridPlan plan = planGrid(stage, eligible);
        state.preparation = new Preparation(plan, new GridCopier(term, sessions, plan));
      }
      // Each grid completes a round, so that a series of switches cannot prevent all progress.
      if (state.preparation.copier().advanceCopies()
          && (state.hasProgress || stage.getAttempt().getNextSequence() > 0)) {
        requestHandover(state, stage);
      }
    }
  }

  /**
   * Asks a graph's iteration for a handover in place of a restart, which would drop its values.
   * Returns false if the attempt cannot hand over, or has not done so in time.
   */
  boolean tryHandOver(JobStage stage) {
    Switch state = switchesByJob.get(stage.job().getId());
    if (state == null
        || state.attemptId != stage.getAttemptId()
        || !state.hasProgress
        || stage.job().getSpec().getDatasetKind() != DatasetKind.DATASET_KIND_GRAPH) {
      return false;
    }
    if (stage.getState() == StageState.RUNNING) {
      requestHandover(state, stage);
    }
    long nowNanos = term.getLoop().nanoTime();
    state.restartNanos =
        requireNonNullElse(state.restartNanos, nowNanos + HANDOVER_TIMEOUT.toNanos());
    return nowNanos - state.restartNanos < 0;
  }

  private void requestHandover(Switch state, JobStage stage) {
    state.isRequested = true;
    SlotBinder.proposeChange(term, stage, PlacementChange.newBuilder().setRequestsHandover(true));
  }

  private static double computeLostFraction(
      JobStage stage, SlotTable slots, List<WorkerInfo> eligible) {
    // A grid has no work for more slots than units.
    return stage.getSource().getPartitionCount() <= slots.getLiveSlots().cardinality()
        ? 0
        : 1 - countEffectiveThreads(stage, slots) / countThreads(eligible);
  }

  /** Returns the thread count of a new grid that would be as fast as the present one. */
  private static double countEffectiveThreads(JobStage stage, SlotTable slots) {
    List<WorkerInfo> firstWorkers = stage.getAssignment().getMembersList();
    long totalThreadCount = countThreads(firstWorkers);
    double threadCount = Double.POSITIVE_INFINITY;
    int start = 0;
    // The group that has lost the most decides.
    for (int size : stage.listMovementGroupSizes()) {
      List<WorkerInfo> staying =
          IntStream.range(start, start + size)
              .filter(slots::isStaying)
              .mapToObj(slots::getWorker)
              .toList();
      threadCount =
          Math.min(
              threadCount,
              (double) (totalThreadCount * countThreads(staying))
                  / countThreads(firstWorkers.subList(start, start + size)));
      start += size;
    }
    return threadCount;
  }

  /** Returns whether {@link SlotBinder} can never vacate some leaving slot. */
  private static boolean needsLeavingSlots(JobStage stage, SlotTable slots) {
    // Every unit has a live slot, and the leader asks ten times a second.
    if (slots.getLiveSlots().stream().noneMatch(slots::isLeaving)) {
      return false;
    }
    UnitSlots units = stage.getUnitSlots();
    return !SlotBinder.hasStayingDomains(slots)
        || !IntStream.range(0, units.getUnitCount())
            .allMatch(unit -> SlotBinder.canKeepUnit(stage, slots, units, unit));
  }

  private static boolean isCurrent(GridPlan plan, Collection<WorkerInfo> workers) {
    return Set.copyOf(workers).containsAll(plan.workers())
        && countThreads(workers) <= (1 + MIN_REPLAN_GROWTH) * countThreads(plan.workers());
  }

  private GridPlan planGrid(JobStage stage, Collection<WorkerInfo> workers) {
    return GridPlan.planGrid(
        term.getState().getBlocks(),
        stage,
        workers,
        /* followsMemory= */ outOfMemory.isIsolated(stage.job()));
  }

  private static long countThreads(Collection<WorkerInfo> workers) {
    return workers.stream().mapToLong(worker -> Math.max(1, worker.getThreadCount())).sum();
  }
}
