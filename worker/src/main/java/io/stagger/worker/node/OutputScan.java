package io.stagger.worker.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputGenerations.Generation;
import io.stagger.formats.output.StagedOutput;
import io.stagger.transport.proto.PublishedOutput;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads this host's outputs once, for a registration after a rollback of the metadata. */
final class OutputScan {
  private static final Logger LOG = LoggerFactory.getLogger(OutputScan.class);
  private static final Pattern JOB_ID = Pattern.compile("\"id\"\\s*:\\s*\"([^\"]*)\"");

  /** An unresponsive mount must not keep the worker from registering. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final WorkerEnvironment environment;
  private final Queue<PublishedOutput> outputs = new ConcurrentLinkedQueue<>();
  private boolean hasStarted;
  private boolean hasEnded;

  OutputScan(WorkerEnvironment environment) {
    this.environment = environment;
  }

  /** Does nothing if {@code locations} is empty or the scan has started. */
  void startScan(List<String> locations, Runnable onEnd) {
    if (hasStarted || locations.isEmpty()) {
      return;
    }
    hasStarted = true;
    Runnable endScan =
        () -> {
          if (!hasEnded) {
            hasEnded = true;
            onEnd.run();
          }
        };
    environment.loop().schedule(TIMEOUT, endScan);
    environment
        .blockingPool()
        .submit(
            () -> {
              locations.forEach(this::readOutput);
              return outputs;
            },
            _ -> endScan.run(),
            cause -> LOG.warn("cannot scan the outputs", cause));
  }

  boolean isRunning() {
    return hasStarted && !hasEnded;
  }

  List<PublishedOutput> listOutputs() {
    return List.copyOf(outputs);
  }

  void clearOutputs() {
    outputs.clear();
  }

  private void readOutput(String location) {
    try {
      if (!environment.files().isVisible(location + "/" + StagedOutput.JOB_FILE)) {
        return;
      }
      Optional<Generation> generation =
          OutputGenerations.findGeneration(FileAccess.resolveRealPath(location));
      String jobJson = new String(StagedOutput.readJobFile(environment.files(), location), UTF_8);
      Matcher jobId = JOB_ID.matcher(jobJson);
      if (generation.filter(Generation::isCopy).isEmpty()) {
        outputs.add(
            PublishedOutput.newBuilder()
                .setLocation(location)
                .setPathHash(OutputGenerations.computePathHash(location))
                .setGeneration(generation.map(Generation::number).orElse(0L))
                .setSubmitMillis(
                    ExportTimes.findSubmitTime(jobJson).map(Instant::toEpochMilli).orElse(0L))
                .setSourceJobId(jobId.find() ? jobId.group(1) : "")
                .build());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot read the output {}: {}", location, e.toString());
    }
  }
}
