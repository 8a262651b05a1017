package io.stagger.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.SourceInputStream;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.PendingFile;
import io.stagger.formats.store.StagingArea;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/** An output directory that is written under a hidden name and then appears whole. */
public final class StagedOutput implements AutoCloseable {
  /** The file that marks a directory as the complete output of a job. */
  public static final String JOB_FILE = StagingArea.MARKER_NAME;

  /**
   * A field of {@link #JOB_FILE}, which distinguishes it from another program's file of that name.
   */
  public static final String JOB_FILE_FIELD = "globalRounds";

  private static final int MAX_JOB_FILE_BYTES = 1 << 20;

  /** Two exports of one result can divide it into different parts. */
  private static final Pattern PART_NAME = Pattern.compile("[^/]+/part-\\d+\\.(tsv|parquet|npy)");

  private final FileAccess files;
  private final String location;
  private final boolean overwrite;
  private final StagingArea staging;
  private boolean isCreator;

  private StagedOutput(FileAccess files, String location, boolean overwrite, String token)
      throws IOException {
    this.files = files;
    this.location = location;
    this.overwrite = overwrite;
    staging = files.getStagingArea(location, token);
  }

  /** Throws if an output could not be published at {@code location}. Changes nothing. */
  public static void checkTarget(String location, boolean overwrite) {
    try {
      new StagedOutput(FileAccess.createUnrestricted(), location, overwrite, "").checkReplaceable();
    } catch (IOException e) {
      throw StaggerException.invalidInput("cannot write to %s: %s".formatted(location, e));
    }
  }

  /** Creates a new staging location for this process's user. */
  public static StagedOutput create(String location, boolean overwrite) {
    String token = Long.toHexString(ThreadLocalRandom.current().nextLong());
    return create(FileAccess.createUnrestricted(), location, overwrite, token);
  }

  /** Creates the staging location named by {@code token}, unless another process has done so. */
  public static StagedOutput create(
      FileAccess files, String location, boolean overwrite, String token) {
    try {
      StagedOutput output = new StagedOutput(files, location, overwrite, token);
      output.checkReplaceable();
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

  /** Throws if publishing would delete a file that a user has added to the earlier output. */
  public void checkNoAddedFiles() {
    try {
      for (String name : staging.listUnstagedFiles()) {
        if (!name.equals(JOB_FILE)
            && !name.equals(OutputGenerations.FILE_NAME)
            && !PART_NAME.matcher(name).matches()) {
          throw StaggerException.invalidInput(
              "the output %s has the file %s, which is not part of the result; move it, or pass --overwrite"
                  .formatted(location, name));
        }
      }
    } catch (IOException e) {
      throw ResultWriter.createWriteError(location, e);
    }
  }

  /** Adds {@link #JOB_FILE} and moves the written files to the output location. */
  public void publish(byte[] jobJson) {
    try {
      PendingFile file = files.createFile(getStagingLocation(), JOB_FILE);
      Files.write(file.getTemporaryPath(), jobJson);
      file.commit();
      checkReplaceable();
      staging.replaceTarget();
    } catch (IOException e) {
      throw ResultWriter.createWriteError(location, e);
    }
  }

  private void checkReplaceable() throws IOException {
    List<String> names = staging.listTargetNames();
    if (!names.isEmpty() && !(names.contains(JOB_FILE) && hasOwnJobFile())) {
      throw StaggerException.invalidInput(
          ("the output %s already exists and is not empty; it has no %s of a Stagger job,"
                  + " so --overwrite does not delete it")
              .formatted(location, JOB_FILE));
    }
    if (!names.isEmpty() && !overwrite) {
      throw StaggerException.invalidInput(
          "the output %s already exists; pass --overwrite to replace it".formatted(location));
    }
  }

  private boolean hasOwnJobFile() throws IOException {
    return new String(readJobFile(files, location), UTF_8).contains('"' + JOB_FILE_FIELD + '"');
  }

  /** Reads the {@link #JOB_FILE} of the output at {@code location}. */
  public static byte[] readJobFile(FileAccess files, String location) throws IOException {
    String name = location.replaceFirst("/*$", "") + "/" + JOB_FILE;
    InputFile file =
        files.listFiles(name).stream().findFirst().orElseThrow(() -> new NoSuchFileException(name));
    try (ByteSource source = file.opener().open()) {
      return new SourceInputStream(source).readNBytes(MAX_JOB_FILE_BYTES);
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
    return files.removeIf(file -> file.name().endsWith("/" + JOB_FILE));
  }
}
