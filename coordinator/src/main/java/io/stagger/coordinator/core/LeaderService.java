package io.stagger.coordinator.core;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.membership.FailureDomainProbe;
import io.stagger.coordinator.core.scheduling.DeadlineTracker;
import io.stagger.coordinator.core.term.ReplicatedLog;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.CatalogRules;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.JobSubmission;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.metadata.OutputCatalog;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.DatasetView;
import io.stagger.coordinator.proto.DeleteOutput;
import io.stagger.coordinator.proto.EntryReply;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.OpenLease;
import io.stagger.coordinator.proto.ResultLease;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.runtime.EventLoop;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs each client request on the event loop, after confirming that this node still leads. */
final class LeaderService implements ClusterService {
  private final EventLoop loop;
  private final ReplicatedLog log;
  private final Supplier<Leader> currentLeader;

  LeaderService(EventLoop loop, ReplicatedLog log, Supplier<Leader> currentLeader) {
    this.loop = loop;
    this.log = log;
    this.currentLeader = currentLeader;
  }

  /** One request. An exception in any of its steps fails its future. */
  private final class Call<T> {
    private final CompletableFuture<T> future = new CompletableFuture<>();

    void runAsLeader(Consumer<Leader> step) {
      log.awaitCurrentState(
          () -> runStep(() -> step.accept(currentLeader.get())), future::completeExceptionally);
    }

    /** A refusal is confirmed like a read, because workers do not answer a deposed leader. */
    void runIfDomainsAnswer(Leader leader, int minDomainCount, Consumer<Leader> step) {
      leader
          .getDomainProbe()
          .probeFailureDomains(
              minDomainCount,
              () -> runStep(() -> step.accept(currentLeader.get())),
              refusal -> runAsLeader(_ -> future.completeExceptionally(refusal)));
    }

    void proposeEntry(Leader leader, LogEntry.Builder entry, Function<EntryReply, T> toResult) {
      leader
          .getTerm()
          .proposeEntry(
              entry,
              reply -> runStep(() -> future.complete(toResult.apply(reply))),
              future::completeExceptionally);
    }

    /** Stored metadata is upgraded by the first new entry, which a read would not cause. */
    void runAfterUpgrade(Leader leader, Runnable step) {
      Term term = leader.getTerm();
      if (term.getState().getMetadataVersion() == ClusterState.METADATA_VERSION) {
        step.run();
      } else {
        term.proposeEntry(
            LogEntry.newBuilder().setUpgradeMetadata(true),
            _ -> runStep(step),
            future::completeExceptionally);
      }
    }

    private void runStep(Runnable step) {
      try {
        step.run();
      } catch (RuntimeException e) {
        future.completeExceptionally(e);
      }
    }
  }

  private <T> CompletableFuture<T> startCall(BiConsumer<Leader, Call<T>> firstStep) {
    Call<T> call = new Call<>();
    loop.execute(() -> call.runAsLeader(leader -> firstStep.accept(leader, call)));
    return call.future;
  }

  private <T> CompletableFuture<T> runQuery(Function<Leader, T> query) {
    return startCall((leader, call) -> call.future.complete(query.apply(leader)));
  }

