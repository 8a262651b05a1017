package io.stagger.worker.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputGenerations.Generation;
import io.stagger.formats.output.StagedOutput;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.worker.export.StaleOutputs;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads this host's outputs, and the records that this worker has applied, for a registration after
 * a restore of the metadata. The leader takes the result as complete, so the scan has no timeout,
 * and is repeated after a read error.
 */
final class OutputScan {
  private static final Logger LOG = LoggerFactory.getLogger(OutputScan.class);
  private static final Pattern JOB_ID = Pattern.compile("\"id\"\\s*:\\s*\"([^\"]*)\"");

  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  private final WorkerEnvironment environment;
  private final StaleOutputs staleOutputs;
  private @Nullable List<PublishedOutput> outputs;
  private boolean isRunning;

  OutputScan(WorkerEnvironment environment, StaleOutputs staleOutputs) {
    this.environment = environment;
    this.staleOutputs = staleOutputs;
  }

  /** Does nothing if {@code locations} is empty, or a scan is running or has a result. */
  void startScan(List<String> locations, Runnable onEnd) {
    if (isRunning || outputs != null || locations.isEmpty()) {
      return;
    }
    isRunning = true;
    LOG.info("Reading {} output locations before registering", locations.size());
    environment
        .blockingPool()
        .submit(
            () -> omitLinkTargets(locations).stream().flatMap(this::readReports).toList(),
            result -> {
              isRunning = false;
              outputs = result;
              onEnd.run();
            },
            cause -> {
              LOG.warn("This worker registers once it can read its outputs: {}", cause.toString());
              environment.loop().schedule(RETRY_DELAY, () -> isRunning = false);
            });
  }

  boolean isRunning() {
    return isRunning;
  }

  List<PublishedOutput> listOutputs() {
    return outputs == null ? List.of() : outputs;
  }

  void clearOutputs() {
    outputs = null;
  }

  /** The leader finds a record by its location, whereas each machine may have its own real path. */
  private static List<String> omitLinkTargets(List<String> locations) throws IOException {
    List<String> remaining = new ArrayList<>(locations);
    for (String location : locations) {
      String realPath = FileAccess.resolveRealPath(location).toString();
      if (!realPath.equals(location)) {
        remaining.remove(realPath);
      }
    }
    return remaining;
  }

  private Stream<PublishedOutput> readReports(String location) {
    return Stream.concat(readOutput(location).stream(), findAppliedRecord(location).stream());
  }

  /** It reveals a deletion, and a generation whose directory is on another host or gone. */
  private Optional<PublishedOutput> findAppliedRecord(String location) {
    try {
      long pathHash = OutputGenerations.computePathHash(location);
      long generation = staleOutputs.getAppliedGeneration(pathHash);
      return generation == 0
          ? Optional.empty()
          : Optional.of(
              PublishedOutput.newBuilder()
                  .setLocation(location)
                  .setPathHash(pathHash)
                  .setRealPath(FileAccess.resolveRealPath(location).toString())
                  .setGeneration(Math.abs(generation))
                  .setIsDeleted(generation < 0)
                  .build());
    } catch (IOException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  private Optional<PublishedOutput> readOutput(String location) {
    try {
      if (!environment.files().isVisible(location + "/" + StagedOutput.JOB_FILE)) {
        return Optional.empty();
      }
      Optional<Generation> generation =
          OutputGenerations.findGeneration(FileAccess.resolveRealPath(location));
      String jobJson = new String(StagedOutput.readJobFile(environment.files(), location), UTF_8);
      Matcher jobId = JOB_ID.matcher(jobJson);
      return Optional.of(
          PublishedOutput.newBuilder()
              .setLocation(location)
              .setPathHash(OutputGenerations.computePathHash(location))
              .setRealPath(FileAccess.resolveRealPath(location).toString())
              .setGeneration(generation.map(Generation::number).orElse(0L))
              .setSubmitMillis(
                  ExportTimes.findSubmitTime(jobJson).map(Instant::toEpochMilli).orElse(0L))
              .setSourceJobId(jobId.find() ? jobId.group(1) : "")
              .build());
    } catch (NoSuchFileException e) {
      LOG.debug("the output {} was deleted during the scan", location);
    } catch (IOException e) {
      throw InputFile.createReadError(location, e);
    } catch (StaggerException e) {
      if (InputFile.isReadError(e)) {
        throw e;
      }
      // No job can read it either, as outside the allowed roots.
      LOG.warn("skipping the output {}: {}", location, e.toString());
    }
    return Optional.empty();
  }
}
