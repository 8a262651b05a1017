package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts 0 and 1 have a whole generation, which an export to other hosts has replaced. */
class ReplacedGenerationScenarioTest extends OutputInputScenario {
  @Test
  void aJobRefusesItWhileTheHostsOfTheHighestAreDown() throws IOException {
    replaceOutputOnHostsThatStop();
    // Without a manifest, the list of parts is the evidence.
    assertRefusesReplaced("out/ranks");
    writeManifest(2);

    assertRefusesReplaced("out/ranks");
  }

  @ParameterizedTest
  @ValueSource(strings = {"o*/ranks", "links", "links/table", "links/../out/ranks"})
  void aJobRefusesItThroughAGlobOrLink(String location) throws IOException {
    replaceOutputOnHostsThatStop();
    removeWorkers(2, 3);
    for (int host = 0; host < 2; host++) {
      Path links = Files.createDirectory(getPath(host, "links"));
      Files.createSymbolicLink(links.resolve("table"), Path.of("../out/ranks"));
    }
    inputOptions.put("file-count", "any");
    assertThat(runOnLocation(location).getFailure().getMessage())
        .containsAnyOf("a later export has replaced", "was removed");
    inputOptions.put("file-count", "2");

    assertRefusesReplaced(location);
  }

  @Test
  void noFileCountOrPartialCopyMakesAJobReadIt() throws IOException {
    replaceOutputOnHostsThatStop();
    writeManifest(2);
    int partCount = Files.readAllLines(getOutput(0).resolve("_GENERATION_PARTS")).size();

    for (String fileCount : List.of(Integer.toString(partCount), "any")) {
      inputOptions.put("file-count", fileCount);
      assertThat(runOnTable("ranks").getFailure().getMessage())
          .contains("a later export has replaced");
    }
    inputOptions.clear();
    Files.writeString(getOutput(1).resolve("_INODE"), "0\n");
    assertRefusesReplaced("out/ranks");
  }

  /** An added file prevents the deletion of the stale directories, as a read-only disk does. */
  @Test
  void aJobRefusesItOnHostsThatCannotDeleteIt() throws IOException {
    exportOnHostPair(0);
    for (int host = 0; host < 2; host++) {
      Files.createFile(getOutput(host).resolve("report.csv"));
    }
    exportOnHostPair(2);
    restartOnly(0, 1, 2, 3);
    assertThat(readGeneration(0, "out")).isLessThan(readGeneration(2, "out"));
    assertReadsWholeTable("ranks");

    stopWorkers(2, 3);
    removeWorkers(2, 3);

    assertRefusesReplaced("out/ranks");
    assertThat(findRecord("out").orElseThrow().getGeneration()).isEqualTo(readGeneration(2, "out"));
  }

  @Test
  void aJobRefusesItAfterTheHostsOfTheHighestAreRemoved() throws IOException {
    replaceOutputOnHostsThatStop();
    writeManifest(2);

    removeWorkers(2, 3);

    assertRefusesReplaced("out/ranks");
  }

  @Test
  void aJobReadsItAtAnotherPath() throws IOException {
    replaceOutputOnHostsThatStop();
    for (int host = 0; host < 2; host++) {
      movePath(host, "out", "archive");
    }

    assertHasRowsOfTables(runOnLocation("archive/ranks"), 1);
  }

  @Test
  void aJobReadsACopyOnlyAfterTheOutputIsDeleted() throws IOException {
    replaceOutputOnHostsThatStop();
    writeManifest(2);
    for (int host = 0; host < 2; host++) {
      Files.writeString(getOutput(host).resolve("_INODE"), "0\n");
    }
    assertRefusesReplaced("out/ranks");

    deleteOutput("out");

    assertReadsWholeTable("ranks");
  }

  @Test
  void aJobRefusesItAfterItWasRestoredOnAHostOfItsReplacement() throws IOException {
    exportOnHostPair(0);
    writeManifest(2);
    movePath(1, "out", "archive");
    exportOnHostPair(1);
    restartOnly(0, 1);
    movePath(1, "out", "rejected");
    movePath(1, "archive", "out");

    assertRefusesReplaced("out/ranks");
  }

  @Test
  void aJobRefusesFilesWithoutAGenerationAtARecordedPath() throws IOException {
    replaceOutputOnHostsThatStop();
    writeManifest(2);
    for (int host = 0; host < 2; host++) {
      Files.delete(getOutput(host).resolve("_GENERATION"));
    }

    assertRefusesReplaced("out/ranks");
  }

  @Test
  void onlyAWarmStartToAToleranceReadsIt() {
    replaceOutputOnHostsThatStop();

    assertCompletesCorrectly(submitJob(createWarmStartSpec("out", Map.of())));
    JobView withRounds =
        awaitEnd(submitJob(createWarmStartSpec("out", Map.of()).putParameters("rounds", "1")));

    assertThat(withRounds.getFailure().getMessage()).contains("a later export has replaced");
  }

  private void assertRefusesReplaced(String location) {
    assertThat(runOnLocation(location).getFailure().getMessage())
        .contains("a later export has replaced");
  }

  private void replaceOutputOnHostsThatStop() {
    exportOnHostPair(0);
    exportOnHostPair(2);
    restartOnly(0, 1);
  }

  private void exportOnHostPair(int firstHost) {
    restartOnly(firstHost, firstHost + 1);
    sourceJob = awaitEnd(submitJob(workload.createSpec()));
    exportResult();
  }
}