  private CompletableFuture<Void> runCommand(Function<Leader, LogEntry.Builder> createEntry) {
    return this.<EntryReply>startCall(
            (leader, call) -> call.proposeEntry(leader, createEntry.apply(leader), reply -> reply))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<JobView> submitJob(JobSpec spec) {
    return startCall((leader, call) -> {
      LogEntry.Builder entry =
          LogEntry.newBuilder()
              .setSubmitJob(spec)
              .setChecksModel(true)
              .setLimitsSpecBytes(true)
              .setChecksDataset(true)
              .setNormalizesWarmStart(true)
              .setReservesGenerations(true);
      Consumer<Leader> submit =
          current -> {
            if (spec.getDeadlineMillis() > 0) {
              entry.putAllMillisByHost(DeadlineTracker.sampleHostClocks(current.getSessions()));
            }
            call.proposeEntry(
                current, entry, reply -> current.getViews().describeJob(reply.getJobId()));
          };
      ClusterState state = leader.getTerm().getState();
      if (JobSubmission.listUploadedBlocks(spec).stream()
          .anyMatch(state.getBlocks()::differsFromManifest)) {
        throw StaggerException.invalidInput(
            "a block handle has another length or checksum than its upload returned");
      }
      // A repeat is a read. Its entry could create an unchecked job after a concurrent deletion.
      String repeatedJobId = new JobSubmission(state).findRepeatedJob(entry);
      if (repeatedJobId != null) {
        call.future.complete(leader.getViews().describeJob(repeatedJobId));
      } else {
        new CatalogRules(state).checkSharedExport(spec.getExport());
        Consumer<Leader> checkFit =
            current -> entry.setResultMayExceedDisk(current.getAdmission().checkDatasetFits(spec));
        call.runIfDomainsAnswer(
            leader, FailureDomainProbe.getMinDomainCount(spec), checkFit.andThen(submit));
      }
    });
  }

  @Override
  public CompletableFuture<JobView> getJob(String jobId) {
    return runQuery(leader -> leader.getViews().describeJob(jobId));
  }

  @Override
  public CompletableFuture<JobView> awaitJob(String jobId, Duration timeout) {
    return startCall((leader, call) -> {
      JobTable jobs = leader.getTerm().getState().getJobs();
      boolean wasAccepted = jobs.getJob(jobId).getAccepted();
      leader
          .getWaiters()
          .waitUntil(
              () -> {
                JobRecord job = jobs.findJob(jobId);
                return job == null || !JobTable.isActive(job) || job.getAccepted() != wasAccepted;
              },
              timeout,
              () -> call.runStep(() -> call.future.complete(leader.getViews().describeJob(jobId))));
    });
  }

  @Override
  public CompletableFuture<List<JobView>> listJobs() {
    return runQuery(leader -> leader.getViews().listJobs());
  }

  @Override
  public CompletableFuture<JobView> cancelJob(String jobId) {
    return startCall((leader, call) -> {
      JobRecord job = leader.getTerm().getState().getJobs().getJob(jobId);
      // A machine that is down cannot revert, whereas the export can complete without it.
      if (leader.getTerm().getState().getOutputs().isPublishing(jobId)
          && leader.getMonitor().findWaitReason(jobId) == null) {
        throw new StaggerException(
            ErrorCode.CONFLICT,
            "export '%s' has started to publish, and can be cancelled only while it has a waitReason"
                .formatted(jobId));
      }
      call.proposeEntry(
          leader,
          LogEntry.newBuilder()
              .setEndJob(leader.getMonitor().createEndCommand(job, JobState.JOB_STATE_CANCELLED)),
          _ -> leader.getViews().describeJob(jobId));
    });
  }

  @Override
  public CompletableFuture<Void> deleteJob(String jobId) {
    return runCommand(_ -> LogEntry.newBuilder().setDeleteJob(jobId));
  }

  @Override
  public CompletableFuture<Void> confirmExport(String jobId) {
    return runCommand(_ -> LogEntry.newBuilder().setConfirmExport(jobId));
  }

  @Override
  public CompletableFuture<List<Match>> listOutputs(OutputQuery query) {
    return startCall((leader, call) ->
        call.runAfterUpgrade(
            leader,
            () -> {
              List<Match> matches = query.selectOutputs(leader.getTerm().getState());
              if (query instanceof OutputQuery.ByPath byPath
                  && !byPath.allowsUnverified()
                  && !matches.isEmpty()) {
                leader
                    .getLinkChecker()
                    .checkLookup(
                        matches.getFirst(), call.future, () -> call.future.complete(matches));
              } else {
                call.future.complete(matches);
              }
            }));
  }

  @Override
  public CompletableFuture<Optional<MemorySegment>> readOutputBlock(
      String path, long generation, int index) {
    return startCall((leader, call) -> {
      PublishedOutput output =
          new CatalogRules(leader.getTerm().getState()).getOutput(path, generation);
      if (!output.hasCentroids()) {
        throw new StaggerException(
            ErrorCode.NOT_FOUND, "the record of %s has no centroids".formatted(path));
      }
      if (index >= output.getCentroids().getEntriesCount()) {
        call.future.complete(Optional.empty());
        return;
      }
      leader
          .getLeases()
          .readEntry(
              output.getCentroids(),
              index,
              content -> call.future.complete(Optional.of(content)),
              call.future::completeExceptionally);
    });
  }

  @Override
  public CompletableFuture<List<String>> deleteOutput(String path, long generation) {
    LogEntry.Builder entry =
        LogEntry.newBuilder()
            .setDeleteOutput(DeleteOutput.newBuilder().setPath(path).setGeneration(generation));
    return startCall((leader, call) -> {
      var match =
          new Match(
              OutputCatalog.normalizePath(path),
              new CatalogRules(leader.getTerm().getState()).getOutput(path, generation));
      Runnable proposeDeletion =
          () ->
              leader
                  .getTerm()
                  .proposeEntry(
                      entry,
                      _ ->
                          leader.getOutputDeleter().deleteDirectories(match, call.future::complete),
                      call.future::completeExceptionally);
      leader
          .getLinkChecker()
          .checkDeletion(match, call.future, () -> call.runAsLeader(_ -> proposeDeletion.run()));
    });
  }

  @Override
  public CompletableFuture<JobTimeline> getTimeline(String jobId) {
    return runQuery(leader -> {
      JobRecord job = leader.getTerm().getState().getJobs().getJob(jobId);
      return leader.getMonitor().getTimeline(job);
    });
  }

  @Override
  public CompletableFuture<List<DatasetView>> listDatasets() {
    return runQuery(leader -> leader.getViews().listDatasets());
  }

  @Override
  public CompletableFuture<Void> deleteDataset(String name, long createMillis) {
    return runCommand(
        _ -> LogEntry.newBuilder().setDeleteDataset(name).setDatasetCreateMillis(createMillis));
  }

  @Override
  public CompletableFuture<ClusterView> getCluster() {
    return runQuery(leader -> leader.getViews().describeCluster());
  }

  @Override
  public CompletableFuture<Void> drainWorker(String nodeId) {
    return runWorkerCommand(nodeId, leader -> createDrainEntry(leader, nodeId));
  }

  /** A repeated command may name a worker that has been removed since, which is then a success. */
  private CompletableFuture<Void> runWorkerCommand(
      String nodeId, Function<Leader, LogEntry.Builder> createEntry) {
    return this.<EntryReply>startCall(
            (leader, call) -> {
              ClusterState state = leader.getTerm().getState();
              if (state.getWorkers().isNodeRemoved(nodeId)
                  || state.getRestore().isHostRemoved(nodeId)) {
                call.future.complete(EntryReply.getDefaultInstance());
              } else {
                call.proposeEntry(leader, createEntry.apply(leader), reply -> reply);
              }
            })
        .thenAccept(_ -> {});
  }

  private static LogEntry.Builder createDrainEntry(Leader leader, String nodeId) {
    if (leader.getViews().retainsBlocks(nodeId)) {
      throw new StaggerException(
          ErrorCode.CONFLICT,
          "worker '%s' retains blocks that another metadata backup may name, and a drain does not copy them; finish the restore first: stop it, delete blocks/retained-before-* in its data directory, and start it"
              .formatted(nodeId));
    }
    checkPartsRemain(leader, nodeId);
    return LogEntry.newBuilder().setDrainWorker(nodeId);
  }

  @Override
  public CompletableFuture<Void> removeWorker(String nodeId) {
    return runWorkerCommand(nodeId, leader -> createRemovalEntry(leader, nodeId));
  }

  private static LogEntry.Builder createRemovalEntry(Leader leader, String nodeId) {
    WorkerRecord record = leader.getTerm().getState().getWorkers().findWorker(nodeId);
    if (record != null
        && record.getUp()
        && !leader.getSessions().hasAnswered(record.getInfo(), 0)) {
      throw new StaggerException(
          ErrorCode.UNAVAILABLE,
          "worker '" + nodeId + "' has neither answered the new leader nor been declared down yet");
    }
    // The transition checks only the blocks, and must not change for the entries of old logs.
    if (leader.getViews().describeCluster().getWorkersList().stream()
        .anyMatch(worker ->
            worker.getInfo().getNodeId().equals(nodeId)
                && worker.getState() == WorkerState.WORKER_STATE_DRAINING)) {
      throw new StaggerException(
          ErrorCode.CONFLICT,
          "worker '" + nodeId + "' is not drained yet; wait for the state DRAINED");
    }
    checkPartsRemain(leader, nodeId);
    return LogEntry.newBuilder().setRemoveWorker(nodeId);
  }

  /** A drain moves no output, so the last drained worker of a machine may not be safe to stop. */
  private static void checkPartsRemain(Leader leader, String nodeId) {
    ClusterState state = leader.getTerm().getState();
    WorkerRecord worker = state.getWorkers().findWorker(nodeId);
    if (worker == null || !worker.getUp() || !worker.getDraining()) {
      return;
    }
    String host = worker.getInfo().getHost();
    if (state.getWorkers().listWorkers().stream()
        .noneMatch(other -> other.getInfo().getHost().equals(host) && !other.getDraining())) {
      new CatalogRules(state).checkHasNoParts(host);
    }
  }

  @Override
  public CompletableFuture<Long> openUpload() {
    LogEntry.Builder entry = LogEntry.newBuilder().setOpenLease(OpenLease.getDefaultInstance());
    return startCall((leader, call) ->
        call.runIfDomainsAnswer(
            leader,
            BlockClient.DURABLE_COPY_COUNT,
            current -> call.proposeEntry(current, entry, EntryReply::getLeaseId)));
  }

  @Override
  public CompletableFuture<BlockRef> uploadBlock(long leaseId, MemorySegment content) {
    return startCall((leader, call) ->
        leader
            .getLeases()
            .uploadBlock(
                leaseId, content, call.future::complete, call.future::completeExceptionally));
  }

  @Override
  public CompletableFuture<ResultLease> openResult(String jobId, boolean latestRound) {
    OpenLease.Builder open = OpenLease.newBuilder().setJobId(jobId).setLatestRound(latestRound);
    return startCall((leader, call) ->
        call.proposeEntry(
            leader,
            LogEntry.newBuilder().setOpenLease(open),
            reply ->
                ResultLease.newBuilder()
                    .setLeaseId(reply.getLeaseId())
                    .setManifest(
                        leader.getTerm().getState().getLease(reply.getLeaseId()).getManifest())
                    .setJob(leader.getViews().describeJob(jobId))
                    .build()));
  }

  @Override
  public CompletableFuture<MemorySegment> readResultBlock(long leaseId, int entryIndex) {
    return startCall((leader, call) ->
        leader
            .getLeases()
            .readBlock(
                leaseId, entryIndex, call.future::complete, call.future::completeExceptionally));
  }

  @Override
  public CompletableFuture<Void> closeLease(long leaseId, boolean exported) {
    return runCommand(leader -> leader.getLeases().createCloseEntry(leaseId, exported));
  }
}
