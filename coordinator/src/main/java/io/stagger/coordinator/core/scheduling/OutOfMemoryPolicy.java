package io.stagger.coordinator.core.scheduling;

import static io.stagger.coordinator.metadata.WorkerTable.computeMemoryCapacity;
import static io.stagger.coordinator.metadata.WorkerTable.countFailureDomains;

import io.stagger.coordinator.core.repair.DiskSpace;
import io.stagger.coordinator.core.scheduling.HaltTracker.Attempt;
import io.stagger.coordinator.core.scheduling.HaltTracker.Exhaustion;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.storage.BlockClient;
import io.stagger.transport.grid.UnitMemory;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.HaltReport;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides what follows a shortage of memory on a worker, so that neither a fault nor a wrong
 * estimate fails an accepted job. A worker that cannot hold the job's model is left out. After an
 * {@link OutOfMemoryError} (see journal/out-of-memory.md):
 *
 * <ol>
 *   <li>The job is <em>isolated</em>: it restarts alone on the cluster, without reassignment, with
 *       half as many tasks at once, and with its memory spread evenly.
 *   <li>If it runs out of memory again, it is <em>suspended</em>: it waits for more memory, and
 *       later jobs run meanwhile.
 *   <li>It fails instead if it is not accepted, or if it is an export or a user's jar on a cluster
 *       that has not shrunk.
 * </ol>
 *
 * <p>A halt on an exhausted heap counts as such an error, once the restarted worker reports it and
 * the stage needs a new attempt. A new leader keeps the isolation, and learns a suspension by
 * running the job once.
 */
public final class OutOfMemoryPolicy {
  /** Of the mean. A job that lacks memory runs without smaller workers. */
  private static final double MIN_MEMORY_FRACTION = 0.1;

  /** After this many errors, one that follows a takeover suspends a job that has no progress. */
  private static final int MAX_TAKEOVER_ERROR_COUNT = 3;

  private static final class JobMemory {
    private final HaltTracker halts = new HaltTracker();

    /** The attempts that have run out of memory. The job's record has it from its next attempt. */
    private int exhaustionCount;

    /** The members of the isolated attempt that ran out of memory, until the job resumes. */
    private List<WorkerInfo> failedWorkers = List.of();

    /** For each worker that cannot hold the model, the message with the numbers. */
    private final Map<WorkerInfo, String> messagesByUndersizedWorker = new HashMap<>();

    private boolean isSuspended;
  }

  private final Map<String, JobMemory> memoryByJob = new HashMap<>();

  /** The processes that have replaced one that halted on an exhausted heap, by node id. */
  private final Map<String, Long> successorIncarnations = new HashMap<>();

  private final FullDiskPolicy fullDisks;

  OutOfMemoryPolicy(FullDiskPolicy fullDisks) {
    this.fullDisks = fullDisks;
  }

  void retainJobs(Collection<String> jobIds) {
    memoryByJob.keySet().retainAll(jobIds);
  }

  void recordRunningAttempts(JobRecord job) {
    getMemory(job).halts.recordRunningAttempts(job);
  }

  /** Takes the report that the process {@code incarnation} repeats in every heartbeat. */
  public void recordHalt(String nodeId, long incarnation, HaltReport report) {
    if (!Objects.equals(successorIncarnations.put(nodeId, incarnation), incarnation)) {
      memoryByJob.values().forEach(memory -> memory.halts.recordReport(report));
    }
  }

  /** Returns false if a halt in {@code stage}, which would restart on {@code workers}, is final. */
  boolean tryDeferHalts(JobStage stage, List<WorkerInfo> workers) {
    boolean isDeferred = true;
    for (Exhaustion halt : getMemory(stage.job()).halts.takeHalts(stage.getKind())) {
      // The restart that delivered the report may have added memory.
      isDeferred &=
          tryDeferExhaustion(stage.job(), halt)
              || computeMemoryCapacity(workers) > computeMemoryCapacity(halt.attempt().members());
    }
    return isDeferred;
  }

