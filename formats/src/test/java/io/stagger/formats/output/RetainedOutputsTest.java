package io.stagger.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.StaggerException;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.RetainedOutputs.Attempt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetainedOutputsTest {
  private static final byte[] JOB_JSON = "{\"globalRounds\": 1}".getBytes(UTF_8);

  private final FileAccess files = FileAccess.createUnrestricted();
  @TempDir Path directory;
  @TempDir Path lostDirectory;
  private Path output;

  @BeforeEach
  void publishFirstGeneration() throws IOException {
    output = directory.resolve("out");
    publishGeneration(1).close();
  }

  @Test
  void revertsSeveralAttemptsAfterALongOutage() throws IOException {
    for (long generation = 2; generation <= 4; generation++) {
      publishGeneration(generation);
    }
    try (Stream<Path> siblings = Files.list(directory)) {
      for (Path sibling : siblings.toList()) {
        Files.setLastModifiedTime(sibling, FileTime.fromMillis(0));
      }
    }

    revertAttempts(4, 3, 2);

    assertOnlyGeneration(1);
  }

  /** A crash leaves the earlier output under {@code name}, in a directory that was taken over. */
  @ParameterizedTest
  @ValueSource(strings = {"content", "claim"})
  void continuesAnInterruptedRevert(String name) throws IOException {
    Path staging = Path.of(publishGeneration(2).getStagingLocation());
    try (Stream<Path> entries = Files.list(staging)) {
      Path previous = entries.findAny().orElseThrow();
      String claim = previous.getFileName().toString().replace("previous", "claim");
      Files.move(previous, staging.resolve(name.equals("claim") ? claim : name));
    }
    Files.move(staging, Path.of(staging + "-0-takeover"));

    revertAttempts(2);

    assertOnlyGeneration(1);
  }

  @Test
  void fencesAPausedPublisher() throws IOException {
    StagedOutput staged = stageGeneration(2);

    revertAttempts(2);

    assertThatThrownBy(() -> staged.publish(JOB_JSON)).isInstanceOf(StaggerException.class);
    assertOnlyGeneration(1);
  }

  @Test
  void keepsTheEarlierOutputUntilALaterExportIsDecided() throws IOException {
    publishGeneration(2);
    publishGeneration(3);

    revertAttempts(2);
    assertThat(output.resolve("_GENERATION")).hasContent("3");
    revertAttempts(3, 2);

    assertOnlyGeneration(1);
  }

  @Test
  void revertsOnlyToAConfirmedAttempt() throws IOException {
    for (long generation = 2; generation <= 4; generation++) {
      publishGeneration(generation);
    }

    new RetainedOutputs(files)
        .resolveAttempts(
            List.of(createAttempt(4, false), createAttempt(3, true), createAttempt(2, false)),
            3,
            null);

    assertOnlyGeneration(3);
  }

  @Test
  void removesAnOutputThatReplacedNothing() throws IOException {
    output = directory.resolve("new/out");
    publishGeneration(2);

    revertAttempts(2);

    assertThat(directory.resolve("new")).isEmptyDirectory();
  }

  @Test
  void keepsAFileThatAUserHasAdded() throws IOException {
    publishGeneration(2);
    Path addedFile = Files.createFile(output.resolve("notes.txt"));

    assertThatThrownBy(() -> revertAttempts(2)).hasMessageContaining("notes.txt");
    Files.delete(addedFile);
    revertAttempts(2);

    assertOnlyGeneration(1);
  }

  @Test
  void publishesOnlyTheRecordedGenerationOfThePreparedOnes() throws IOException {
    for (long generation = 2; generation <= 4; generation++) {
      prepareGeneration(generation);
    }

    resolveAttempts(3, createAttempt(4, false), createAttempt(3, true), createAttempt(2, true));

    assertOnlyGeneration(3);
  }

  /** A crash follows the exchange, and leaves the earlier output under {@code name}. */
  @ParameterizedTest
  @ValueSource(strings = {"previous", "claim"})
  void neitherRepeatsNorRevertsTheRenameOfAPreparedOutput(String name) throws IOException {
    prepareGeneration(2).run();
    Path previous = findPreviousDirectory();
    Files.move(previous, Path.of(previous.toString().replace("/previous-", "/" + name + "-")));

    resolveAttempts(2, createAttempt(2, false));

    assertOnlyGeneration(2);
  }

  @Test
  void aPreparedOutputDoesNotReplaceALaterGeneration() throws IOException {
    prepareGeneration(2);
    publishGeneration(3).close();

    resolveAttempts(2, createAttempt(2, true));

    assertOnlyGeneration(3);
  }

  @Test
  void discardsThePreparedOutputOfADeletedRecord() throws IOException {
    prepareGeneration(2);

    new RetainedOutputs(files).resolveAttempts(List.of(createAttempt(2, true)), 2, null);

    assertOnlyGeneration(1);
  }

  @Test
  void findsAPreparedAttemptOnlyByItsPathAndGeneration() throws IOException {
    prepareGeneration(2);
    var retained = new RetainedOutputs(files);

    assertThat(retained.findPreparedAttempt(output.toString(), 2)).hasValue(createAttempt(2, true));
    assertThat(retained.findPreparedAttempt(output.toString(), 3)).isEmpty();
    assertThat(retained.findPreparedAttempt(output + "-other", 2)).isEmpty();
  }

  /** The earlier output is under {@code name}, which a crash during a rename determines. */
  @ParameterizedTest
  @ValueSource(strings = {"previous", "claim", "content"})
  void restoresTheEarlierOutputIfTheTargetIsLost(String name) throws IOException {
    prepareGeneration(2).run();
    Path previous = findPreviousDirectory();
    String claim = previous.getFileName().toString().replace("previous", name);
    Files.move(previous, previous.resolveSibling(name.equals("content") ? name : claim));
    Files.move(output, lostDirectory.resolve("out"));

    resolveAttempts(1, createRevertedAttempt(2));

    assertOnlyGeneration(1);
  }

  @Test
  void restoresAnEarlierOutputWithoutAGenerationIntoAnEmptyTarget() throws IOException {
    Files.delete(output.resolve("_GENERATION"));
    prepareGeneration(2).run();
    Files.move(output, lostDirectory.resolve("out"));
    Files.createDirectory(output);

    resolveAttempts(0, createRevertedAttempt(2));

    assertThat(output.resolve("job.json")).exists();
    assertThat(output.resolve("_GENERATION")).doesNotExist();
  }

  @Test
  void revertsUnpreparedAttemptsIfTheTargetIsLost() throws IOException {
    publishGeneration(2);
    publishGeneration(3);
    Files.move(output, lostDirectory.resolve("out"));

    revertAttempts(3, 2);

    assertOnlyGeneration(1);
  }

  @Test
  void neverMovesAnAttemptsOwnContentToALostTarget() throws IOException {
    prepareGeneration(2);
    StagedOutput incomplete =
        StagedOutput.create(files, output.toString(), true, RetainedOutputs.formatToken("job", 3));
    Files.createFile(Path.of(incomplete.getStagingLocation(), "content", "centroids.npy"));
    Files.move(output, lostDirectory.resolve("out"));

    resolveAttempts(1, createAttempt(3, false), createRevertedAttempt(2));

    assertThat(directory).isEmptyDirectory();
  }

  private Path findPreviousDirectory() throws IOException {
    try (Stream<Path> entries = Files.walk(directory, 2)) {
      return entries.filter(path -> path.toString().contains("/previous-")).findAny().orElseThrow();
    }
  }

  private Attempt createRevertedAttempt(long generation) {
    return new Attempt("job", output.toString(), generation, false, true);
  }

  private Runnable prepareGeneration(long generation) throws IOException {
    long pathHash = OutputGenerations.computePathHash(output.toString());
    return stageGeneration(generation)
        .preparePublication(
            JOB_JSON, Set.of(), _ -> {}, new PreparedOutput("job", pathHash, generation, 1));
  }

  private void resolveAttempts(long recordedGeneration, Attempt... attempts) throws IOException {
    new RetainedOutputs(files)
        .resolveAttempts(List.of(attempts), recordedGeneration, ReplacementPolicy.of(true));
  }

  private StagedOutput stageGeneration(long generation) throws IOException {
    StagedOutput staged =
        StagedOutput.create(
            files, output.toString(), true, RetainedOutputs.formatToken("job", generation));
    OutputGenerations.writeGeneration(files, staged, generation);
    return staged;
  }

  private StagedOutput publishGeneration(long generation) throws IOException {
    StagedOutput staged = stageGeneration(generation);
    staged.publish(JOB_JSON);
    return staged;
  }

  private Attempt createAttempt(long generation, boolean isConfirmed) {
    return new Attempt("job", output.toString(), generation, isConfirmed, false);
  }

  private void revertAttempts(long... generations) throws IOException {
    new RetainedOutputs(files)
        .resolveAttempts(
            LongStream.of(generations)
                .mapToObj(generation -> createAttempt(generation, false))
                .toList(),
            1,
            null);
  }

  private void assertOnlyGeneration(long generation) {
    assertThat(output.resolve("_GENERATION")).hasContent(Long.toString(generation));
    assertThat(directory.toFile().list()).containsOnly("out");
  }
}
