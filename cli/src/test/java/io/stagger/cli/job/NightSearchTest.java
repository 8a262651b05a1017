package io.stagger.cli.job;

import static io.stagger.cli.job.FakeCatalog.writeDownload;
import static io.stagger.cli.job.FakeCatalog.writeGeneration;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.OutputCatalog;
import io.stagger.client.model.OutputRecord.State;
import io.stagger.formats.location.FileAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches the nights before 2027-01-04. A night is named by its day. */
class NightSearchTest {
  private final FakeCatalog catalog = new FakeCatalog();
  private Path parent;

  @BeforeEach
  void nameParent(@TempDir Path directory) throws IOException {
    parent = directory.toRealPath().resolve("nights");
  }

  @Test
  void takesTheLatestOfTheRecordedAndTheOwnNights() throws IOException {
    writeDownload(getNight(1), 1);
    catalog.putRecord(getNight(2), 7);
    assertThat(findLatestResult(true)).hasValue(getNight(2));

    writeDownload(getNight(3), 3);
    assertThat(findLatestResult(true)).hasValue(getNight(3));
  }

  /** Reading such a night fails, whereas skipping it would change the result. */
  @Test
  void takesANightWithoutCentroids() throws IOException {
    writeDownload(getNight(1), 1);
    Files.delete(writeDownload(getNight(2), 2).resolve("centroids.npy"));
    assertThat(findLatestResult(true)).hasValue(getNight(2));

    catalog.putRecord(getNight(3), 7, State.CURRENT, false);
    assertThat(findLatestResult(true)).hasValue(getNight(3));
  }

  @Test
  void skipsADeletedNightThatThisMachineStillHas() throws IOException {
    writeDownload(getNight(1), 1);
    catalog.putRecord(writeGeneration(getNight(2), 7), 7, State.DELETED, false);

    assertThat(findLatestResult(true)).hasValue(getNight(1));
    assertThat(findLatestResult(false)).hasValue(getNight(1));
  }

  @Test
  void failsIfTheOwnDirectoryContradictsTheRecord() throws IOException {
    catalog.putRecord(writeDownload(getNight(3), 3), 7);

    assertThatThrownBy(() -> findLatestResult(true)).hasMessageContainingAll("job-3", "job-7");
  }

  @Test
  void aHintSkipsARecordedNightThatNoWorkerHas() {
    catalog.putRecord(getNight(2), 5);
    catalog.putRecord(getNight(3), 7);
    catalog.workerFiles.add(getNight(2).resolve("job.json"));

    assertThat(findLatestResult(false)).hasValue(getNight(2));
  }

  @Test
  void aNightThatIsALinkOnlyOnTheWorkersIsNotSkipped() throws IOException {
    writeDownload(getNight(1), 1);
    catalog.putRecord(parent.resolveSibling("target"), 7);
    catalog.workerFiles.add(getNight(2).resolve("job.json"));

    assertThatThrownBy(() -> findLatestResult(true))
        .isInstanceOf(StaggerException.class)
        .hasMessageContaining("2027-01-02");
  }

  @Test
  void skipsNightsInAParentThatTheWorkersCannotRead() throws IOException {
    writeDownload(getNight(1), 1);
    catalog.listingError = parent + " is unreadable or outside the allowed roots on host a";

    assertThat(findLatestResult(true)).hasValue(getNight(1));
  }

  @Test
  void aFailedListingOfTheWorkersFailsTheSearch() throws IOException {
    writeDownload(getNight(1), 1);
    catalog.listingError = "cannot read " + parent + ": Input/output error";

    assertThatThrownBy(() -> findLatestResult(true)).hasMessageContaining("Input/output error");
  }

  @Test
  void aDeletedNightThatAWorkerHasKeptIsSkippedWhileAHostIsDown() throws IOException {
    writeDownload(getNight(1), 1);
    catalog.putRecord(getNight(2), 7, State.DELETED, false);
    catalog.workerFiles.add(getNight(2).resolve("job.json"));
    catalog.hasAbsentHost = true;

    assertThat(findLatestResult(true)).hasValue(getNight(1));
  }

