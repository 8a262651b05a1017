package io.stagger.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.OutputCatalog;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.client.model.OutputRecord;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.NameFilter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Records in memory. The job of a generation has the id {@code job-GENERATION}. */
final class FakeCatalog implements OutputCatalog {
  final List<Path> workerFiles = new ArrayList<>();
  boolean isVerified = true;
  final List<Path> unrecordedOutputs = new ArrayList<>();
  boolean hasAbsentHost;

  /** The message of the INVALID_INPUT error with which every listing fails, unless it is empty. */
  String listingError = "";

  /** Applies to the records that are put from then on. */
  boolean precedesCatalog;

  Runnable beforeDownload = () -> {};
  Runnable afterLookup = () -> {};

  private final Map<Path, OutputRecord> recordsByPath = new HashMap<>();

  void putRecord(Path path, long generation) {
    putRecord(path, generation, OutputRecord.State.CURRENT, true);
  }

  void putRecord(Path path, long generation, OutputRecord.State state, boolean hasCentroids) {
    try {
      JobStatus job = Json.parse(formatJob(generation).getBytes(UTF_8), JobStatus.class);
      recordsByPath.put(
          path,
          new OutputRecord(
              path.toString(),
              generation,
              state,
              job.id(),
              null,
              hasCentroids,
              false,
              job,
              List.of(),
              0,
              precedesCatalog));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes this machine's directory of {@code generation}, whose array says that it is local. */
  static Path writeGeneration(Path directory, long generation) throws IOException {
    Files.writeString(
        writeDownload(directory, generation).resolve("_GENERATION"), generation + "\n");
    return directory;
  }

  static Path writeDownload(Path directory, long jobNumber) throws IOException {
    Files.writeString(Files.createDirectories(directory).resolve("job.json"), formatJob(jobNumber));
    Files.writeString(directory.resolve("centroids.npy"), "own centroids " + jobNumber);
    return directory;
  }

  private static String formatJob(long jobNumber) {
    return """
    {"id": "job-%d", "idempotencyKey": "key", "state": "COMPLETE", "algorithm": "kmeans"}
    """
        .formatted(jobNumber);
  }

  @Override
  public Optional<OutputRecord> findEnclosingRecord(String location, boolean affectsResult) {
    if (affectsResult && !isVerified) {
      throw new StaggerException(ErrorCode.REFUSED, "host-2 has not reported");
    }
    try {
      Path realPath = FileAccess.resolveRealPath(location);
      Optional<OutputRecord> found =
          recordsByPath.values().stream()
              .filter(
                  record -> realPath.startsWith(record.path()) || location.equals(record.path()))
              .max(Comparator.comparingLong(OutputRecord::generation));
      afterLookup.run();
      return found;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] downloadArray(OutputRecord record, String arrayName) {
    beforeDownload.run();
    if (recordsByPath.get(Path.of(record.path())).generation() != record.generation()) {
      throw new StaggerException(ErrorCode.CONFLICT, "the generation is not current");
    }
    return "pinned %s %d".formatted(arrayName, record.generation()).getBytes(UTF_8);
  }

  @Override
  public boolean mayHaveFiles(String location) {
    if (!listingError.isEmpty()) {
      throw StaggerException.invalidInput(listingError);
    }
    var filter = new NameFilter(location, _ -> {});
    return workerFiles.stream().anyMatch(filter::acceptsFile);
  }

  @Override
  public boolean hasFiles(String location) {
    if (hasAbsentHost && !mayHaveFiles(location)) {
      throw new StaggerException(ErrorCode.REFUSED, "no worker answers in host-2");
    }
    return mayHaveFiles(location);
  }

  @Override
  public boolean isUnrecordedOutput(String location) {
    return unrecordedOutputs.contains(Path.of(location));
  }
}