  /** Returns false if the error in the running attempt of {@code stage} is final. */
  boolean tryDeferError(JobStage stage) {
    return tryDeferExhaustion(
        stage.job(),
        new Exhaustion(
            new Attempt(stage, stage.listLiveWorkers()), stage.getAttempt().getChangesCount()));
  }

  private boolean tryDeferExhaustion(JobRecord job, Exhaustion exhaustion) {
    JobMemory memory = getMemory(job);
    Attempt attempt = exhaustion.attempt();
    memory.exhaustionCount = Math.max(memory.exhaustionCount, attempt.outOfMemoryCount() + 1);
    // A new attempt spreads a lost worker's partitions more evenly than its takeover did.
    boolean followsTakeover = exhaustion.epoch() > 0;
    if (attempt.outOfMemoryCount() == 0
        || (followsTakeover
            && (attempt.hasProgress() || attempt.outOfMemoryCount() < MAX_TAKEOVER_ERROR_COUNT))) {
      return true;
    }
    long capacityBytes = computeMemoryCapacity(attempt.members());
    boolean isBuiltIn = !job.getSpec().hasExport() && !job.getSpec().containsAttachments("jar");
    boolean hasShrunk =
        followsTakeover
            || capacityBytes
                < Math.max(job.getSubmitCapacityBytes(), job.getReservation().getMemoryBytes());
    if (!job.getAccepted() || !(isBuiltIn || hasShrunk)) {
      return false;
    }
    // The survivors of a halt may have failed too, which says less than the failure of all.
    if (capacityBytes >= computeMemoryCapacity(memory.failedWorkers)) {
      memory.failedWorkers = attempt.members();
    }
    memory.isSuspended = true;
    return true;
  }

  /** Leaves out {@code worker}, and every worker with no more memory and no fewer threads. */
  void excludeUndersized(JobRecord job, WorkerInfo worker, String message) {
    getMemory(job).messagesByUndersizedWorker.put(worker, message);
  }

  boolean isIsolated(JobRecord job) {
    return countExhaustions(job) > 0;
  }

  int countExhaustions(JobRecord job) {
    return Math.max(getMemory(job).exhaustionCount, job.getOutOfMemoryCount());
  }

  boolean isSuspended(JobRecord job) {
    return getMemory(job).isSuspended;
  }

  /** Returns those of {@code workers} that a new attempt of {@code stage} uses. */
  List<WorkerInfo> selectWorkers(JobStage stage, List<WorkerInfo> workers) {
    if (!isMovableIteration(stage)) {
      return workers;
    }
    List<WorkerInfo> eligible = omitUndersized(stage.job(), workers);
    eligible = fullDisks.selectWorkers(stage.job().getSpec(), stage.getSource(), eligible);
    return lacksMemory(stage, eligible) ? omitSmallWorkers(eligible) : eligible;
  }

  /** Returns those of {@code workers} that are not known to be too small for the job's model. */
  List<WorkerInfo> omitUndersized(JobRecord job, List<WorkerInfo> workers) {
    JobMemory memory = getMemory(job);
    return workers.stream().filter(worker -> findModelShortage(memory, worker) == null).toList();
  }

  /** Returns null, and ends the job's suspension, once {@code workers} may have enough memory. */
  @Nullable String updateWaitReason(JobStage stage, List<WorkerInfo> workers) {
    JobMemory memory = getMemory(stage.job());
    String reason = findWaitReason(memory, selectWorkers(stage, workers), workers);
    memory.isSuspended = reason != null;
    if (reason == null) {
      memory.failedWorkers = List.of();
    }
    return reason;
  }