  @Test
  void anOutputThatContainsTheParentIsNoNight() throws IOException {
    catalog.putRecord(writeGeneration(parent, 7), 7);

    assertThat(findLatestResult(true)).isEmpty();
  }

  @Test
  void anUnverifiedCatalogRefusesOnlyASearchThatAffectsTheResult() throws IOException {
    catalog.isVerified = false;
    writeDownload(getNight(2), 2);

    assertThatThrownBy(() -> findLatestResult(true))
        .hasFieldOrPropertyWithValue("code", ErrorCode.REFUSED);
    assertThat(findLatestResult(false)).hasValue(getNight(2));
  }

  @Test
  void pageRankNeedsAVerifiedCatalogOnlyWithARoundCount() {
    catalog.isVerified = false;
    var command = new PageRankCommand();
    command.catalogSource = () -> catalog;
    assertThat(command.isOnWorkers(getNight(3).toString())).isFalse();

    command.roundCount = 3;
    assertThatThrownBy(() -> command.isOnWorkers(getNight(3).toString()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.REFUSED);
  }

  @Test
  void aRepeatedRunTakesItsJobFromAnUnverifiedRecord() throws IOException {
    catalog.isVerified = false;
    String output = getNight(4).toString();
    assertThat(JobFile.findJobOnWorkers(output, catalog)).isEmpty();

    catalog.putRecord(writeGeneration(getNight(4), 5), 7);
    assertThat(JobFile.findJobOnWorkers(output, catalog).orElseThrow().id()).isEqualTo("job-7");
  }

  @Test
  void skipsANightWhoseExportWasInterrupted() throws IOException {
    Files.writeString(Files.createDirectories(getNight(1)).resolve("part-0.tsv"), "1\t1.0\n");
    Path staging = getNight(2).resolve("_stagger-staging-1/content/ranks");
    Files.writeString(Files.createDirectories(staging).resolve("part-00000.tsv"), "1\t0.5\n");

    assertThat(findLatestResult(true)).hasValue(getNight(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "job.json", "centroids.npy"})
  void anUnreadableNightIsSkippedOnlyIfItCannotAffectTheResult(String name) throws IOException {
    Files.writeString(Files.createDirectories(getNight(1)).resolve("part-0.tsv"), "1\t1.0\n");
    Path unreadable = getNight(2).resolve(name);
    Files.createDirectories(unreadable.getParent());
    makeUnreadable(unreadable);

    assertThat(findLatestResult(false)).hasValue(getNight(1));
    catalog.putRecord(getNight(1), 5);
    assertThatThrownBy(() -> findLatestResult(true))
        .hasMessageContaining("cannot read " + unreadable);
    catalog.putRecord(getNight(3), 7);
    assertThat(findLatestResult(true)).hasValue(getNight(3));
  }

  @Test
  void anUnreadableDirectoryDoesNotHideItsRecord() throws IOException {
    Files.createDirectory(parent);
    makeUnreadable(getNight(3));
    catalog.putRecord(getNight(3), 7);

    assertThat(findLatestResult(true)).hasValue(getNight(3));
  }

  @Test
  void aParentThatOnlyTheWorkersCanReadPermitsAColdStart() throws IOException {
    makeUnreadable(parent);
    catalog.workerFiles.add(getNight(4).resolve("job.json"));

    assertThat(findLatestResult(true)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNightBelowAnUnreadableOrUnmountedParentIsNotSkipped(boolean exists) throws IOException {
    if (exists) {
      makeUnreadable(parent);
    }
    catalog.putRecord(getNight(1), 5);
    for (int day : List.of(1, 2)) {
      catalog.workerFiles.add(getNight(day).resolve("job.json"));
    }

    assertThatThrownBy(() -> findLatestResult(true)).hasMessageContaining("cannot read " + parent);
    assertThat(findLatestResult(false)).hasValue(getNight(1));
    catalog.putRecord(getNight(2), 7);
    assertThat(findLatestResult(true)).hasValue(getNight(2));
  }

  @Test
  void aLocalRunFailsBelowAnUnreadableParent() throws IOException {
    assertThat(findLatestResult(OutputCatalog.EMPTY, true)).isEmpty();

    makeUnreadable(parent);
    assertThatThrownBy(() -> findLatestResult(OutputCatalog.EMPTY, true))
        .hasMessageContaining("cannot read " + parent);
  }

  @Test
  void anUnrecordedNightOfAnEarlierReleaseIsSkippedOnlyIfNoMachineHasIt() throws IOException {
    writeDownload(getNight(1), 1);
    catalog.hasAbsentHost = true;
    assertThat(findLatestResult(true)).hasValue(getNight(1));

    catalog.unrecordedOutputs.add(getNight(2));
    assertThatThrownBy(() -> findLatestResult(true)).hasMessageContaining("host-2");
    assertThat(findLatestResult(false)).hasValue(getNight(1));

    catalog.hasAbsentHost = false;
    assertThat(findLatestResult(true)).hasValue(getNight(1));

    catalog.workerFiles.add(getNight(2).resolve("job.json"));
    assertThatThrownBy(() -> findLatestResult(true))
        .hasMessageContainingAll("2027-01-02", "without a record");
  }

  @Test
  void skippingANightBelowAnUnreadableOrMissingParentNeedsEveryMachine() throws IOException {
    catalog.hasAbsentHost = true;
    assertThatThrownBy(() -> findLatestResult(true))
        .hasMessageContainingAll("host-2", "create " + parent);
    assertThat(findLatestResult(false)).isEmpty();

    Files.createDirectory(parent);
    assertThat(findLatestResult(true)).isEmpty();

    Files.delete(parent);
    makeUnreadable(parent);
    assertThatThrownBy(() -> findLatestResult(true)).hasMessageContaining("host-2");

    catalog.putRecord(getNight(3), 7);
    assertThat(findLatestResult(true)).hasValue(getNight(3));
  }

  @Test
  void skipsANightThatWasRemovedBeforeTheUpgrade() throws IOException {
    catalog.precedesCatalog = true;
    catalog.putRecord(writeGeneration(getNight(1), 5), 5);
    catalog.putRecord(getNight(2), 7);
    assertThat(findLatestResult(true)).hasValue(getNight(1));

    catalog.workerFiles.add(getNight(2).resolve("job.json"));
    assertThat(findLatestResult(true)).hasValue(getNight(2));
  }

  @Test
  void takesAnOlderOutputThatWasRenamedToADeletedNight() throws IOException {
    catalog.putRecord(writeGeneration(getNight(2), 5), 7, State.DELETED, false);

    assertThat(findLatestResult(true)).hasValue(getNight(2));
  }

  @Test
  void aDanglingLinkIsSkippedOnlyIfItCannotAffectTheResult() throws IOException {
    writeDownload(getNight(1), 1);
    Files.createSymbolicLink(getNight(2), parent.resolveSibling("unmounted"));

    assertThatThrownBy(() -> findLatestResult(true)).hasMessageContaining("target of this link");
    assertThat(findLatestResult(false)).hasValue(getNight(1));
  }

  @Test
  void failsIfALinkNowLeadsToAnotherRecordedOutput() throws IOException {
    Path target = writeGeneration(parent.resolve("first"), 5);
    catalog.putRecord(target, 5);
    catalog.putRecord(Files.createSymbolicLink(getNight(3), target), 7);

    assertThatThrownBy(() -> findLatestResult(true)).hasMessageContaining("by its real path");
  }

  /** Unlike missing permissions, a link to itself also fails for root. */
  private static void makeUnreadable(Path path) throws IOException {
    Files.createSymbolicLink(path, path);
  }

  private Path getNight(int day) {
    return parent.resolve("2027-01-0" + day);
  }

  private Optional<Path> findLatestResult(boolean affectsResult) {
    return findLatestResult(catalog, affectsResult);
  }

  private Optional<Path> findLatestResult(OutputCatalog outputs, boolean affectsResult) {
    return new NightSearch(
            FileAccess.createUnrestricted(), outputs, parent + "/{previous-date}", affectsResult)
        .findLatestResult(LocalDate.of(2027, 1, 4))
        .map(Path::of);
  }
}
