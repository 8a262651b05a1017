package io.stagger.coordinator.core;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.transport.proto.WorkerInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides what follows an {@link OutOfMemoryError} on a worker, so that a fault never fails an
 * accepted job, however wrong its memory estimate is. See journal/out-of-memory.md.
 *
 * <ol>
 *   <li>The job is <em>isolated</em>: it restarts alone on the cluster, without reassignment.
 *   <li>If it runs out of memory again, and the cluster has shrunk, it is <em>suspended</em>: it
 *       waits for more memory, and later jobs run meanwhile.
 *   <li>Otherwise no fault explains the error, and the job fails.
 * </ol>
 *
 * <p>A new leader learns these states by running the job.
 */
final class OutOfMemoryPolicy {
  /** For each isolated job, the attempts that started before its isolation. */
  private final Map<String, List<Long>> earlierAttemptsByJob = new HashMap<>();

  /** For each suspended job, the memory capacity that was too small. */
  private final Map<String, Long> failedCapacitiesByJob = new HashMap<>();

  void retainJobs(Collection<String> jobIds) {
    earlierAttemptsByJob.keySet().retainAll(jobIds);
    failedCapacitiesByJob.keySet().retainAll(jobIds);
  }

  /** Returns false if the error in the running attempt of {@code stage} is final. */
  boolean tryDeferError(JobStage stage) {
    JobRecord job = stage.job();
    List<Long> earlierAttempts =
        earlierAttemptsByJob.computeIfAbsent(job.getId(), _ -> listRunningAttempts(job));
    // A new attempt spreads a lost worker's partitions more evenly than its takeover did.
    if (earlierAttempts.contains(stage.getAttemptId())
        || stage.getAttempt().getChangesCount() > 0) {
      return true;
    }
    long capacityBytes = WorkerTable.computeMemoryCapacity(stage.listLiveWorkers());
    long expectedBytes =
        Math.max(job.getSubmitCapacityBytes(), job.getReservation().getMemoryBytes());
    if (!job.getAccepted() || capacityBytes >= expectedBytes) {
      return false;
    }
    failedCapacitiesByJob.put(job.getId(), capacityBytes);
    return true;
  }

  boolean isIsolated(JobRecord job) {
    return earlierAttemptsByJob.containsKey(job.getId());
  }

  boolean isSuspended(JobRecord job) {
    return failedCapacitiesByJob.containsKey(job.getId());
  }

  /** Returns null, and ends the job's suspension, once {@code workers} have more memory. */
  @Nullable String updateWaitReason(JobRecord job, List<WorkerInfo> workers) {
    Long failedBytes = failedCapacitiesByJob.get(job.getId());
    if (failedBytes != null && WorkerTable.computeMemoryCapacity(workers) <= failedBytes) {
      return "the job ran out of memory on the %d remaining workers; start more workers or raise --worker-memory"
          .formatted(workers.size());
    }
    failedCapacitiesByJob.remove(job.getId());
    return null;
  }

  private static List<Long> listRunningAttempts(JobRecord job) {
    return JobStage.listStages(job).stream()
        .filter(JobStage::isRunning)
        .map(JobStage::getAttemptId)
        .toList();
  }
}
