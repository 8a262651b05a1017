package io.stagger.formats.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.files.AtomicExchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A check runs just before a rename, so what it does happens during a pause of its publisher. */
class LocalStagingAreaTest {
  private static final class SimulatedKill extends Error {
    private static final long serialVersionUID = 1;
  }

  @TempDir Path directory;

  /** A file in place of the staging directory fails its creation, as a full disk does. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void deletesOnlyAnAcceptedTargetWithoutAStagingDirectory(int acceptedCheckCount)
      throws IOException {
    publishMarker("old");
    Path target = directory.resolve("out");
    var staging = new LocalStagingArea(target, directory, "full");
    Path obstacle = Files.createFile(Path.of(staging.getLocation()));
    var checkCount = new AtomicInteger();
    StagingArea.TargetCheck check =
        _ -> {
          if (checkCount.incrementAndGet() > acceptedCheckCount) {
            throw new IOException("rejected");
          }
        };

    if (acceptedCheckCount == 2) {
      staging.deleteTarget(check);
      assertThat(directory.toFile().listFiles()).containsOnly(obstacle.toFile());
    } else {
      assertThatThrownBy(() -> staging.deleteTarget(check)).hasMessage("rejected");
      assertThat(target.resolve("job.json")).hasContent("old");
    }
  }

  @Test
  void deletesARecreatedDirectoryWhileItsFirstDeletionIsPaused() throws IOException {
    String location = stageMarker("aborted", true).getLocation();
    Path renamedDirectory = Files.move(Path.of(location), Path.of(location + "-deleted"));

    stageMarker("aborted", true).delete();

    assertThat(directory.toFile().listFiles()).containsOnly(renamedDirectory.toFile());
  }

  @ParameterizedTest
  @CsvSource({"true, old", "true, ''", "false, old", "false, ''"})
  void doesNotReplaceAnOutputThatWasPublishedAfterItsCheck(boolean hasExchange, String earlier)
      throws IOException {
    if (!earlier.isEmpty()) {
      publishMarker(earlier);
    }
    var checkCount = new AtomicInteger();
    StagingArea paused = stageMarker("paused", hasExchange);

    assertThatThrownBy(() ->
            paused.replaceTarget(target -> {
              boolean isFirstCheck = checkCount.incrementAndGet() == 1;
              if (isFirstCheck) {
                publishMarker("newer");
                return;
              }
              if (hasExchange) {
                // Not even for a moment does the paused publisher's content appear.
                assertThat(directory.resolve("out/job.json")).hasContent("newer");
              }
              requireMarker(target, earlier);
            }))
        .hasMessage("not permitted");
    paused.delete();

    assertOnlyOutput("newer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresADirectoryThatAUserMovedToTheTargetAfterTheCheck(boolean hasExchange)
      throws IOException {
    publishMarker("old");
    StagingArea paused = stageMarker("paused", hasExchange);

    assertThatThrownBy(() ->
            paused.replaceTarget(target -> {
              requireMarker(target, "old");
              Files.writeString(directory.resolve("out/job.json"), "user");
            }))
        .hasMessage("not permitted");
    paused.delete();

    assertOnlyOutput("user");
  }

  @Test
  void theTargetHasAnOutputAtEveryCheckOfAnOverwrite() throws IOException {
    publishMarker("old");
    StagingArea staging = stageMarker("new", true);

    staging.replaceTarget(_ -> assertThat(directory.resolve("out/job.json")).exists());
    staging.delete();

    assertOnlyOutput("new");
  }

  @Test
  void anErrorAfterTheExchangeRestoresTheEarlierOutput() throws IOException {
    publishMarker("old");
    var staging =
        new LocalStagingArea(
            directory.resolve("out"),
            directory,
            "new",
            (claim, target) -> {
              // A directory with an entry makes the rename after the exchange fail.
              String previous = claim.getFileName().toString().replace("claim-", "previous-");
              Files.createDirectories(claim.resolveSibling(previous).resolve("entry"));
              return AtomicExchange.tryExchangePaths(claim, target);
            });
    staging.create();
    staging.writeMarker("new".getBytes(UTF_8));

    assertThatThrownBy(() -> staging.replaceTarget(_ -> {})).isInstanceOf(IOException.class);

    assertThat(directory.resolve("out/job.json")).hasContent("old");
  }

  @Test
  void theNextExportUndoesTheFirstOfTwoRenames() throws IOException {
    killBetweenRenames();

    stageMarker("next", false).delete();

    assertThat(directory.resolve("out/job.json")).hasContent("old");
  }

  @Test
  void aReaderUndoesTheFirstOfTwoRenames() throws IOException {
    killBetweenRenames();

    recoverOutput();

    assertThat(directory.resolve("out/job.json")).hasContent("old");
  }

  @Test
  void aReaderBetweenTwoRenamesDoesNotFailThePublisher() throws IOException {
    publishMarker("old");
    StagingArea paused = stageMarker("new", false);
    var hasRead = new AtomicBoolean();

    paused.replaceTarget(_ -> {
      if (Files.notExists(directory.resolve("out")) && !hasRead.getAndSet(true)) {
        recoverOutput();
        assertThat(directory.resolve("out/job.json")).hasContent("old");
      }
    });
    paused.delete();

    assertThat(hasRead).isTrue();
    assertOnlyOutput("new");
  }

  /** Each retry of a failing revert creates and deletes a staging area of the same target. */
  @ParameterizedTest
  @CsvSource({"true, 1", "true, 2", "false, 1", "false, 2"})
  void aRevocationDuringACheckDoesNotFailThePublisher(boolean hasExchange, int checkNumber)
      throws IOException {
    publishMarker("old");
    StagingArea paused = stageMarker("new", hasExchange);
    var checkCount = new AtomicInteger();

    paused.replaceTarget(_ -> {
      if (checkCount.incrementAndGet() == checkNumber) {
        stageMarker("revert", hasExchange).delete();
      }
    });
    stageMarker("revert", hasExchange).delete();
    paused.delete();

    assertThat(checkCount).hasValueGreaterThanOrEqualTo(checkNumber);
    assertOnlyOutput("new");
  }

