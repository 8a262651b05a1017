package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.SourceInputStream;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.StagingArea;
import io.stagger.formats.store.TargetState;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** An output directory that is written under a hidden name and then appears whole. */
public final class StagedOutput implements AutoCloseable {
  /** The file that marks a directory as the complete output of a job. */
  public static final String JOB_FILE = StagingArea.MARKER_NAME;

  /**
   * A field of {@link #JOB_FILE}, which distinguishes it from another program's file of that name.
   */
  public static final String JOB_FILE_FIELD = "globalRounds";

  private final String location;
  private final ReplacementPolicy policy;
  private final StagingArea staging;
  private boolean isCreator;

  private StagedOutput(FileAccess files, String location, ReplacementPolicy policy, String token)
      throws IOException {
    this.location = location;
    this.policy = policy;
    staging = files.getStagingArea(location, token);
    policy.checkTarget(location, staging.observeTarget());
  }

  /** Throws if an output could not be published at {@code location}. Changes nothing. */
  public static void checkTarget(String location, boolean overwrite) {
    try {
      ReplacementPolicy.of(overwrite)
          .checkTarget(
              location,
              FileAccess.createUnrestricted().getStagingArea(location, "").observeTarget());
    } catch (IOException e) {
      throw StaggerException.invalidInput("cannot write to %s: %s".formatted(location, e));
    }
  }

  /** Creates a new staging location for this process's user. */
  public static StagedOutput create(String location, boolean overwrite) {
    return create(location, ReplacementPolicy.of(overwrite));
  }

  /** Creates a new staging location for this process's user. */
  public static StagedOutput create(String location, ReplacementPolicy policy) {
    String token = Long.toHexString(ThreadLocalRandom.current().nextLong());
    return create(FileAccess.createUnrestricted(), location, policy, token);
  }

  /** Creates the staging location named by {@code token}, unless another process has done so. */
  public static StagedOutput create(
      FileAccess files, String location, boolean overwrite, String token) {
    return create(files, location, ReplacementPolicy.of(overwrite), token);
  }

  /** Creates the staging location named by {@code token}, unless another process has done so. */
  public static StagedOutput create(
      FileAccess files, String location, ReplacementPolicy policy, String token) {
    try {
      StagedOutput output = new StagedOutput(files, location, policy, token);
      output.isCreator = output.staging.create();
      return output;
    } catch (IOException e) {
      throw ResultWriter.createWriteError(location, e);
    }
  }

  /** Returns whether the staging location did not exist before. */
  public boolean isCreator() {
    return isCreator;
  }

  /** Returns the location that a {@link ResultWriter} takes. */
  public String getStagingLocation() {
    return staging.getLocation();
  }

  /**
   * Gives this local output a directory for each table and array of {@code resultNames}, so that a
   * machine without a part differs from one that has lost its parts.
   */
  public void createResultDirectories(Set<String> resultNames) {
    try {
      for (String name : resultNames) {
        Path directory = Path.of(staging.getLocation(), StagingArea.CONTENT_DIRECTORY, name);
        if (!name.endsWith(".npy")
            && !name.equals(TopRows.FILE_NAME)
            && !Files.isDirectory(directory)) {
          Files.createDirectory(directory);
        }
      }
    } catch (IOException e) {
      throw ResultWriter.createWriteError(location, e);
    }
  }

  /** Adds {@link #JOB_FILE} and moves the written files to the output location. */
  public void publish(byte[] jobJson) {
    publish(jobJson, Set.of(), _ -> {});
  }

  /**
   * Publishes one machine's files of a result that also has the tables {@code otherResultNames}.
   * The target must pass {@code additionalCheck}, too.
   */
  public void publish(
      byte[] jobJson, Set<String> otherResultNames, StagingArea.TargetCheck additionalCheck) {
    try {
      staging.replaceTarget(completeContent(jobJson, otherResultNames, additionalCheck));
    } catch (IOException e) {
      throw ResultWriter.createWriteError(location, e);
    }
  }

