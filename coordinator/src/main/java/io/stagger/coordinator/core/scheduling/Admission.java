package io.stagger.coordinator.core.scheduling;

import static io.stagger.coordinator.core.repair.DiskSpace.formatBytes;
import static io.stagger.coordinator.metadata.WorkerTable.computeMemoryCapacity;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.repair.CopyPlanner;
import io.stagger.coordinator.core.repair.DiskSpace;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.transport.grid.UnitMemory;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the workers have the memory and disk for a job. Only a job that is not accepted
 * can be refused. Jobs that do not fit together run in submission order: the earliest never waits
 * for an estimate to fit, on however few workers, and a later one yields to it.
 */
public final class Admission {
  /** {@code space} already lacks {@code storedBytesByJob}. */
  private record InitialSpace(DiskSpace space, Map<String, Long> storedBytesByJob) {}

  /** The free space decides which holder has the surplus copy, and is measured once a second. */
  private record SurplusInputs(
      long stateVersion, long timeSeconds, List<WorkerInfo> responsiveWorkers) {}

  private final Term term;
  private final WorkerSessions sessions;
  private final OutOfMemoryPolicy outOfMemory;

  /** The newest reservations, whose log entries may still be in flight. */
  private final Map<String, ResourceEstimate> reservationsByJob = new HashMap<>();

  /** For each import that this leader admitted, the free space without the import's own blocks. */
  private final Map<String, InitialSpace> initialSpacesByJob = new HashMap<>();

  /**
   * For each entry of {@link #initialSpacesByJob}, the size of datasets and results at that time.
   */
  private final Map<String, Long> initialRetainedBytesByJob = new HashMap<>();

  /** The disk space of imports that are admitted, but possibly not committed yet. */
  private final Map<String, Long> diskReservationsByJob = new HashMap<>();

  private final Set<String> diskSuspendedJobIds = new HashSet<>();
  private final Set<String> dataSuspendedJobIds = new HashSet<>();
  private @Nullable SurplusInputs surplusInputs;
  private Map<Long, Long> surplusBytesByIncarnation = Map.of();

  public Admission(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
    outOfMemory = new OutOfMemoryPolicy(new FullDiskPolicy(term.getState(), sessions));
  }

  void retainJobs(Collection<String> jobIds) {
    reservationsByJob.keySet().retainAll(jobIds);
    initialSpacesByJob.keySet().retainAll(jobIds);
    initialRetainedBytesByJob.keySet().retainAll(jobIds);
    diskReservationsByJob.keySet().retainAll(jobIds);
    diskSuspendedJobIds.retainAll(jobIds);
    dataSuspendedJobIds.retainAll(jobIds);
    outOfMemory.retainJobs(jobIds);
  }

  public OutOfMemoryPolicy getOutOfMemoryPolicy() {
    return outOfMemory;
  }

  void setAwaitsDisk(JobRecord job, boolean awaitsDisk) {
    if (awaitsDisk) {
      diskSuspendedJobIds.add(job.getId());
    } else {
      diskSuspendedJobIds.remove(job.getId());
    }
  }

  void setAwaitsData(JobRecord job, boolean awaitsData) {
    if (awaitsData) {
      dataSuspendedJobIds.add(job.getId());
    } else {
      dataSuspendedJobIds.remove(job.getId());
    }
  }

  /** Returns whether {@code job} holds neither memory nor one of the running slots. */
  boolean isSuspended(JobRecord job) {
    return outOfMemory.isSuspended(job)
        || diskSuspendedJobIds.contains(job.getId())
        || dataSuspendedJobIds.contains(job.getId());
  }

  /**
   * Refuses a job on a stored dataset for which the current workers lack memory or disk. Otherwise
   * returns {@link #mayResultExceedDisk}.
   */
  public boolean checkDatasetFits(JobSpec spec) {
    if (!spec.hasInput() && !spec.hasExport()) {
      Manifest dataset = term.getState().getDataset(spec.getDatasetName()).getManifest();
      List<WorkerInfo> workers = term.getState().getWorkers().listSchedulable();
      long diskBytes = DiskSpace.estimateMinResultBytes(spec, dataset);
      String shortage =
          findShortage(dataset.getEstimate().toBuilder().setDiskBytes(diskBytes).build(), workers);
      if (shortage == null
          && term.getState().getDataset(spec.getDatasetName()).getKind()
              == DatasetKind.DATASET_KIND_GRAPH) {
        // The import has left room for one failure. A cluster that has since shrunk is using it.
        shortage =
            findRecoveryShortage(dataset.getEstimate(), workers) != null
                ? findShareShortage(spec, dataset, workers)
                : findGraphShortage(spec, dataset, workers);
      }
      if (shortage != null) {
        throw new StaggerException(ErrorCode.REFUSED, shortage);
      }
      if (!haveReported(workers)
          && diskBytes > measureAvailableSpace(sessions.listResponsive()).computeUsableBytes()) {
        throw new StaggerException(
            ErrorCode.UNAVAILABLE,
            "the job needs the disks of workers that have not yet reported their free space");
      }
      return mayResultExceedDisk(spec, dataset);
    }
    return false;
  }

