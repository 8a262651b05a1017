package io.stagger.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.PendingFile;
import io.stagger.formats.store.StagingArea;
import io.stagger.formats.store.TargetState;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Numbers the outputs at one path on the machines' own disks, so that a stale one is deleted. */
public final class OutputGenerations {
  /** A part is in a table, which is in the output. */
  public static final int PART_DEPTH = 2;

  static final String FILE_NAME = "_GENERATION";

  /** Has the inode number of the published directory, which distinguishes it from a copy. */
  private static final String INODE_FILE_NAME = "_INODE";

  /** Has one line for each host that the export ran on. The first is the writer of the file. */
  private static final String HOSTS_FILE_NAME = "_GENERATION_HOSTS";

  static final Set<String> FILE_NAMES =
      Set.of(FILE_NAME, INODE_FILE_NAME, HOSTS_FILE_NAME, OutputParts.FILE_NAME);

  /**
   * The generation of one machine's output.
   *
   * @param hosts together have every part; empty in an output of an earlier release
   * @param isCopy whether the directory is not the one that the export published
   */
  public record Generation(long number, List<String> hosts, boolean isCopy) {
    /** Returns the host that has published this directory, or "" if it is unknown. */
    public String getOwnHost() {
      return hosts.isEmpty() ? "" : hosts.getFirst();
    }
  }

  /**
   * An export that has replaced {@code generation} on the machines that it ran on.
   *
   * @param pathHash see {@link #computePathHash}
   * @param isReplaceableJob accepts the {@code job.json} of an output that it could replace
   */
  public record Replacement(
      String location, long pathHash, long generation, Predicate<String> isReplaceableJob) {}

  private static final class TargetChangedException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private OutputGenerations() {}

  /** Adds {@code generation} to an output that is not published yet. */
  public static void writeGeneration(FileAccess files, StagedOutput output, long generation)
      throws IOException {
    writeLine(files, output.getStagingLocation(), FILE_NAME, Long.toString(generation));
    Path content = Path.of(output.getStagingLocation(), StagingArea.CONTENT_DIRECTORY);
    writeLine(files, output.getStagingLocation(), INODE_FILE_NAME, readInode(content));
  }

  /** Adds the {@code hosts} of its generation to an output that is not published yet. */
  public static void writeHosts(FileAccess files, String stagingLocation, List<String> hosts)
      throws IOException {
    writeLine(files, stagingLocation, HOSTS_FILE_NAME, String.join("\n", hosts));
  }

