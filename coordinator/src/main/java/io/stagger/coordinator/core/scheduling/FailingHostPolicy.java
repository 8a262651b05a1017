package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.WorkerInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Completes an export on the workers without the hosts on which it fails, once it has recorded a
 * generation. Nothing reverts, so a failure would leave that generation incomplete. A new leader
 * learns of the failing hosts by running the stage.
 */
final class FailingHostPolicy {
  private final ClusterState state;
  private final Map<String, Set<String>> failingHostsByJob = new HashMap<>();

  FailingHostPolicy(ClusterState state) {
    this.state = state;
  }

  /** Returns false if no attempt without {@code host} can avoid the failure of {@code stage}. */
  boolean tryExcludeHost(JobStage stage, String host, AttemptReport report) {
    FailureKind kind = report.getFailure().getKind();
    // The host has a later output, which the other hosts must not supersede.
    if (kind == FailureKind.FAILURE_KIND_REFUSED && !report.getOutOfMemory()) {
      return false;
    }
    // Without a result, no other host can write the parts of this one.
    if (!needsCompletion(stage) || stage.getAssignment().hasPreparedOutput()) {
      return false;
    }
    Set<String> failingHosts =
        failingHostsByJob.computeIfAbsent(stage.job().getId(), _ -> new HashSet<>());
    failingHosts.add(host);
    if (stage.listLiveWorkers().stream()
        .allMatch(worker -> failingHosts.contains(worker.getHost()))) {
      // The export waits, and any of the hosts may recover in that time.
      failingHosts.clear();
      return false;
    }
    return true;
  }

  /** Returns the {@code candidates} that the next attempt of {@code stage} leaves out. */
  List<WorkerInfo> selectExcluded(JobStage stage, Collection<WorkerInfo> candidates) {
    Set<String> failingHosts = failingHostsByJob.getOrDefault(stage.job().getId(), Set.of());
    List<WorkerInfo> excluded =
        candidates.stream().filter(worker -> failingHosts.contains(worker.getHost())).toList();
    return excluded.size() < candidates.size() && needsCompletion(stage) ? excluded : List.of();
  }

  void retainJobs(Collection<String> jobIds) {
    failingHostsByJob.keySet().retainAll(jobIds);
  }

  /** An output without a generation cannot be replaced on only some hosts. */
  private boolean needsCompletion(JobStage stage) {
    return !stage.getRecord().getCheckpoint().getNeedsAllHosts()
        && state.getOutputs().hasRecordedAttempt(stage.job().getId());
  }
}
