package io.stagger.coordinator.core;

import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.DatasetView;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.ResultLease;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSpec;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What clients can ask of the leader. Thread-safe and linearizable. A future fails with a {@code
 * StaggerException}, whose code is {@code UNAVAILABLE} on a node that does not lead.
 */
public interface ClusterService {
  /** Submits a job, or returns the job that already has the idempotency key of {@code spec}. */
  CompletableFuture<JobView> submitJob(JobSpec spec);

  CompletableFuture<JobView> getJob(String jobId);

  /** Returns when the job has ended, becomes accepted, or {@code timeout} has passed. */
  CompletableFuture<JobView> awaitJob(String jobId, Duration timeout);

  /** Lists jobs in submission order, without exports. */
  CompletableFuture<List<JobView>> listJobs();

  CompletableFuture<JobView> cancelJob(String jobId);

  /** Deletes a job that has ended, with its result. */
  CompletableFuture<Void> deleteJob(String jobId);

  /** Marks the result of a complete job as exported, so that it may expire. */
  CompletableFuture<Void> confirmExport(String jobId);

  CompletableFuture<List<Match>> listOutputs(OutputQuery query);

  /**
   * Reads the pinned result block {@code index} of the output at {@code path}, if that has {@code
   * generation}. The result is empty after the last block.
   */
  CompletableFuture<Optional<MemorySegment>> readOutputBlock(
      String path, long generation, int index);

  /**
   * Marks {@code generation} of the output at {@code path} as deleted, and removes its directories
   * on the hosts that answer. Returns the hosts that may still have one. Idempotent.
   */
  CompletableFuture<List<String>> deleteOutput(String path, long generation);

  CompletableFuture<JobTimeline> getTimeline(String jobId);

  CompletableFuture<List<DatasetView>> listDatasets();

  /** Deletes the dataset only if it has {@code createMillis}, unless that is 0. */
  CompletableFuture<Void> deleteDataset(String name, long createMillis);

  CompletableFuture<ClusterView> getCluster();

  /** Excludes a worker from new stages and copies its blocks to other workers. */
  CompletableFuture<Void> drainWorker(String nodeId);

  /** Declares a worker that is down or drained gone for good, with its disk. */
  CompletableFuture<Void> removeWorker(String nodeId);

  /** Opens a lease that keeps uploaded blocks until a submitted job names them. */
  CompletableFuture<Long> openUpload();

  /** Stores {@code content} durably under the upload {@code leaseId}. */
  CompletableFuture<BlockRef> uploadBlock(long leaseId, MemorySegment content);

  /** Pins a complete job's result or, with {@code latestRound}, its last committed round. */
  CompletableFuture<ResultLease> openResult(String jobId, boolean latestRound);

  /** Reads the block of the entry at {@code entryIndex} in the manifest of a result lease. */
  CompletableFuture<MemorySegment> readResultBlock(long leaseId, int entryIndex);

  /**
   * Closes an upload or result lease. Idempotent.
   *
   * @param exported whether a result whose blocks were all read counts as exported
   */
  CompletableFuture<Void> closeLease(long leaseId, boolean exported);
}
