package io.stagger.worker.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputGenerations.Generation;
import io.stagger.formats.output.StagedOutput;
import io.stagger.transport.proto.OutputReport;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.WorkerMessage;
import io.stagger.worker.export.StaleOutputs;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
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

  /** A page is one log entry. Each location gives two reports, with two paths of up to 4 KiB. */
  private static final int PAGE_LOCATION_COUNT = 500;

  private final WorkerEnvironment environment;
  private final StaleOutputs staleOutputs;
  private final LeaderConnection leader;
  private @Nullable List<PublishedOutput> outputs;
  private boolean isRunning;

  /** The term in which the last scan has started, if it has several pages, and otherwise 0. */
  private long pagedTerm;

  OutputScan(WorkerEnvironment environment, StaleOutputs staleOutputs, LeaderConnection leader) {
    this.environment = environment;
    this.staleOutputs = staleOutputs;
    this.leader = leader;
  }

  /**
   * Reports all pages but the last, which {@link #listOutputs} then has. Does nothing if a scan is
   * running, or has a result that holds in {@code term}.
   */
  void startScan(OutputLocations locations, long term, Runnable onEnd) {
    // The leader of another term may have restored metadata, which lacks the reported pages.
    if (isRunning || (outputs != null && (pagedTerm == 0 || pagedTerm == term))) {
      return;
    }
    List<String> paths = locations.listLocations();
    if (paths.isEmpty()) {
      return;
    }
    isRunning = true;
    outputs = null;
    pagedTerm = paths.size() > PAGE_LOCATION_COUNT ? term : 0;
    LOG.info("Reading {} output locations before registering", paths.size());
    submitRead(() -> omitLinkTargets(paths), remaining -> scanPage(remaining, 0, onEnd));
  }

  private void scanPage(List<String> locations, int start, Runnable onEnd) {
    int end = Math.min(start + PAGE_LOCATION_COUNT, locations.size());
    submitRead(
        () -> locations.subList(start, end).stream().flatMap(this::readReports).toList(),
        page -> {
          if (end == locations.size()) {
            isRunning = false;
            outputs = page;
            onEnd.run();
            return;
          }
          OutputReport.Builder report = OutputReport.newBuilder().addAllOutputs(page);
          leader.sendRequest(
              id -> WorkerMessage.newBuilder().setOutputReport(report.setRequestId(id)).build(),
              _ -> scanPage(locations, end, onEnd));
        });
  }

  private <T> void submitRead(Callable<T> read, Consumer<T> onResult) {
    environment
        .blockingPool()
        .submit(
            read,
            onResult,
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
    Set<String> remaining = new LinkedHashSet<>(locations);
    for (String location : locations) {
      String realPath = FileAccess.resolveRealPath(location).toString();
      if (!realPath.equals(location)) {
        remaining.remove(realPath);
      }
    }
    return List.copyOf(remaining);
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