  /**
   * Returns whether the size of the job's result is uncertain, and its maximum does not fit. Such a
   * job can be neither refused nor accepted until it writes the result or more space is free.
   */
  boolean mayResultExceedDisk(JobSpec spec, Manifest dataset) {
    long maxBytes = DiskSpace.estimateMaxResultBytes(spec, dataset);
    return maxBytes > DiskSpace.estimateMinResultBytes(spec, dataset)
        && maxBytes > measureAvailableSpace(sessions.listResponsive()).computeUsableBytes();
  }

  /**
   * Returns why {@code estimate} does not fit on {@code workers} even alone, or null if it does.
   */
  @Nullable String findShortage(ResourceEstimate estimate, List<WorkerInfo> workers) {
    String memoryShortage = findMemoryShortage(estimate.getMemoryBytes(), workers);
    if (memoryShortage != null || !haveReported(workers)) {
      return memoryShortage;
    }
    return findDiskShortage(estimate.getDiskBytes(), measureAvailableSpace(workers));
  }

  /** Returns the free space of {@code workers}, with that of the copies that a job would evict. */
  DiskSpace measureAvailableSpace(List<WorkerInfo> workers) {
    // A plan visits every block, and waiting jobs ask in every reconciliation.
    var inputs =
        new SurplusInputs(
            term.getState().getVersion(),
            TimeUnit.NANOSECONDS.toSeconds(term.getLoop().nanoTime()),
            sessions.listResponsive());
    if (!inputs.equals(surplusInputs)) {
      surplusInputs = inputs;
      surplusBytesByIncarnation = new CopyPlanner(term.getState(), sessions).sumSurplusBytes();
    }
    return new DiskSpace(sessions, workers, surplusBytesByIncarnation);
  }

  /** Returns whether the free space that {@link #findResultShortage} compares is known. */
  boolean isSpaceKnown(JobStage stage) {
    return initialSpacesByJob.containsKey(stage.job().getId())
        || haveReported(stage.listLiveWorkers());
  }

  /** Notes the free space before the import of {@code stage} writes its first block. */
  void recordInitialSpace(JobStage stage) {
    if (haveReported(stage.listLiveWorkers())) {
      initialSpacesByJob.put(stage.job().getId(), measureSpace(stage.listLiveWorkers()));
      initialRetainedBytesByJob.put(
          stage.job().getId(), DiskSpace.sumRetainedBytes(term.getState()));
    }
  }

  private InitialSpace measureSpace(List<WorkerInfo> workers) {
    return new InitialSpace(
        measureAvailableSpace(workers),
        term.getState().getJobs().listActiveJobs().stream()
            .collect(Collectors.toMap(JobRecord::getId, DiskSpace::sumStoredBytes)));
  }

  /**
   * Returns why the imported {@code dataset} and the job's result do not fit on disk beside the
   * reservations of other jobs. If they fit, reserves their space and returns null.
   */
  @Nullable String findResultShortage(JobStage stage, Manifest dataset) {
    JobRecord job = stage.job();
    List<WorkerInfo> workers = stage.listLiveWorkers();
    long resultBytes = DiskSpace.estimateResultBytes(job.getSpec(), dataset);
    if (resultBytes == 0) {
      return null;
    }
    long totalBytes = DiskSpace.sumBlockBytes(dataset) + resultBytes;
    long neededBytes = totalBytes;
    InitialSpace initialSpace = initialSpacesByJob.get(job.getId());
    if (initialSpace == null) {
      // An earlier leader admitted the listing, so the free space already lacks the input.
      initialSpace = measureSpace(workers);
      neededBytes = resultBytes;
    }
    DiskSpace space = initialSpace.space().mergeMaximum(measureAvailableSpace(workers));
    // A later job on a stored dataset that has not started waits for this one.
    Stream<JobRecord> laterJobs =
        streamLaterJobs(job).filter(other -> other.getSpec().hasInput() || hasStarted(other));
    long otherBytes =
        sumDiskReservations(Stream.concat(streamPrecedingJobs(job), laterJobs), initialSpace);
    long endedBytes = computeRetainedGrowth(job, initialSpace);
    if (neededBytes + otherBytes + endedBytes <= space.computeUsableBytes()) {
      diskReservationsByJob.put(job.getId(), totalBytes);
      return null;
    }
    diskReservationsByJob.remove(job.getId());
    return space.describeShortage(neededBytes)
        + (otherBytes == 0 ? "" : ", of which running jobs need " + formatBytes(otherBytes))
        + (endedBytes == 0
            ? ""
            : "; jobs that ended during its import took " + formatBytes(endedBytes) + " of that");
  }