  /** Returns why the running {@code stage} should move to {@code workers}, or null. */
  @Nullable String findRestartReason(JobStage stage, List<WorkerInfo> workers) {
    // The first attempt on points has the members of the import, whatever their disks hold.
    if (isMovableIteration(stage)
        && stage.job().getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_POINTS) {
      List<WorkerInfo> selected =
          fullDisks.selectWorkers(stage.job().getSpec(), stage.getSource(), workers);
      Set<WorkerInfo> omitted = new HashSet<>(workers);
      selected.forEach(omitted::remove);
      if (!Collections.disjoint(omitted, stage.listLiveWorkers())
          && Collections.disjoint(omitted, selectWorkers(stage, workers))) {
        return "a worker has space for its points neither on its disk nor in memory";
      }
    }
    // A heap that is nearly full can slow a job to a halt without ever throwing.
    return isMovableIteration(stage)
            && lacksMemory(stage, stage.listLiveWorkers())
            && computeMemoryCapacity(selectWorkers(stage, workers))
                > computeMemoryCapacity(stage.listLiveWorkers())
        ? "the workers have more memory now"
        : null;
  }

  private @Nullable String findWaitReason(
      JobMemory memory, List<WorkerInfo> selected, List<WorkerInfo> workers) {
    if (countFailureDomains(selected) < BlockClient.DURABLE_COPY_COUNT) {
      for (WorkerInfo worker : workers) {
        String shortage = findModelShortage(memory, worker);
        if (shortage != null) {
          return "waiting for larger workers: " + shortage;
        }
      }
    }
    long capacityBytes = computeMemoryCapacity(selected);
    long failedBytes = computeMemoryCapacity(memory.failedWorkers);
    // A restarted process of the same size has an empty heap, and may have other JVM options,
    // unless the halt itself caused the restart.
    Set<WorkerInfo> failedWorkers = new HashSet<>(memory.failedWorkers);
    return failedWorkers.isEmpty()
            || capacityBytes > failedBytes
            || (capacityBytes == failedBytes
                && !selected.stream()
                    .allMatch(worker -> failedWorkers.contains(worker) || followsHalt(worker)))
        ? null
        : "the job ran out of memory on the %d remaining workers, which have %s; start more workers or raise --worker-memory"
            .formatted(failedWorkers.size(), DiskSpace.formatBytes(failedBytes));
  }

  private boolean followsHalt(WorkerInfo worker) {
    return Objects.equals(successorIncarnations.get(worker.getNodeId()), worker.getIncarnation());
  }

  private static @Nullable String findModelShortage(JobMemory memory, WorkerInfo worker) {
    return memory.messagesByUndersizedWorker.entrySet().stream()
        .filter(entry ->
            worker.getMemoryBytes() <= entry.getKey().getMemoryBytes()
                && worker.getThreadCount() >= entry.getKey().getThreadCount())
        .map(Map.Entry::getValue)
        .min(String::compareTo)
        .orElse(null);
  }

  private boolean lacksMemory(JobStage stage, List<WorkerInfo> workers) {
    return isIsolated(stage.job())
        || UnitMemory.estimateResources(stage.job().getSpec(), stage.getSource()).getMemoryBytes()
            > computeMemoryCapacity(workers);
  }

  /** A worker needs some memory besides its share, which a very small one may lack. */
  private static List<WorkerInfo> omitSmallWorkers(List<WorkerInfo> workers) {
    double minBytes =
        MIN_MEMORY_FRACTION * computeMemoryCapacity(workers) / Math.max(1, workers.size());
    List<WorkerInfo> large =
        workers.stream().filter(worker -> worker.getMemoryBytes() >= minBytes).toList();
    return countFailureDomains(large) >= BlockClient.DURABLE_COPY_COUNT ? large : workers;
  }

  /** Iteration on a layout has the members of its import, and other stages may need every host. */
  private static boolean isMovableIteration(JobStage stage) {
    return stage.getKind() == StageKind.STAGE_KIND_ITERATE && stage.hasDurableInput();
  }

  private JobMemory getMemory(JobRecord job) {
    return memoryByJob.computeIfAbsent(job.getId(), _ -> new JobMemory());
  }
}
