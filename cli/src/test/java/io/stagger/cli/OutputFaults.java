package io.stagger.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

final class OutputFaults {
  private OutputFaults() {}

  /** Deletes one part of an output on the workers, so that a repeated run must write it again. */
  static void deletePart(Path output) throws IOException {
    try (Stream<Path> paths = Files.walk(output)) {
      Files.delete(
          paths.filter(path -> path.toString().contains("/part-")).findFirst().orElseThrow());
    }
  }
}