  /** Returns the disk space that jobs which ended after the listing of {@code job} have taken. */
  private long computeRetainedGrowth(JobRecord job, InitialSpace initialSpace) {
    Long initialBytes = initialRetainedBytesByJob.get(job.getId());
    if (initialBytes == null) {
      return 0;
    }
    Map<String, Long> storedBytesByEndedJob = new HashMap<>(initialSpace.storedBytesByJob());
    term.getState()
        .getJobs()
        .listActiveJobs()
        .forEach(active -> storedBytesByEndedJob.remove(active.getId()));
    long storedBytes = storedBytesByEndedJob.values().stream().mapToLong(Long::longValue).sum();
    return Math.max(0, DiskSpace.sumRetainedBytes(term.getState()) - initialBytes - storedBytes);
  }

  /**
   * Returns why a job on a stored dataset must wait for earlier jobs to release disk space, or
   * null. Before its first checkpoint it holds no space, so the wait is not circular.
   */
  @Nullable String findDiskWaitReason(JobStage stage, List<WorkerInfo> workers) {
    JobRecord job = stage.job();
    if (stage.getKind() != StageKind.STAGE_KIND_ITERATE
        || job.getSpec().hasInput()
        || stage.getRecord().hasCheckpoint()) {
      return null;
    }
    InitialSpace current = measureSpace(workers);
    long neededBytes = DiskSpace.estimateJobBytes(job);
    long otherBytes = sumDiskReservations(streamEarlierJobs(job), current);
    long usableBytes = current.space().computeUsableBytes();
    return otherBytes == 0 || neededBytes + otherBytes <= usableBytes
        ? null
        : "waiting for %s of disk with replicas; earlier jobs need %s of the %s that are free"
            .formatted(formatBytes(neededBytes), formatBytes(otherBytes), formatBytes(usableBytes));
  }

  private static boolean hasStarted(JobRecord job) {
    JobStage stage = JobStage.getLastStage(job);
    return stage.isRunning() || stage.getRecord().hasCheckpoint();
  }

  /** Returns the disk space that {@code jobs} need besides what {@code initialSpace} lacks. */
  private long sumDiskReservations(Stream<JobRecord> jobs, InitialSpace initialSpace) {
    return jobs.mapToLong(job ->
            Math.max(
                0,
                diskReservationsByJob.getOrDefault(job.getId(), DiskSpace.estimateJobBytes(job))
                    - initialSpace.storedBytesByJob().getOrDefault(job.getId(), 0L)))
        .sum();
  }

  private boolean haveReported(List<WorkerInfo> workers) {
    return workers.stream().allMatch(worker -> sessions.hasAnswered(worker, 0));
  }

  private static @Nullable String findDiskShortage(long neededBytes, DiskSpace space) {
    return neededBytes <= space.computeUsableBytes() ? null : space.describeShortage(neededBytes);
  }

  /**
   * Returns why the job of {@code spec} on the graph {@code dataset} does not fit on each of {@code
   * workers}, or on all of them together after the loss of a failure domain, or null.
   */
  @Nullable String findGraphShortage(JobSpec spec, Manifest dataset, List<WorkerInfo> workers) {
    String shortage = findRecoveryShortage(UnitMemory.estimateResources(spec, dataset), workers);
    return shortage != null ? shortage : findShareShortage(spec, dataset, workers);
  }

  private @Nullable String findShareShortage(
      JobSpec spec, Manifest dataset, List<WorkerInfo> workers) {
    String shortage =
        findMemoryShortage(UnitMemory.estimateResources(spec, dataset).getMemoryBytes(), workers);
    return shortage != null
        ? shortage
        : GraphAdmission.findShareShortage(term.getState().getBlocks(), spec, dataset, workers);
  }

  /** Returns why the partitions of {@code estimate} leave no room for a lost domain's, or null. */
  @Nullable String findRecoveryShortage(ResourceEstimate estimate, List<WorkerInfo> workers) {
    List<WorkerInfo> survivors = GraphAdmission.omitLargestDomain(workers);
    long capacityBytes = computeMemoryCapacity(survivors);
    return survivors.equals(workers) || estimate.getMemoryBytes() <= capacityBytes
        ? null
        : "the job needs about %s of memory, but its %d workers have %s after the loss of one failure domain; %s"
            .formatted(
                formatBytes(estimate.getMemoryBytes()),
                workers.size(),
                formatBytes(capacityBytes),
                describeRemedy(estimate.getMemoryBytes() - capacityBytes, workers));
  }

