package io.stagger.worker.exact;

import io.stagger.api.ErrorCode;
import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.api.exact.ExactRoundAlgorithm;
import io.stagger.api.exact.ExactRoundJob;
import io.stagger.formats.point.CoordinateNames;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.exact.state.WholeModelJob;
import io.stagger.worker.pointimport.PointLayout;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import org.jspecify.annotations.Nullable;

/**
 * The ITERATE stage of an exact-round job. It creates the job, checks that it fits in memory, and
 * starts the {@link JobRunner}.
 */
public final class ExactRoundStage extends RuntimeStage {
  private final PointLayout points;
  private @Nullable JobRunner<?> runner;

  public ExactRoundStage(StageContext context) {
    super(context);
    points = PointLayout.of(context.getAssignment().getSource());
  }

  @Override
  public void start() {
    if (!context.getAssignment().hasGrid()) {
      context.restartStage("an earlier release started this attempt");
      return;
    }
    StageAssignment assignment = context.getAssignment();
    CoordinateNames.checkCentroidOrder(
        assignment.getSpec().getFingerprintsOrDefault(CoordinateNames.CENTROID_FINGERPRINT, ""),
        assignment.getSource().getSummary().getSchemasOrDefault("input", ""));
    ExactRoundAlgorithm algorithm = (ExactRoundAlgorithm) context.getAlgorithm();
    JobParameters parameters = context.getParameters();
    WorkerInfo worker = topology.getWorker(topology.getLocalWorker());
    executor.<ExactRoundJob<?>>submitTask(
        Priority.NORMAL,
        "create job",
        () -> algorithm.createJob(parameters, points.getDataset()),
        job -> {
          long requiredBytes = estimateMemory(job, worker);
          context.reportModelMemory(requiredBytes);
          requireMemory(requiredBytes, worker);
          new PointMemory(context, points, worker.getMemoryBytes(), requiredBytes)
              .trimCache(maxRowCount -> startRunner(job, maxRowCount));
        });
  }

  private void startRunner(ExactRoundJob<?> job, long maxRowCount) {
    StageServices services =
        new StageServices(
            context, topology, messenger, detector, executor, checkpointer, maxRowCount);
    runner = new JobRunner<>(services, WholeModelJob.toShardedJob(job), points);
    runner.start();
  }

  @Override
  protected void applyPlacement(Placement previous, Placement current) {
    if (runner != null) {
      runner.applyPlacement(previous, current);
    }
  }

  /**
   * The leader refuses the job, or runs an accepted one without this worker. It adds the points and
   * other jobs itself, because their share depends on the worker count.
   */
  private static void requireMemory(long requiredBytes, WorkerInfo worker) {
    if (requiredBytes > worker.getMemoryBytes()) {
      throw new StaggerException(
          ErrorCode.REFUSED,
          "the model and its sums need up to %d MiB of memory on every worker, but worker %s has %d MiB for jobs; raise --worker-memory or use a smaller model, such as a lower k"
              .formatted(
                  Math.ceilDiv(requiredBytes, 1 << 20),
                  worker.getNodeId(),
                  worker.getMemoryBytes() >> 20));
    }
  }

  private static long estimateMemory(ExactRoundJob<?> job, WorkerInfo worker) {
    return job.estimateModelMemoryBytes()
        + worker.getThreadCount() * job.estimateThreadMemoryBytes();
  }
}
