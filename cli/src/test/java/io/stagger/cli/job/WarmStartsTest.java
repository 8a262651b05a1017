package io.stagger.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.StaggerException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmStartsTest {
  @Test
  void doesNotReadADownloadThatAnExportOnTheWorkersHasReplaced(@TempDir Path directory)
      throws IOException {
    Files.write(directory.resolve("centroids.npy"), new byte[1]);
    Files.writeString(
        directory.resolve("job.json"), "{\"exportSubmitTime\": \"2027-01-01T00:00:00Z\"}");
    OutputFinder finder =
        (_, _) -> {
          throw StaggerException.invalidInput("a host has other centroids without a _GENERATION");
        };

    assertThatThrownBy(() -> InitialCentroids.listCurrentFiles(directory.toString(), finder))
        .hasMessageContaining("other centroids");
  }

  @Test
  void skipsANightWhoseExportWasInterrupted(@TempDir Path directory) throws IOException {
    Path complete = Files.createDirectory(directory.resolve("2027-01-01"));
    Files.writeString(complete.resolve("part-0.tsv"), "1\t1.0\n");
    Path staging = directory.resolve("2027-01-02/_stagger-staging-1/content/ranks");
    Files.writeString(Files.createDirectories(staging).resolve("part-00000.tsv"), "1\t0.5\n");

    assertThat(
            WarmStarts.findLatestResult(
                directory + "/{previous-date}", LocalDate.of(2027, 1, 3), _ -> Optional.empty()))
        .hasValue(complete.toString());
  }
}