  /**
   * Does the writes and checks of {@link #publish} for a local output, and leaves only its rename.
   * The returned action repeats the checks and renames.
   */
  public Runnable preparePublication(
      byte[] jobJson,
      Set<String> otherResultNames,
      StagingArea.TargetCheck additionalCheck,
      PreparedOutput marker) {
    StagingArea.TargetCheck check;
    try {
      check = completeContent(jobJson, otherResultNames, additionalCheck);
      check.checkTarget(staging.observeTarget());
      marker.writeMarker(Path.of(staging.getLocation()));
    } catch (IOException e) {
      throw ResultWriter.createWriteError(location, e);
    }
    return () -> {
      try {
        staging.replaceTarget(check);
      } catch (IOException e) {
        throw ResultWriter.createWriteError(location, e);
      }
    };
  }

  /** Adds {@link #JOB_FILE}, and returns all checks of the target. */
  private StagingArea.TargetCheck completeContent(
      byte[] jobJson, Set<String> otherResultNames, StagingArea.TargetCheck additionalCheck)
      throws IOException {
    Set<String> resultNames = new HashSet<>(otherResultNames);
    if (!policy.deletesAddedFiles()) {
      staging
          .listContentFiles()
          .forEach(file -> ReplacementPolicy.findResultName(file).ifPresent(resultNames::add));
    }
    staging.writeMarker(jobJson);
    return target -> {
      ReplacementPolicy.checkNoAddedFiles(
          location, policy.checkTarget(location, target), resultNames);
      additionalCheck.checkTarget(target);
    };
  }

  /**
   * Returns {@code location}, or the hidden prefix that has the whole output while its replacement
   * on S3 is unfinished. Moves back a local output whose replacement is unfinished.
   */
  public static String recoverOutput(FileAccess files, String location) {
    try {
      return files.getStagingArea(location, "").recoverOutput().orElse(location);
    } catch (FileSystemException e) {
      // The location may be one that only the workers can read. Otherwise its reader fails too.
      return location;
    } catch (IOException | IllegalArgumentException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  /** Like {@link #recoverOutput}, for a caller that needs the output at {@code location} itself. */
  public static void restoreLocalOutput(String location) {
    if (!FileAccess.isS3Location(location)) {
      recoverOutput(FileAccess.createUnrestricted(), location);
    }
  }

  /** Returns {@code location} without the directories that {@link #recoverOutput} adds. */
  public static String removeStagingPath(String location) {
    return StagingArea.S3_CONTENT_PATH.matcher(location).replaceFirst("");
  }

  /** Returns the {@link #JOB_FILE} that an export to {@code location} would replace. */
  public static Optional<String> findReplacedJobFile(String location) throws IOException {
    return FileAccess.createUnrestricted()
        .getStagingArea(location, "")
        .observeTarget()
        .readFile(JOB_FILE);
  }

  /** Returns the centroids of the output at {@code location}: a file, or a directory of slices. */
  public static String resolveCentroids(FileAccess files, String location) {
    String array = location.replaceFirst("/*$", "") + "/centroids";
    return files.isVisible(array + ".npy") ? array + ".npy" : array;
  }

  /** Reads the {@link #JOB_FILE} of the output at {@code location}. */
  public static byte[] readJobFile(FileAccess files, String location) throws IOException {
    String name = location.replaceFirst("/*$", "") + "/" + JOB_FILE;
    if (!FileAccess.isS3Location(name) && files.isVisible(name) && new File(name).isFile()) {
      // An export may replace the file between a listing and a read, so it is opened only once.
      try (InputStream content = Files.newInputStream(Path.of(name))) {
        return content.readNBytes(TargetState.MAX_FILE_BYTES);
      }
    }
    InputFile file =
        files.listFiles(name).stream().findFirst().orElseThrow(() -> new NoSuchFileException(name));
    try (ByteSource source = file.opener().open()) {
      return new SourceInputStream(source).readNBytes(TargetState.MAX_FILE_BYTES);
    }
  }

  /** Deletes the staging location, with whatever was not published. */
  @Override
  public void close() {
    try {
      staging.delete();
    } catch (IOException e) {
      throw ResultWriter.createWriteError(getStagingLocation(), e);
    }
  }

  /** Leaves only the data among {@code files}, and returns whether they are a job's output. */
  public static boolean removeJobFile(List<InputFile> files) {
    Set<String> topNames =
        files.stream()
            .map(InputFile::name)
            .filter(name -> name.endsWith("/" + JOB_FILE))
            .map(name -> name.substring(0, name.length() - JOB_FILE.length()) + TopRows.FILE_NAME)
            .collect(Collectors.toSet());
    return files.removeIf(
        file -> file.name().endsWith("/" + JOB_FILE) || topNames.contains(file.name()));
  }
}
