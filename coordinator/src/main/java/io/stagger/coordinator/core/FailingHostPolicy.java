package io.stagger.coordinator.core;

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
 * Completes an export on the workers without the hosts on which it fails, if a host that may have
 * published it is down or cannot write. That host cannot revert, so a failure would leave the
 * highest generation incomplete. A new leader learns of the failing hosts by running the stage.
 */
final class FailingHostPolicy {
  private final ClusterState state;
  private final WorkerSessions sessions;
  private final Map<String, Set<String>> failingHostsByJob = new HashMap<>();

  /**
   * The failing hosts whose error, unlike a refusal to replace a directory, may prevent a revert.
   */
  private final Map<String, Set<String>> unwritableHostsByJob = new HashMap<>();

  FailingHostPolicy(ClusterState state, WorkerSessions sessions) {
    this.state = state;
    this.sessions = sessions;
  }

  /** Returns false if the failure of the running attempt of {@code stage} on a host is final. */
  boolean tryExcludeHost(JobStage stage, String host, AttemptReport report) {
    FailureKind kind = report.getFailure().getKind();
    // The host has a later output, which the other hosts must not supersede.
    if (kind == FailureKind.FAILURE_KIND_REFUSED && !report.getOutOfMemory()) {
      return false;
    }
    if (kind == FailureKind.FAILURE_KIND_JOB_ERROR) {
      unwritableHostsByJob.computeIfAbsent(stage.job().getId(), _ -> new HashSet<>()).add(host);
    }
    if (!needsCompletion(stage, stage.listLiveWorkers())) {
      return false;
    }
    Set<String> failingHosts =
        failingHostsByJob.computeIfAbsent(stage.job().getId(), _ -> new HashSet<>());
    failingHosts.add(host);
    return stage.listLiveWorkers().stream()
        .anyMatch(worker -> !failingHosts.contains(worker.getHost()));
  }

  /** Returns the {@code candidates} that the next attempt of {@code stage} leaves out. */
  List<WorkerInfo> selectExcluded(JobStage stage, Collection<WorkerInfo> candidates) {
    Set<String> failingHosts = failingHostsByJob.getOrDefault(stage.job().getId(), Set.of());
    List<WorkerInfo> excluded =
        candidates.stream().filter(worker -> failingHosts.contains(worker.getHost())).toList();
    return excluded.size() < candidates.size() && needsCompletion(stage, candidates)
        ? excluded
        : List.of();
  }

  void retainJobs(Collection<String> jobIds) {
    failingHostsByJob.keySet().retainAll(jobIds);
    unwritableHostsByJob.keySet().retainAll(jobIds);
  }

  /**
   * A host without one of the {@code members} counts as down, since an attempt omits a silent
   * worker before it is unresponsive. An output without a generation cannot be replaced on only
   * some hosts.
   */
  private boolean needsCompletion(JobStage stage, Collection<WorkerInfo> members) {
    Set<String> downHosts = new HashSet<>(state.getWorkers().listHosts());
    members.stream()
        .filter(sessions::isResponsive)
        .forEach(worker -> downHosts.remove(worker.getHost()));
    downHosts.addAll(unwritableHostsByJob.getOrDefault(stage.job().getId(), Set.of()));
    return !stage.getRecord().getCheckpoint().getNeedsAllHosts()
        && state.getOutputs().hasUnconfirmedAttempt(stage, downHosts);
  }
}
