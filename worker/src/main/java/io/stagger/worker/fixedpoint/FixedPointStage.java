package io.stagger.worker.fixedpoint;

import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.fixedpoint.GraphSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ITERATE stage of a fixed-point job. It creates the job on a compute thread, and then starts
 * the {@link Driver}.
 */
public final class FixedPointStage extends RuntimeStage {
  /** Deferring these in the core would also defer the answers to probes. */
  private final List<Runnable> earlyChanges = new ArrayList<>();

  private final Path spillDirectory;
  private @Nullable Driver driver;

  /** Copies of blocks that exceed memory go to files in {@code spillDirectory}. */
  public FixedPointStage(StageContext context, Path spillDirectory) {
    super(context);
    this.spillDirectory = spillDirectory;
  }

  @Override
  public void start() {
    StageAssignment assignment = context.getAssignment();
    if (!assignment.hasGrid()) {
      context.restartStage("an earlier release has started this attempt without a grid");
      return;
    }
    FixedPointAlgorithm algorithm = (FixedPointAlgorithm) context.getAlgorithm();
    JobParameters parameters = context.getParameters();
    StoredGraphMetadata graph =
        StoredGraphMetadata.decode(assignment.getSource().getMetadata().asReadOnlyByteBuffer());
    Map<String, GraphSummary.ValueStatistics> statistics = summarizeVertexValues(assignment);
    // All workers must derive the first epoch from the same placement.
    Placement firstPlacement = topology.getPlacement();
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "create job",
        () -> UnitJob.create(algorithm, parameters, graph, statistics),
        job -> {
          Channel<Message> channel = messenger.getChannel(Envelope.Channel.EXCHANGE);
          driver =
              new Driver(
                  context,
                  topology,
                  channel,
                  detector,
                  executor,
                  checkpointer,
                  job,
                  spillDirectory);
          driver.start(
              firstPlacement,
              assignment.getCheckpoint().getEntriesCount() > 0
                  || statistics.containsKey(InputListing.WARM_START));
          earlyChanges.forEach(Runnable::run);
          earlyChanges.clear();
          messenger.setReceiver(Envelope.Channel.EXCHANGE, Message.parser(), driver::onMessage);
          detector.start(driver);
        });
  }

  @Override
  public void close() {
    if (driver != null) {
      driver.close();
    }
  }

  @Override
  protected void applyPlacement(Placement previous, Placement current) {
    if (driver == null) {
      earlyChanges.add(() -> applyPlacement(previous, current));
    } else {
      driver.applyPlacement(previous, current);
    }
  }

  private static Map<String, GraphSummary.ValueStatistics> summarizeVertexValues(
      StageAssignment assignment) {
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
    return statistics;
  }
}