  /** Returns why the data of {@code job} and a model on each worker do not fit, or null. */
  @Nullable String findModelShortage(JobRecord job, long modelBytes, List<WorkerInfo> workers) {
    return findMemoryShortage(
        job.getReservation().getMemoryBytes() + workers.size() * modelBytes, workers);
  }

  /**
   * Reserves {@code estimate} for {@code job}, and returns why the job must wait, or null. A
   * waiting job has its reservation too, since later jobs yield only to reservations.
   */
  @Nullable String reserveMemory(
      JobRecord job, ResourceEstimate estimate, List<WorkerInfo> workers) {
    // A later job counts until it has yielded.
    Stream<JobRecord> laterRunningJobs =
        streamLaterJobs(job)
            .filter(other -> JobStage.listStages(other).stream().anyMatch(JobStage::isRunning));
    reservationsByJob.put(job.getId(), estimate);
    return findWaitReason(
        job, estimate, Stream.concat(streamEarlierJobs(job), laterRunningJobs), workers);
  }

  /** Returns why the running {@code job} must release its memory to earlier jobs, or null. */
  @Nullable String findYieldReason(JobRecord job) {
    // The size of its model is about to arrive, and would otherwise cost another restart.
    if (job.getAwaitsModel() && JobStage.getLastStage(job).isRunning()) {
      return null;
    }
    return findWaitReason(
        job,
        getReservation(job),
        streamEarlierJobs(job),
        term.getState().getWorkers().listSchedulable());
  }

  ResourceEstimate getReservation(JobRecord job) {
    return reservationsByJob.getOrDefault(job.getId(), job.getReservation());
  }

  private Stream<JobRecord> streamEarlierJobs(JobRecord job) {
    return streamPrecedingJobs(job).filter(other -> !isSuspended(other));
  }

  /** Includes suspended jobs, which keep their committed blocks. */
  private Stream<JobRecord> streamPrecedingJobs(JobRecord job) {
    return term.getState().getJobs().listActiveJobs().stream()
        .takeWhile(other -> !other.getId().equals(job.getId()));
  }

  private Stream<JobRecord> streamLaterJobs(JobRecord job) {
    return term.getState().getJobs().listActiveJobs().stream()
        .dropWhile(other -> !other.getId().equals(job.getId()))
        .skip(1);
  }

  private @Nullable String findWaitReason(
      JobRecord job,
      ResourceEstimate estimate,
      Stream<JobRecord> others,
      List<WorkerInfo> workers) {
    long neededBytes = sumMemory(job, estimate, workers);
    long otherBytes =
        others.mapToLong(other -> sumMemory(other, getReservation(other), workers)).sum();
    if (neededBytes == 0
        || otherBytes == 0
        || neededBytes + otherBytes <= computeMemoryCapacity(workers)) {
      return null;
    }
    return "waiting for %s of memory; other jobs hold %s of %s"
        .formatted(
            formatBytes(neededBytes),
            formatBytes(otherBytes),
            formatBytes(computeMemoryCapacity(workers)));
  }

  private long sumMemory(JobRecord job, ResourceEstimate estimate, List<WorkerInfo> workers) {
    if (outOfMemory.isIsolated(job)) {
      return computeMemoryCapacity(workers);
    }
    return Math.max(estimate.getMemoryBytes(), estimate.getPreferredMemoryBytes())
        + UnitMemory.estimateJobBytes(job.getSpec(), JobStage.getLastStage(job).getSource())
        + workers.size() * job.getModelBytes();
  }

  private static @Nullable String findMemoryShortage(long neededBytes, List<WorkerInfo> workers) {
    long capacityBytes = computeMemoryCapacity(workers);
    return neededBytes <= capacityBytes
        ? null
        : "the job needs about %s of memory, but its %d workers have %s; %s"
            .formatted(
                formatBytes(neededBytes),
                workers.size(),
                formatBytes(capacityBytes),
                describeRemedy(neededBytes - capacityBytes, workers));
  }

  private static String describeRemedy(long missingBytes, List<WorkerInfo> workers) {
    long workerBytes = computeMemoryCapacity(workers) / Math.max(1, workers.size());
    return "add at least %d such workers, or raise --worker-memory"
        .formatted(Math.ceilDiv(missingBytes, Math.max(1, workerBytes)));
  }
}
