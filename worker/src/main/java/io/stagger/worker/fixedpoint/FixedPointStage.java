package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.fixedpoint.GraphSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.dataset.Version1Converter;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ITERATE stage of a fixed-point job. It creates the job on a compute thread, and then starts
 * the {@link StepDriver}.
 */
public final class FixedPointStage extends RuntimeStage {
  private @Nullable StepDriver driver;

  public FixedPointStage(StageContext context) {
    super(context);
  }

  @Override
  public void start() {
    FixedPointAlgorithm algorithm = (FixedPointAlgorithm) context.getAlgorithm();
    JobParameters parameters = context.getParameters();
    GraphSummary graph = summarizeGraph(context.getAssignment());
    // All workers must derive the roles of the first step from the same placement.
    deferPlacementChanges();
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "create job",
        () -> algorithm.createJob(parameters, graph),
        job -> {
          driver =
              new StepDriver(
                  context, topology, messenger, detector, executor, checkpointer, graph, job);
          driver.start();
          resumePlacementChanges();
        });
  }

  @Override
  protected void onWorkersLost(Placement previous, Placement current) {
    requireNonNull(driver).onWorkersLost(previous, current);
  }

  private static GraphSummary summarizeGraph(StageAssignment assignment) {
    Manifest manifest = assignment.getVertexValues();
    List<String> names =
        manifest.getEntriesList().stream().map(ManifestEntry::getRole).distinct().toList();
    Map<String, GraphSummary.ValueStatistics> statistics = new HashMap<>();
    for (String name : names) {
      statistics.put(
          name,
          new GraphSummary.ValueStatistics(
              manifest.getSummary().getMetricsOrDefault(name + ".sum", 0),
              manifest.getSummary().getMetricsOrDefault(name + ".min", 0)));
    }
    return new GraphSummary(
        Version1Converter.toGraphMetadata(
            StoredGraphMetadata.decode(
                assignment.getSource().getMetadata().asReadOnlyByteBuffer())),
        statistics);
  }
}