  @Test
  void aReaderDoesNotRestoreAnOutputThatWasReplaced() throws IOException {
    publishMarker("old");
    stageMarker("new", false).replaceTarget(_ -> {});
    Files.move(directory.resolve("out"), directory.resolve("moved"));

    recoverOutput();

    assertThat(directory.resolve("out")).doesNotExist();
  }

  private void recoverOutput() throws IOException {
    new LocalStagingArea(directory.resolve("out"), directory, "").recoverOutput();
  }

  @Test
  void anAbandonedStagingDirectoryKeepsAnOutputThatItDidNotReplace() throws IOException {
    Path abandoned = Path.of(killBetweenRenames().getLocation());
    Files.setLastModifiedTime(abandoned, FileTime.fromMillis(0));

    var unrelated = new LocalStagingArea(directory.resolve("unrelated"), directory, "unrelated");
    unrelated.create();
    stageMarker("next", false).delete();

    assertThat(directory.resolve("out/job.json")).hasContent("old");
  }

  @Test
  void aKillBetweenTwoRenamesHidesTheEarlierOutputBesideItsName() throws IOException {
    Path staging = Path.of(killBetweenRenames().getLocation());

    assertThat(directory.resolve("out")).doesNotExist();
    // The Python client reads these two paths.
    assertThat(staging.resolve("target-name")).hasContent("out");
    assertThat(
            staging.resolve(
                "previous-" + UUID.nameUUIDFromBytes("out".getBytes(UTF_8)) + "/job.json"))
        .hasContent("old");
  }

  private StagingArea killBetweenRenames() throws IOException {
    publishMarker("old");
    StagingArea killed = stageMarker("killed", false);
    assertThatThrownBy(() ->
            killed.replaceTarget(_ -> {
              if (Files.notExists(directory.resolve("out"))) {
                throw new SimulatedKill();
              }
            }))
        .isInstanceOf(SimulatedKill.class);
    return killed;
  }

  private static void requireMarker(TargetState target, String expected) throws IOException {
    if (!target.readFile(StagingArea.MARKER_NAME).equals(Optional.of(expected))) {
      throw new IllegalStateException("not permitted");
    }
  }

  private void assertOnlyOutput(String marker) {
    assertThat(directory.resolve("out/job.json")).hasContent(marker);
    assertThat(directory.toFile().list()).containsOnly("out");
  }

  private void publishMarker(String marker) throws IOException {
    StagingArea staging = stageMarker(marker, true);
    staging.replaceTarget(_ -> {});
    staging.delete();
  }

  private StagingArea stageMarker(String marker, boolean hasExchange) throws IOException {
    var staging =
        new LocalStagingArea(
            directory.resolve("out"),
            directory,
            marker,
            hasExchange ? AtomicExchange::tryExchangePaths : (_, _) -> false);
    staging.create();
    staging.writeMarker(marker.getBytes(UTF_8));
    return staging;
  }
}
