package io.stagger.coordinator.http;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.result.ResultCodec;
import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.core.OutputQuery;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.DatasetView;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.ResultLease;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A cluster whose jobs end at once, and whose workers cannot write any output directory. */
final class FakeClusterService implements ClusterService {
  volatile List<DatasetView> datasets = List.of();
  final List<JobSpec> submissions = new CopyOnWriteArrayList<>();
  volatile int refusedSubmissionCount;
  volatile int vanishingJobCount;
  final List<JobView> jobs = new CopyOnWriteArrayList<>();
  final List<MemorySegment> blocks = new CopyOnWriteArrayList<>();
  final List<Match> outputs = new CopyOnWriteArrayList<>();
  final List<OutputQuery> outputQueries = new CopyOnWriteArrayList<>();
  final List<String> commands = new CopyOnWriteArrayList<>();
  volatile ClusterView cluster = ClusterView.getDefaultInstance();
  volatile JobTimeline timeline = JobTimeline.getDefaultInstance();
  volatile Predicate<JobSpec> inputVisibility = _ -> true;
  volatile String invisibilityReason = "no worker sees ";
  volatile FailureKind importFailureKind = FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE;
  volatile ErrorCode blockReadFailure;

  /** If set, an export recomputes its source, which gets this summary, and completes. */
  volatile JobSummary recomputedSummary;

  private final Queue<ErrorCode> plannedFailures = new ArrayDeque<>();

  /** Makes the next calls fail with {@code codes}, in order. */
  synchronized void planFailures(List<ErrorCode> codes) {
    plannedFailures.addAll(codes);
  }

  private synchronized <T> CompletableFuture<T> runCall(Supplier<T> call) {
    ErrorCode failure = plannedFailures.poll();
    return failure == null
        ? CompletableFuture.supplyAsync(call, Runnable::run)
        : CompletableFuture.failedFuture(new StaggerException(failure, "planned " + failure));
  }

  private CompletableFuture<Void> recordCommand(String command) {
    return runCall(() -> commands.add(command)).thenAccept(_ -> {});
  }

  private JobView findJob(String jobId) {
    return jobs.stream()
        .filter(job -> job.getId().equals(jobId))
        .findAny()
        .orElseThrow(() -> new StaggerException(ErrorCode.NOT_FOUND, "no job " + jobId));
  }

  private JobView createJob(JobSpec spec) {
    JobView.Builder job = JobView.newBuilder().setId("job-" + jobs.size()).setSpec(spec);
    if (submissions.size() <= vanishingJobCount) {
      return job.setId("vanished").setState(JobState.JOB_STATE_RUNNING).build();
    }
    if (spec.hasExport() && recomputedSummary != null) {
      jobs.replaceAll(source -> source.toBuilder().setSummary(recomputedSummary).build());
      job.setState(JobState.JOB_STATE_COMPLETE).setAccepted(true).setSummary(recomputedSummary);
    } else if (spec.hasExport() || !inputVisibility.test(spec)) {
      job.setState(JobState.JOB_STATE_FAILED)
          .setFailure(
              Failure.newBuilder()
                  .setKind(importFailureKind)
                  .setMessage(invisibilityReason + spec.getVertexList().getLocation()));
    } else {
      job.setState(JobState.JOB_STATE_COMPLETE).setAccepted(true);
    }
    jobs.add(job.build());
    return job.build();
  }

  @Override
  public CompletableFuture<JobView> submitJob(JobSpec spec) {
    submissions.add(spec);
    if (submissions.size() <= refusedSubmissionCount) {
      planFailures(List.of(ErrorCode.REFUSED));
    }
    return runCall(() -> createJob(spec));
  }

  @Override
  public CompletableFuture<JobView> getJob(String jobId) {
    return runCall(() -> findJob(jobId));
  }

  @Override
  public CompletableFuture<JobView> awaitJob(String jobId, Duration timeout) {
    return getJob(jobId);
  }

  @Override
  public CompletableFuture<List<JobView>> listJobs() {
    return runCall(() -> jobs);
  }

  @Override
  public CompletableFuture<JobView> cancelJob(String jobId) {
    return recordCommand("cancel " + jobId).thenApply(_ -> findJob(jobId));
  }

  @Override
  public CompletableFuture<Void> deleteJob(String jobId) {
    return recordCommand("delete " + jobId);
  }

  @Override
  public CompletableFuture<Void> confirmExport(String jobId) {
    return recordCommand("confirm export " + jobId);
  }

  @Override
  public CompletableFuture<List<Match>> listOutputs(OutputQuery query) {
    outputQueries.add(query);
    return runCall(() -> outputs);
  }

  @Override
  public CompletableFuture<Optional<MemorySegment>> readOutputBlock(
      String path, long generation, int index) {
    return runCall(() -> blocks.stream().skip(index).findFirst());
  }

  @Override
  public CompletableFuture<List<String>> deleteOutput(String path, long generation) {
    return recordCommand("delete output %s %d".formatted(path, generation))
        .thenApply(_ -> List.of());
  }

  @Override
  public CompletableFuture<JobTimeline> getTimeline(String jobId) {
    return runCall(() -> timeline);
  }

  @Override
  public CompletableFuture<List<DatasetView>> listDatasets() {
    return runCall(() -> datasets);
  }

  @Override
  public CompletableFuture<Void> deleteDataset(String name, long createMillis) {
    return recordCommand("delete dataset " + name);
  }

  @Override
  public CompletableFuture<ClusterView> getCluster() {
    return runCall(() -> cluster);
  }

  @Override
  public CompletableFuture<Void> drainWorker(String nodeId) {
    return recordCommand("drain " + nodeId);
  }

  @Override
  public CompletableFuture<Void> removeWorker(String nodeId) {
    return recordCommand("remove " + nodeId);
  }

  @Override
  public CompletableFuture<Long> openUpload() {
    return runCall(() -> 1L);
  }

  @Override
  public CompletableFuture<BlockRef> uploadBlock(long leaseId, MemorySegment content) {
    return runCall(() -> {
      blocks.add(content);
      return BlockRef.newBuilder().setId(BlockId.newBuilder().setIndex(blocks.size() - 1)).build();
    });
  }

  @Override
  public CompletableFuture<ResultLease> openResult(String jobId, boolean latestRound) {
    return runCall(() -> {
      Manifest.Builder manifest =
          Manifest.newBuilder().setResultScale(0.5).setSummary(findJob(jobId).getCommittedRound());
      blocks.forEach(_ -> manifest.addEntriesBuilder().setRole(ResultCodec.ROLE));
      return ResultLease.newBuilder()
          .setLeaseId(2)
          .setManifest(manifest)
          .setJob(findJob(jobId))
          .build();
    });
  }

  @Override
  public CompletableFuture<MemorySegment> readResultBlock(long leaseId, int entryIndex) {
    return blockReadFailure != null && entryIndex == blocks.size() - 1
        ? CompletableFuture.failedFuture(new StaggerException(blockReadFailure, "the last block"))
        : runCall(() -> blocks.get(entryIndex));
  }

  @Override
  public CompletableFuture<Void> closeLease(long leaseId, boolean exported) {
    return recordCommand("close " + leaseId + (exported ? "" : " without export"));
  }
}
