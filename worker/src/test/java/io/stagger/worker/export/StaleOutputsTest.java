package io.stagger.worker.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputParts;
import io.stagger.formats.output.StagedOutput;
import io.stagger.transport.proto.PublishedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleOutputsTest {
  @TempDir Path directory;
  private Path output;
  private PublishedOutput.Builder publication;

  @BeforeEach
  void writeOlderOutput() throws IOException {
    output = directory.resolve("data/live");
    try (StagedOutput staged = StagedOutput.create(output.toString(), false)) {
      OutputGenerations.writeGeneration(FileAccess.createUnrestricted(), staged, 5);
      OutputParts.writeParts(
          FileAccess.createUnrestricted(),
          staged.getStagingLocation(),
          List.of("ranks/part-00000.tsv\thost-1\t6"));
      staged.publish("{\"id\": \"job-1\", \"globalRounds\": 1}".getBytes(UTF_8));
    }
    // An export writes its parts before job.json.
    Files.setLastModifiedTime(
        writeFile("ranks/part-00000.tsv"), Files.getLastModifiedTime(output.resolve("job.json")));
    publication =
        PublishedOutput.newBuilder()
            .setLocation(output.toString())
            .setPathHash(OutputGenerations.computePathHash(output.toString()))
            .setSourceJobId("job-2")
            .putOptions(ExportOptions.ON_WORKERS, "true")
            .putOptions(ExportOptions.OVERWRITE, "true")
            .addResultNames("ranks")
            .setGeneration(5);
    restartWorker();
    publication
        .setGeneration(6)
        .setIsReceiverAbsent(true)
        .addReplacedGenerationsBuilder()
        .setGeneration(5)
        .setReplacingGeneration(6)
        .setPublishMillis(Long.MAX_VALUE);
  }

  @Test
  void aNewWorkerOfAHostThatTookPartDeletesNothing() throws IOException {
    publication.setIsReceiverAbsent(false);
    Files.delete(directory.resolve("state"));

    restartWorker();

    assertThat(output).exists();
  }

  @Test
  void deletesAnOutputThatTheNewerExportMissed() throws IOException {
    restartWorker();

    assertThat(directory.resolve("data")).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnOutputThatWasRestoredWhileTheWorkerWasDown(boolean isNewWorker) throws IOException {
    if (isNewWorker) {
      Files.delete(directory.resolve("state"));
    }
    publication
        .getReplacedGenerationsBuilder(0)
        .setPublishMillis(Files.getLastModifiedTime(output).toMillis() - 1);

    restartWorker();

    assertThat(output).exists();
  }

  @Test
  void keepsAnOutputWhoseParentWasRestoredAfterThePublicationWasApplied() throws IOException {
    Path archive = Files.move(directory.resolve("data"), directory.resolve("archive"));
    restartWorker();
    Files.move(archive, directory.resolve("data"));

    restartWorker();

    assertThat(output).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnOutputWhoseParentWasAwayDuringTheExport(boolean isMoved) throws IOException {
    Path parent = directory.resolve("data");
    Path archive = isMoved ? Files.move(parent, directory.resolve("archive")) : parent;
    publication.getReplacedGenerationsBuilder(0).setPublishMillis(advanceFileClock());
    Files.move(archive, parent);
    if (isMoved) {
      Files.writeString(parent.resolve("notes.txt"), "hides the rename in the times of the parent");
    }

    restartWorker();

    assertThat(Files.exists(output)).isEqualTo(isMoved);
  }

  @Test
  void keepsAnOutputThatTheLocationNowLinksTo() throws IOException {
    Path archive = Files.move(directory.resolve("data"), directory.resolve("archive"));
    Files.createSymbolicLink(directory.resolve("data"), archive);

    restartWorker();

    assertThat(output).exists();
  }

  @Test
  void doesNotRepeatAPublicationOfAnEarlierVersion() throws IOException {
    publication.getReplacedGenerationsBuilder(0).clearPublishMillis();

    restartWorker();

    assertThat(output).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"analysis/report.csv", "analysis/part-00000.tsv", "weights.npy"})
  void aMissedRetryKeepsAddedFiles(String name) throws IOException {
    Path addedFile = writeFile(name);
    publication.putOptions(ExportOptions.RETRY, "true");

    restartWorker();

    assertThat(addedFile).exists();
  }

  @Test
  void aMissedRetryDeletesAnOutputWithoutAddedFiles() throws IOException {
    publication.putOptions(ExportOptions.RETRY, "true").putOptions(ExportOptions.RETRY_OF, "job-1");

    restartWorker();

    assertThat(output).doesNotExist();
  }

  @Test
  void aMissedExportWithoutOverwriteKeepsAnotherJobsOutput() throws IOException {
    publication.removeOptions(ExportOptions.OVERWRITE);

    restartWorker();

    assertThat(output).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnOutputThatTheMissedOverwriteDidNotFind(boolean isNewWorker) throws IOException {
    if (isNewWorker) {
      Files.delete(directory.resolve("state"));
    }
    publication.clearReplacedGenerations();

    restartWorker();

    assertThat(output).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsACopyThatWasRestoredWithItsParent(boolean isNewWorker) throws IOException {
    if (isNewWorker) {
      Files.delete(directory.resolve("state"));
    }
    Path original = Files.move(directory.resolve("data"), directory.resolve("rejected"));
    try (Stream<Path> paths = Files.walk(original)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve("data").resolve(original.relativize(path)));
      }
    }

    restartWorker();

    assertThat(output).exists();
  }

  @Test
  void deletesAMissedOutputOfAnEarlierRelease() throws IOException {
    Files.delete(output.resolve("_INODE"));

    restartWorker();

    assertThat(output).doesNotExist();
  }

  @Test
  void aMissedOverwriteAppliesAlthoughARepeatFollowed() throws IOException {
    publication
        .setLastOverwrite(publication.build())
        .setGeneration(7)
        .removeOptions(ExportOptions.OVERWRITE);

    restartWorker();

    assertThat(output).doesNotExist();
  }

  @Test
  void aWipedWorkerDeletesTheOutputThatItMissed() throws IOException {
    Files.delete(directory.resolve("state"));

    restartWorker();

    assertThat(output).doesNotExist();
  }

  @Test
  void deletesNothingUntilTheExportHasEnded() throws IOException {
    publication.addAttemptsBuilder().setGeneration(6).setIsConfirmed(true);
    restartWorker();
    assertThat(output).exists();

    publication.clearAttempts();
    restartWorker();

    assertThat(output).doesNotExist();
  }

  @Test
  void aReportedGenerationReplacesNothing() throws IOException {
    publication.setIsReported(true);

    restartWorker();

    assertThat(output).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMissedDeletionRemovesNoDirectory(boolean isNewWorker) throws IOException {
    if (isNewWorker) {
      Files.delete(directory.resolve("state"));
    }
    deleteFirstRecord();

    assertThat(output).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"report.csv", "analysis/part-00000.tsv", "weights.npy"})
  void aDeletionFailsUntilAnAddedFileIsMoved(String name) throws IOException {
    assertAddedFileBlocksDeletion(name);
  }

  @Test
  void appliesADeletionOnlyOnce() throws IOException {
    Path archive = Files.move(output, directory.resolve("archive"));
    deleteFirstRecord();
    Files.move(archive, output);

    restartWorker();

    assertThat(output).exists();
  }

  @Test
  void aDeletionAlsoRemovesTheGenerationThatItsExportMissed() throws IOException {
    publication.setIsDeleted(true);

    restartWorker();

    assertThat(output).doesNotExist();
  }

  @Test
  void aMissedDeletionAppliesAlthoughAnExportWithoutOverwriteFollowed() throws IOException {
    publication.removeOptions(ExportOptions.OVERWRITE);
    publication.getReplacedGenerationsBuilder(0).setIsDeleted(true);

    restartWorker();

    assertThat(output).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"mine.npy", "centroids.npy", "analysis/part-00000.tsv", "ranks/part-00007.tsv"})
  void aDeletionKeepsAnOlderGenerationWithAnAddedFile(String name) throws IOException {
    Path addedFile = writeFile(name);
    publication.setIsDeleted(true);

    restartWorker();

    assertThat(addedFile).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletionKeepsAnAddedArray(boolean hasPartList) throws IOException {
    if (!hasPartList) {
      Files.delete(output.resolve(OutputParts.FILE_NAME));
    }
    assertAddedFileBlocksDeletion("labels.npy");
  }

  @Test
  void aMissedOverwriteKeepsAnAddedFileWhateverItsTime() throws IOException {
    Path addedFile = writeFile("ranks/notes.txt");

    restartWorker();

    assertThat(addedFile).exists();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_600_000})
  void keepsAnOutputWhosePartWasEditedAfterTheMissedOverwrite(long clockLagMillis)
      throws IOException {
    publication
        .getReplacedGenerationsBuilder(0)
        .setPublishMillis(advanceFileClock() + clockLagMillis);
    Path editedPart = writeFile("ranks/part-00000.tsv");

    restartWorker();

    assertThat(editedPart).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnOutputThatWasMovedBackAfterItsDeletion(boolean isNewWorker) throws IOException {
    if (isNewWorker) {
      Files.delete(directory.resolve("state"));
    }
    Path archive = Files.move(output, directory.resolve("archive"));
    markFirstRecordDeleted(advanceFileClock());
    Files.move(archive, output);

    restartWorker();

    assertThat(output).exists();
  }

  @Test
  void keepsAnOutputWhoseParentWasMovedBackAfterAMissedDeletion() throws IOException {
    Path archive = Files.move(directory.resolve("data"), directory.resolve("archive"));
    markFirstRecordDeleted(Long.MAX_VALUE);
    Files.move(archive, directory.resolve("data"));

    restartWorker();

    assertThat(output).exists();
  }

  @Test
  void aNewWorkerOfAHostThatWasUpRepeatsNoDeletion() throws IOException {
    Files.delete(directory.resolve("state"));
    publication.clearIsReceiverAbsent();

    deleteFirstRecord();

    assertThat(output).exists();
  }

  private void assertAddedFileBlocksDeletion(String name) throws IOException {
    Path addedFile = writeFile(name);
    var deletion =
        new OutputGenerations.Replacement(
            output.toString(), publication.getPathHash(), 5, _ -> true);
    assertThatThrownBy(
            () -> OutputGenerations.deleteIfStale(FileAccess.createUnrestricted(), deletion))
        .hasMessageContaining(name);

    Files.delete(addedFile);
    OutputGenerations.deleteIfStale(FileAccess.createUnrestricted(), deletion);

    assertThat(output).doesNotExist();
  }

  private void deleteFirstRecord() throws IOException {
    markFirstRecordDeleted(Long.MAX_VALUE);
    restartWorker();
  }

  private void markFirstRecordDeleted(long deleteMillis) {
    publication.setGeneration(5).setIsDeleted(true);
    publication
        .getReplacedGenerationsBuilder(0)
        .setReplacingGeneration(5)
        .setPublishMillis(deleteMillis)
        .setIsDeleted(true);
  }

  /** Returns a time that no earlier change of a file exceeds, and every later change exceeds. */
  private long advanceFileClock() throws IOException {
    Path probe = Files.writeString(directory.resolve("probe"), "x");
    long millis = Files.getLastModifiedTime(probe).toMillis();
    while (Files.getLastModifiedTime(Files.writeString(probe, "x")).toMillis() <= millis) {
      Thread.onSpinWait();
    }
    return millis;
  }

  private Path writeFile(String name) throws IOException {
    Path file = output.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, "1\t0.5\n");
  }

  private void restartWorker() throws IOException {
    new StaleOutputs(new FileAccess(List.of(directory.toString())), directory.resolve("state"))
        .applyPublications(List.of(publication.build()));
  }
}
