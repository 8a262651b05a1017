package io.stagger.coordinator.core;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.WorkerInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether the workers have the memory and disk for a job, beside the other jobs. */
final class Admission {
  private final Term term;
  private final WorkerSessions sessions;

  /** Includes the reservations whose log entries are still in flight. */
  private final Map<String, Long> reservedBytesByJob = new HashMap<>();

  /** The memory of a job's model on each worker, known once its iteration has started. */
  private final Map<String, Long> modelBytesByJob = new HashMap<>();

  Admission(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
  }

  /** Refuses a job on a stored dataset that the current workers cannot hold in memory. */
  void checkDatasetFits(JobSpec spec) {
    if (!spec.hasInput() && !spec.hasExport()) {
      ResourceEstimate estimate =
          term.getState().getDataset(spec.getDatasetName()).getManifest().getEstimate();
      String shortage =
          findMemoryShortage(
              estimate.getMemoryBytes(), term.getState().getWorkers().listSchedulable());
      if (shortage != null) {
        throw new StaggerException(ErrorCode.REFUSED, shortage);
      }
    }
  }

  /**
   * Returns why {@code estimate} does not fit on {@code workers} even alone, or null if it does.
   */
  @Nullable String findShortage(ResourceEstimate estimate, List<WorkerInfo> workers) {
    String memoryShortage = findMemoryShortage(estimate.getMemoryBytes(), workers);
    if (memoryShortage != null) {
      return memoryShortage;
    }
    // Workers on one host usually share its disk.
    Map<String, Long> freeBytesByHost = new HashMap<>();
    for (WorkerInfo worker : workers) {
      long freeBytes = sessions.getLastHeartbeat(worker.getIncarnation()).getFreeDiskBytes();
      freeBytesByHost.merge(worker.getHost(), freeBytes, Math::max);
    }
    long freeBytes = freeBytesByHost.values().stream().mapToLong(bytes -> bytes).sum();
    if (estimate.getDiskBytes() > freeBytes && workers.stream().allMatch(sessions::isResponsive)) {
      return "the job needs about %s of disk with replicas, but its workers have %s free"
          .formatted(formatBytes(estimate.getDiskBytes()), formatBytes(freeBytes));
    }
    return null;
  }

  /** Reserves memory for {@code job} and returns null, or returns why the job must wait. */
  @Nullable String reserveMemory(
      JobRecord job, ResourceEstimate estimate, List<WorkerInfo> workers) {
    List<JobRecord> activeJobs = term.getState().getJobs().listActiveJobs();
    reservedBytesByJob.keySet().retainAll(activeJobs.stream().map(JobRecord::getId).toList());
    modelBytesByJob.keySet().retainAll(activeJobs.stream().map(JobRecord::getId).toList());
    activeJobs.stream()
        .filter(JobRecord::hasReservation)
        .forEach(active ->
            reservedBytesByJob.put(active.getId(), active.getReservation().getMemoryBytes()));
    if (reservedBytesByJob.containsKey(job.getId())) {
      // After an outage, the job waits until enough workers have returned to hold it.
      return findMemoryShortage(estimate.getMemoryBytes(), workers);
    }
    long reservedBytes =
        reservedBytesByJob.values().stream().mapToLong(bytes -> bytes).sum()
            + workers.size() * modelBytesByJob.values().stream().mapToLong(bytes -> bytes).sum();
    String waitReason = findWaitReason(estimate.getMemoryBytes(), reservedBytes, workers);
    if (waitReason == null) {
      reservedBytesByJob.put(job.getId(), estimate.getMemoryBytes());
    }
    return waitReason;
  }

  /** Returns whether {@code modelBytes} is more than any member of the job has reported before. */
  boolean recordModelMemory(JobRecord job, long modelBytes) {
    long previousBytes = modelBytesByJob.getOrDefault(job.getId(), 0L);
    if (modelBytes > previousBytes) {
      modelBytesByJob.put(job.getId(), modelBytes);
    }
    return modelBytes > previousBytes;
  }

  /** Returns why the data and models of {@code job} do not fit even alone, or null if they do. */
  @Nullable String findModelShortage(JobRecord job, List<WorkerInfo> workers) {
    return findMemoryShortage(sumMemory(job, workers), workers);
  }

  /**
   * Returns why the models of {@code job} must wait, or null. A later job counts only while it
   * runs, since two jobs that both hold their data would otherwise wait for each other.
   */
  @Nullable String findModelWaitReason(JobRecord job, List<WorkerInfo> workers) {
    if (!modelBytesByJob.containsKey(job.getId())) {
      return null;
    }
    List<JobRecord> activeJobs = term.getState().getJobs().listActiveJobs();
    int index = activeJobs.stream().map(JobRecord::getId).toList().indexOf(job.getId());
    Stream<JobRecord> laterRunningJobs =
        activeJobs.stream()
            .skip(index + 1L)
            .filter(other -> JobStage.listStages(other).stream().anyMatch(JobStage::isRunning));
    long otherBytes =
        Stream.concat(activeJobs.stream().limit(index), laterRunningJobs)
            .mapToLong(other -> sumMemory(other, workers))
            .sum();
    return findWaitReason(sumMemory(job, workers), otherBytes, workers);
  }

  private long sumMemory(JobRecord job, List<WorkerInfo> workers) {
    return job.getReservation().getMemoryBytes()
        + workers.size() * modelBytesByJob.getOrDefault(job.getId(), 0L);
  }

  private static @Nullable String findMemoryShortage(long neededBytes, List<WorkerInfo> workers) {
    long capacityBytes = getMemoryCapacity(workers);
    return neededBytes <= capacityBytes
        ? null
        : "the job needs about %s of memory, but its %d workers have %s"
            .formatted(formatBytes(neededBytes), workers.size(), formatBytes(capacityBytes));
  }

  private static @Nullable String findWaitReason(
      long neededBytes, long otherBytes, List<WorkerInfo> workers) {
    long capacityBytes = getMemoryCapacity(workers);
    return otherBytes + neededBytes <= capacityBytes
        ? null
        : "waiting for %s of memory; other jobs hold %s of %s"
            .formatted(
                formatBytes(neededBytes), formatBytes(otherBytes), formatBytes(capacityBytes));
  }

  /** Workers get equal shares of a job, so the smallest one decides. */
  private static long getMemoryCapacity(List<WorkerInfo> workers) {
    return workers.size() * workers.stream().mapToLong(WorkerInfo::getMemoryBytes).min().orElse(0);
  }

  private static String formatBytes(long byteCount) {
    return String.format(Locale.ROOT, "%,d MiB", Math.ceilDiv(byteCount, 1 << 20));
  }
}
