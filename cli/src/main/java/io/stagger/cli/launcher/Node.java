package io.stagger.cli.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A node of this machine.
 *
 * @param index the position among the machine's workers or the cluster's coordinators
 * @param directory holds the node's data directory, log and process id
 */
public record Node(String id, Role role, int index, Path directory) {
  /** What a node process runs. */
  public enum Role {
    COORDINATOR,
    WORKER
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public Path getLogFile() {
    return directory.resolve("node.log");
  }

  Path getWarmUpDirectory() {
    return directory.resolve("warm-up");
  }

  Path getPidFile() {
    return directory.resolve("pid");
  }

  Path getRemovalMarker() {
    return directory.resolve("removed");
  }

  /** Excludes the node from later starts. */
  void markRemoved() {
    try {
      Files.createDirectories(directory);
      Files.writeString(getRemovalMarker(), "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the running process. Its last argument tells it from one that has reused the pid. */
  public Optional<ProcessHandle> findProcess() {
    return readPidFile()
        .filter(process -> endsWithDirectory(process.info().commandLine().orElse("").strip()));
  }

  /** Returns the process that has lost its command line, but may still hold the node's files. */
  Optional<ProcessHandle> findExitingProcess() {
    return readPidFile().filter(ProcessExits::isExiting);
  }

  private Optional<ProcessHandle> readPidFile() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile()).strip()));
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The directory may have moved since the start, behind a symbolic link. */
  private boolean endsWithDirectory(String commandLine) {
    if (commandLine.endsWith(" " + directory)) {
      return true;
    }
    try {
      return commandLine.endsWith("/" + directory.getFileName())
          && Files.isSameFile(
              Path.of(commandLine.substring(commandLine.lastIndexOf(" /") + 1)), directory);
    } catch (IOException e) {
      return false;
    }
  }
}
