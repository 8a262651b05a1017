package io.stagger.coordinator.core;

import io.stagger.coordinator.history.JobActivity;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.metadata.JobTermination;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.DatasetRecord;
import io.stagger.coordinator.proto.DatasetView;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.StageView;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.coordinator.proto.WorkerView;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Combines the replicated state with workers' reports into the views that clients get. */
final class ViewBuilder {
  private final ClusterState state;
  private final WorkerSessions sessions;
  private final JobMonitor monitor;

  ViewBuilder(ClusterState state, WorkerSessions sessions, JobMonitor monitor) {
    this.state = state;
    this.sessions = sessions;
    this.monitor = monitor;
  }

  List<JobView> listJobs() {
    return state.getJobs().listJobs().stream()
        .filter(job -> !JobTable.isAuxiliary(job))
        .map(job -> describeJob(job.getId()))
        .toList();
  }

  JobView describeJob(String jobId) {
    JobRecord job = state.getJobs().getJob(jobId);
    JobActivity activity = JobTable.isActive(job) ? monitor.getActivity(jobId) : null;
    JobView.Builder view =
        JobView.newBuilder()
            .setId(jobId)
            .setSpec(job.getSpec())
            .setState(job.getState())
            .setAccepted(job.getAccepted())
            .setSubmitMillis(job.getSubmitMillis())
            .setEndMillis(job.getEndMillis())
            .setSummary(JobTermination.summarizeJob(job));
    if (job.hasFailure()) {
      view.setFailure(job.getFailure());
    }
    Manifest lastRound = JobTable.findLastRound(job);
    if (lastRound != null) {
      view.setCommittedRound(lastRound.getSummary());
    }
    view.addAllStragglers(
        activity == null ? job.getStragglersList() : activity.getDetector().listStragglers());
    if (activity != null) {
      view.mergeSummary(activity.getLiveSummary());
      view.setWaitReason(
          Objects.requireNonNullElseGet(
              monitor.findWaitReason(jobId), activity::getWorkerWaitReason));
    }
    for (JobStage stage : JobStage.listStages(job)) {
      StageView.Builder stageView = stage.getRecord().getView().toBuilder();
      if (activity != null && stage.isRunning()) {
        stageView.setFraction(activity.getFraction(stage.getKind()));
      }
      if (activity != null) {
        stageView.setStatistics(activity.sumStatistics(stage.getKind()));
      }
      if (stageView.getAttemptCount() > 0) {
        view.addStages(stageView);
      }
    }
    return view.build();
  }

  List<DatasetView> listDatasets() {
    return state.listDatasets().stream().map(ViewBuilder::describeDataset).toList();
  }

  private static DatasetView describeDataset(DatasetRecord dataset) {
    Manifest manifest = dataset.getManifest();
    return DatasetView.newBuilder()
        .setName(dataset.getName())
        .setKind(dataset.getKind())
        .setCreateMillis(dataset.getCreateMillis())
        .setByteCount(
            manifest.getEntriesList().stream()
                .mapToLong(entry -> entry.getBlock().getLength())
                .sum())
        .setPartitionCount(manifest.getPartitionCount())
        .setSummary(manifest.getSummary())
        .build();
  }

  ClusterView describeCluster() {
    Set<String> busyNodeIds = new HashSet<>();
    for (JobStage stage : state.getJobs().listRunningStages()) {
      stage.listLiveWorkers().forEach(member -> busyNodeIds.add(member.getNodeId()));
    }
    Map<String, WorkerView.Builder> workers = new LinkedHashMap<>();
    for (WorkerRecord worker : state.getWorkers().listWorkers()) {
      workers.put(worker.getInfo().getNodeId(), WorkerView.newBuilder().setInfo(worker.getInfo()));
    }
    BlockTable blocks = state.getBlocks();
    long underReplicatedCount = 0;
    long unavailableCount = 0;
    for (BlockId block : blocks.listBlocks()) {
      List<WorkerRecord> holders = blocks.listHolders(block);
      for (WorkerRecord holder : holders) {
        WorkerView.Builder view = Objects.requireNonNull(workers.get(holder.getInfo().getNodeId()));
        view.setBlockCount(view.getBlockCount() + 1)
            .setBlockBytes(view.getBlockBytes() + blocks.getLength(block));
      }
      List<WorkerRecord> readable = blocks.listReadableHolders(block);
      List<WorkerInfo> copies =
          readable.stream()
              .filter(holder -> isUp(holder) && !holder.getDraining())
              .map(WorkerRecord::getInfo)
              .toList();
      if (WorkerTable.countFailureDomains(copies) < BlockClient.DURABLE_COPY_COUNT) {
        underReplicatedCount++;
        unavailableCount += readable.stream().anyMatch(this::isUp) ? 0 : 1;
        holders.forEach(holder -> busyNodeIds.add(holder.getInfo().getNodeId()));
      }
    }
    ClusterView.Builder cluster =
        ClusterView.newBuilder()
            .setRequiredFailureDomains(BlockClient.DURABLE_COPY_COUNT)
            .setAnsweringFailureDomains(WorkerTable.countFailureDomains(sessions.listResponsive()))
            .setBlockCount(blocks.listBlocks().size())
            .setUnderReplicatedBlockCount(underReplicatedCount)
            .setUnavailableBlockCount(unavailableCount)
            .addAllUnreportedNames(state.getRestore().listUnreportedNames());
    workers.forEach((nodeId, view) ->
        cluster.addWorkers(
            view.setState(
                    getWorkerState(
                        state.getWorkers().getWorker(nodeId),
                        busyNodeIds.contains(nodeId) || retainsBlocks(nodeId)))
                .setFreeDiskBytes(
                    Math.max(
                        0,
                        sessions
                            .getLastHeartbeat(view.getInfo().getIncarnation())
                            .getFreeDiskBytes()))));
    return cluster.build();
  }

  /** Returns whether the worker has reported that it keeps the blocks of a lost history. */
  boolean retainsBlocks(String nodeId) {
    long incarnation = state.getWorkers().getWorker(nodeId).getInfo().getIncarnation();
    return sessions.getLastHeartbeat(incarnation).getFirstCollectableScope() > 0;
  }

  /** After an election, the stored state is up for processes that are gone. */
  private boolean isUp(WorkerRecord worker) {
    return worker.getUp() && sessions.hasAnswered(worker.getInfo(), 0);
  }

  private WorkerState getWorkerState(WorkerRecord worker, boolean busy) {
    if (!isUp(worker)) {
      return WorkerState.WORKER_STATE_DOWN;
    } else if (!worker.getDraining()) {
      return WorkerState.WORKER_STATE_UP;
    }
    return busy ? WorkerState.WORKER_STATE_DRAINING : WorkerState.WORKER_STATE_DRAINED;
  }
}
