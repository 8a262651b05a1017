package io.stagger.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.StaggerException;
import io.stagger.client.FoundOutput;
import io.stagger.formats.location.FileAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @ParameterizedTest
  @ValueSource(strings = {"o*/centroids.npy", "out/c*.npy", "links"})
  void doesNotReadAReplacedGenerationThroughAGlobOrLink(String name, @TempDir Path directory)
      throws IOException {
    Path output = Files.createDirectory(directory.resolve("out"));
    Files.writeString(output.resolve("_GENERATION"), "5\n");
    Path links = Files.createDirectory(directory.resolve("links"));
    Files.createSymbolicLink(
        links.resolve("centroids.npy"), Files.write(output.resolve("centroids.npy"), new byte[1]));
    String location = directory + "/" + name;

    assertThatThrownBy(() -> InitialCentroids.listCurrentFiles(location, createFinder(7)))
        .hasMessageContaining("no worker that is up has its centroids");
    assertThat(InitialCentroids.listCurrentFiles(location, createFinder(5))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "links"})
  void looksUpTheTargetOfALinkThatOnlyTheClientHas(String name, @TempDir Path directory)
      throws IOException {
    Path output = Files.createDirectory(directory.resolve("out")).toRealPath();
    Files.writeString(output.resolve("_GENERATION"), "5\n");
    Files.createSymbolicLink(directory.resolve("latest"), output);
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("links")).resolve("centroids.npy"),
        Files.write(output.resolve("centroids.npy"), new byte[1]));
    OutputFinder finder =
        (locations, _) ->
            createFinder(Path.of(locations.getFirst()).startsWith(output) ? 7 : 5)
                .findOutput(locations, true);

    assertThatThrownBy(() -> InitialCentroids.listCurrentFiles(directory + "/" + name, finder))
        .hasMessageContaining("no worker that is up has its centroids");
  }

  /** Finds {@code generation} at every location, without its centroids. */
  private static OutputFinder createFinder(long generation) {
    return (locations, _) ->
        Optional.of(new FoundOutput(locations.getFirst(), generation, 0, List.of(), null));
  }

  @Test
  void skipsANightWhoseExportWasInterrupted(@TempDir Path directory) throws IOException {
    Path complete = Files.createDirectory(directory.resolve("2027-01-01"));
    Files.writeString(complete.resolve("part-0.tsv"), "1\t1.0\n");
    Path staging = directory.resolve("2027-01-02/_stagger-staging-1/content/ranks");
    Files.writeString(Files.createDirectories(staging).resolve("part-00000.tsv"), "1\t0.5\n");

    assertThat(findLatestResult(directory, true, "")).hasValue(complete.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-02", "2027-01-02/job.json", "2027-01-02/centroids.npy"})
  void anUnreadableNightIsSkippedOnlyIfItCannotAffectTheResult(String name, @TempDir Path directory)
      throws IOException {
    Path older = Files.createDirectory(directory.resolve("2027-01-01"));
    Files.writeString(older.resolve("part-0.tsv"), "1\t1.0\n");
    Path unreadable = directory.resolve(name);
    Files.createDirectories(unreadable.getParent());
    // Unlike missing permissions, a link to itself also fails for root.
    Files.createSymbolicLink(unreadable, unreadable);

    assertThatThrownBy(() -> findLatestResult(directory, true, older.toString()))
        .hasMessageContaining("cannot read " + unreadable);
    assertThat(findLatestResult(directory, false, "")).hasValue(older.toString());
    for (String date : List.of("2027-01-02", "2027-01-03")) {
      String workerOutput = directory + "/" + date;
      assertThat(findLatestResult(directory, true, workerOutput)).hasValue(workerOutput);
    }
  }

  @Test
  void aParentThatOnlyTheWorkersCanReadPermitsAColdStart(@TempDir Path directory)
      throws IOException {
    Path parent = directory.resolve("nights");
    Files.createSymbolicLink(parent, parent);

    assertThat(findLatestResult(parent, true, "")).isEmpty();
  }

  @Test
  @ExpectedToFail("The workers' search finds only outputs on the workers, so it proves no absence.")
  void aNightBelowAnUnreadableParentIsNotSkipped(@TempDir Path directory) throws IOException {
    Path parent = directory.resolve("nights");
    Files.createSymbolicLink(parent, parent);

    assertThatThrownBy(() -> findLatestResult(parent, true, parent + "/2027-01-01"))
        .hasMessageContaining("cannot read");
  }

  private static Optional<String> findLatestResult(
      Path parent, boolean affectsResult, String workerOutput) {
    return WarmStarts.findLatestResult(
        FileAccess.createUnrestricted(),
        parent + "/{previous-date}",
        LocalDate.of(2027, 1, 4),
        affectsResult,
        locations -> Optional.of(workerOutput).filter(locations::contains));
  }
}