  /** Returns the generation of {@code directory}, if it is an output on the workers. */
  public static Optional<Generation> findGeneration(Path directory) throws IOException {
    long number = parseGeneration(readIfPresent(directory.resolve(FILE_NAME)));
    if (number == 0) {
      return Optional.empty();
    }
    String hosts = readIfPresent(directory.resolve(HOSTS_FILE_NAME)).orElse("");
    try {
      boolean isCopy = isCopy(readIfPresent(directory.resolve(INODE_FILE_NAME)), directory);
      return Optional.of(new Generation(number, hosts.lines().toList(), isCopy));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  /** Returns the real path of the output on the workers that is or contains {@code location}. */
  public static Optional<Path> findEnclosingOutput(String location) throws IOException {
    return findEnclosingDirectory(location, FILE_NAME);
  }

  static Optional<Path> findEnclosingDirectory(String location, String fileName)
      throws IOException {
    return Stream.iterate(FileAccess.resolveRealPath(location), Objects::nonNull, Path::getParent)
        .limit(PART_DEPTH + 1)
        .filter(directory -> Files.isRegularFile(directory.resolve(fileName)))
        .findFirst();
  }

  static Optional<String> readIfPresent(Path file) throws IOException {
    try {
      return Files.isRegularFile(file) ? Optional.of(Files.readString(file)) : Optional.empty();
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  static void writeLine(FileAccess files, String stagingLocation, String name, String line)
      throws IOException {
    PendingFile file = files.createFile(stagingLocation, name);
    Files.writeString(file.getTemporaryPath(), line + "\n");
    file.commit();
  }

  /** Returns 0 if {@code target} has no generation. */
  public static long readGeneration(TargetState target) throws IOException {
    return parseGeneration(target.readFile(FILE_NAME));
  }

  private static long parseGeneration(Optional<String> content) {
    return content
        .map(String::strip)
        .filter(text -> text.matches("\\d+"))
        .map(Long::parseLong)
        .orElse(0L);
  }

  /** Identifies the real path of the local {@code location}. */
  public static long computePathHash(String location) throws IOException {
    return hashRealPath(FileAccess.resolveRealPath(location).toString());
  }

  /** Like {@link #computePathHash}, without access to the file system. */
  public static long hashRealPath(String realPath) {
    return UUID.nameUUIDFromBytes(realPath.getBytes(UTF_8)).getLeastSignificantBits();
  }

  /**
   * Returns whether this machine has the generation of {@code replacement}. A copy, or a directory
   * that was linked to the location since then, is not stale.
   */
  public static boolean isStale(FileAccess files, Replacement replacement) throws IOException {
    if (!files.isVisible(replacement.location())) {
      return false;
    }
    String target = new File(replacement.location()).getCanonicalPath();
    if (computePathHash(target) != replacement.pathHash()) {
      return false;
    }
    TargetState observed =
        files.getStagingArea(target, UUID.randomUUID().toString()).observeTarget();
    return readGeneration(observed) == replacement.generation()
        && !isCopy(observed.readFile(INODE_FILE_NAME), Path.of(target));
  }

  /**
   * Returns whether a file of {@code output} was written after its {@code job.json}, which an
   * export writes last. Both times are from one clock.
   */
  public static boolean hasEditedFile(Path output) throws IOException {
    try (Stream<Path> entries = Files.walk(output)) {
      FileTime exportTime = Files.getLastModifiedTime(output.resolve(StagedOutput.JOB_FILE));
      for (Path file : entries.filter(Files::isRegularFile).toList()) {
        if (Files.getLastModifiedTime(file).compareTo(exportTime) > 0) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /**
   * Deletes the output if it {@link #isStale}, and says so. Throws if the export would have refused
   * the directory's job, or if the directory has a file that its own export did not write.
   */
  public static boolean deleteIfStale(FileAccess files, Replacement replacement)
      throws IOException {
    if (!isStale(files, replacement)) {
      return false;
    }
    String location = replacement.location();
    Path target = Path.of(new File(location).getCanonicalPath());
    StagingArea staging = files.getStagingArea(target.toString(), UUID.randomUUID().toString());
    long generation = replacement.generation();
    var exportedFiles = new ExportedFiles(target);
    try {
      staging.deleteTarget(state -> {
        if (readGeneration(state) != generation) {
          throw new TargetChangedException();
        }
        new ReplacementPolicy(replacement.isReplaceableJob(), true).checkTarget(location, state);
        exportedFiles.checkNoAddedFiles(location, state.listFiles());
      });
      return true;
    } catch (TargetChangedException | DirectoryNotEmptyException e) {
      // Another worker of this machine has deleted the output, or has published a new one.
      return false;
    } finally {
      staging.delete();
    }
  }

  /** The outputs of earlier releases have no {@link #INODE_FILE_NAME}, and count as originals. */
  private static boolean isCopy(Optional<String> inode, Path directory) throws IOException {
    return inode.isPresent() && !inode.get().strip().equals(readInode(directory));
  }

  private static String readInode(Path directory) throws IOException {
    return Files.getAttribute(directory, "unix:ino").toString();
  }

  /**
   * Returns the latest status change time of {@code path} and all below it, or 0 if it is missing.
   * A write, a rename or a copy sets that time, and no program can set it back.
   */
  public static long readLastChangeMillis(Path path) throws IOException {
    long millis = readChangeMillis(path);
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
        for (Path entry : entries) {
          millis = Math.max(millis, readLastChangeMillis(entry));
        }
      } catch (NoSuchFileException e) {
        return 0;
      }
    }
    return millis;
  }

  /** Like {@link #readLastChangeMillis}, for {@code path} alone. */
  public static long readChangeMillis(Path path) throws IOException {
    try {
      return ((FileTime) Files.getAttribute(path, "unix:ctime")).toMillis();
    } catch (NoSuchFileException e) {
      return 0;
    }
  }
}
