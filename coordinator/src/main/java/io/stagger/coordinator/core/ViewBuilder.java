package io.stagger.coordinator.core;

import io.stagger.coordinator.core.membership.WorkerDepartures;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.scheduling.JobMonitor;
import io.stagger.coordinator.core.scheduling.JobScheduler;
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
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.StageView;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Combines the replicated state with workers' reports into the views that clients get. */
final class ViewBuilder {
  private final ClusterState state;
  private final WorkerSessions sessions;
  private final JobMonitor monitor;
  private final JobScheduler scheduler;
  private final WorkerDepartures departures;

  ViewBuilder(
      ClusterState state,
      WorkerSessions sessions,
      JobMonitor monitor,
      JobScheduler scheduler,
      WorkerDepartures departures) {
    this.state = state;
    this.sessions = sessions;
    this.monitor = monitor;
    this.scheduler = scheduler;
    this.departures = departures;
  }

  List<JobView> listJobs() {
    List<String> runningJobIds = scheduler.listRunningJobIds();
    return state.getJobs().listJobs().stream()
        .filter(job -> !JobTable.isAuxiliary(job))
        .map(job -> describeJob(job, runningJobIds))
        .toList();
  }

  JobView describeJob(String jobId) {
    return describeJob(state.getJobs().getJob(jobId), scheduler.listRunningJobIds());
  }

  private JobView describeJob(JobRecord job, List<String> runningJobIds) {
    String jobId = job.getId();
    boolean isQueued =
        JobTable.isActive(job) && !JobTable.isAuxiliary(job) && !runningJobIds.contains(jobId);
    JobActivity activity = JobTable.isActive(job) ? monitor.getActivity(jobId) : null;
    JobView.Builder view =
        JobView.newBuilder()
            .setId(jobId)
            .setSpec(job.getSpec())
            .setState(isQueued ? JobState.JOB_STATE_QUEUED : job.getState())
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
    BlockTable blocks = state.getBlocks();
    Set<BlockId> candidates = new HashSet<>(blocks.listUnderReplicatedBlocks());
    state.getWorkers().listWorkers().stream()
        .filter(worker -> worker.getUp() && !isUp(worker))
        .forEach(worker -> candidates.addAll(blocks.listHeldBlocks(worker.getInfo().getNodeId())));
    Set<String> neededNodeIds = new HashSet<>();
    long underReplicatedCount = 0;
    long unavailableCount = 0;
    for (BlockId block : candidates) {
      List<WorkerRecord> readable = blocks.listReadableHolders(block);
      List<WorkerInfo> copies =
          readable.stream()
              .filter(holder -> isUp(holder) && !holder.getDraining())
              .map(WorkerRecord::getInfo)
              .toList();
      if (WorkerTable.countFailureDomains(copies) < BlockClient.DURABLE_COPY_COUNT) {
        underReplicatedCount++;
        unavailableCount += readable.stream().anyMatch(this::isUp) ? 0 : 1;
        blocks
            .listHolders(block)
            .forEach(holder -> neededNodeIds.add(holder.getInfo().getNodeId()));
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
    for (WorkerRecord worker : state.getWorkers().listWorkers()) {
      WorkerInfo info = worker.getInfo();
      cluster
          .addWorkersBuilder()
          .setInfo(info)
          .setState(getWorkerState(worker, neededNodeIds.contains(info.getNodeId())))
          .setExclusionReason(describeExclusion(worker))
          .setBlockCount(blocks.countHeldBlocks(info.getNodeId()))
          .setBlockBytes(blocks.sumHeldBytes(info.getNodeId()))
          .setFreeDiskBytes(
              Math.max(0, sessions.getLastHeartbeat(info.getIncarnation()).getFreeDiskBytes()));
    }
    return cluster.build();
  }

  /** A cut has no record in a worker, since each job chooses the side that it runs without. */
  private String describeExclusion(WorkerRecord worker) {
    if (!isUp(worker)) {
      return "";
    }
    return worker.getExclusionReason().isEmpty() && monitor.isExcluded(worker.getInfo())
        ? "a network cut separates it from other workers"
        : worker.getExclusionReason();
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

  private WorkerState getWorkerState(WorkerRecord worker, boolean hasNeededCopy) {
    if (!isUp(worker)) {
      return WorkerState.WORKER_STATE_DOWN;
    } else if (!worker.getDraining()) {
      return WorkerState.WORKER_STATE_UP;
    }
    return hasNeededCopy || !departures.isDrained(worker)
        ? WorkerState.WORKER_STATE_DRAINING
        : WorkerState.WORKER_STATE_DRAINED;
  }
}
