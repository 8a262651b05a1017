package io.stagger.formats.output;

import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.PendingFile;
import io.stagger.formats.store.StagingArea;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/** Numbers the outputs at one path on the machines' own disks, so that a stale one is deleted. */
public final class OutputGenerations {
  static final String FILE_NAME = "_GENERATION";

  private OutputGenerations() {}

  /** Adds {@code generation} to an output that is not published yet. */
  public static void writeGeneration(FileAccess files, StagedOutput output, long generation)
      throws IOException {
    PendingFile file = files.createFile(output.getStagingLocation(), FILE_NAME);
    Files.writeString(file.getTemporaryPath(), generation + "\n");
    file.commit();
  }

  /**
   * Deletes the output at {@code location} if its generation is in [first, current), and says so.
   */
  public static boolean deleteIfStale(FileAccess files, String location, long first, long current)
      throws IOException {
    if (!files.isVisible(location) || !hasGeneration(Path.of(location), first, current)) {
      return false;
    }
    StagingArea staging = files.getStagingArea(location, UUID.randomUUID().toString());
    staging.create();
    Path moved = Path.of(staging.getLocation(), "stale");
    try {
      Path target = Path.of(location).toRealPath();
      Files.move(target, moved, StandardCopyOption.ATOMIC_MOVE);
      if (!hasGeneration(moved, first, current)) {
        // Another process has published an output since the first check.
        Files.move(moved, target, StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (NoSuchFileException ignored) {
      // Another worker of this machine has deleted it.
    }
    staging.delete();
    return true;
  }

  private static boolean hasGeneration(Path output, long start, long end) throws IOException {
    try {
      long generation = Long.parseLong(Files.readString(output.resolve(FILE_NAME)).strip());
      return generation >= start && generation < end;
    } catch (NoSuchFileException e) {
      return false;
    }
  }
}
