package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.simulation.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deletion removes only the directories that are at the path while the request runs. */
class OutputDeletionScenarioTest extends OutputScenario {
  private static final String OUTPUT = "data/out";

  @BeforeEach
  void exportOnThreeHosts(@TempDir Path root) throws IOException {
    startHosts(3, 3, root);
    // The files' times are not simulated, so every host's clock is behind the leader's.
    cluster
        .listCoordinators()
        .forEach(node -> node.getProcess().setClockOffset(Duration.ofDays(100 * 365)));
    exportJob(awaitEnd(submitJob(workload.createSpec())).getId(), OUTPUT);
    simulator.runFor(Duration.ofSeconds(2));
  }

  @Test
  void theDirectoriesAreGoneWhenTheRequestReturns() {
    assertThat(deleteOutput(OUTPUT)).isEmpty();

    for (int host = 0; host < 3; host++) {
      assertThat(getPath(host, "data")).isEmptyDirectory();
    }
  }

  @Test
  void aRepeatedDeletionOfALinkReachesAHostThatWasDown() throws IOException {
    for (int host = 0; host < 3; host++) {
      Path target = Files.createDirectory(getPath(host, "target"));
      Files.createSymbolicLink(getPath(host, "link"), target.getFileName());
    }
    exportJob(awaitEnd(submitJob(workload.createSpec())).getId(), "link");
    stopWorkers(2);
    deleteOutput("link");
    restartOnly(0, 1, 2);

    assertThat(deleteOutput("link")).isEmpty();

    assertThat(getPath(2, "target")).doesNotExist();
  }

  @Test
  void aDeletionNamesAHostWhoseDirectoryWasMovedBehindALink() throws IOException {
    movePath(2, "data", "volume");
    Files.createSymbolicLink(getPath(2, "data"), Path.of("volume"));

    assertThat(deleteOutput(OUTPUT)).containsExactly("host-2");

    assertThat(getPath(2, OUTPUT + "/job.json")).exists();
  }

  @Test
  void aDeletionFollowsEachMachinesLink() throws IOException {
    for (int host = 0; host < 3; host++) {
      Path target = Files.createDirectory(getPath(host, "disk-" + host));
      Files.createSymbolicLink(getPath(host, "link"), target.getFileName());
    }
    exportJob(awaitEnd(submitJob(workload.createSpec())).getId(), "link/out");

    deleteOutput("link/out");

    for (int host = 0; host < 3; host++) {
      assertThat(getPath(host, "link/out")).doesNotExist();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", OUTPUT})
  void aReturningWorkerKeepsWhatWasMovedAwayAndBack(String movedPath) throws IOException {
    stopWorkers(2);

    deleteWhileMovedAway(movedPath);
    restartOnly(0, 1, 2);

    assertThat(getPath(2, OUTPUT + "/job.json")).exists();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 30})
  void aRunningOrPausedWorkerKeepsWhatWasMovedAwayAndBack(int pauseSeconds) throws IOException {
    SimulatedProcess process = cluster.listWorkers().get(2).getProcess();
    if (pauseSeconds > 0) {
      process.pause();
    }

    deleteWhileMovedAway("data");
    simulator.runFor(Duration.ofSeconds(pauseSeconds));
    process.resume();
    simulator.runFor(Duration.ofSeconds(45));

    assertThat(getPath(2, OUTPUT + "/job.json")).exists();
  }

  @Test
  void aRepeatRemovesTheDirectoryOfAHostThatWasDown() {
    stopWorkers(2);
    assertThat(deleteOutput(OUTPUT)).containsExactly("host-2");
    restartOnly(0, 1, 2);

    deleteOutput(OUTPUT);

    assertThat(getPath(2, "data")).isEmptyDirectory();
  }

  @Test
  void anEarlierGenerationThatAHostHasKeptIsRemovedToo() throws IOException {
    stopWorkers(2);
    Files.writeString(getPath(2, OUTPUT + "/notes.txt"), "text");
    exportJob(awaitEnd(submitJob(workload.createSpec())).getId(), OUTPUT);
    restartOnly(0, 1, 2);
    assertThat(deleteOutput(OUTPUT)).containsExactly("host-2");
    Files.delete(getPath(2, OUTPUT + "/notes.txt"));

    assertThat(deleteOutput(OUTPUT)).isEmpty();

    assertThat(getPath(2, "data")).isEmptyDirectory();
  }

  @Test
  void aDirectoryWithAnAddedFileStaysUntilARepeat() throws IOException {
    Files.writeString(getPath(1, OUTPUT + "/notes.txt"), "text");
    assertThat(deleteOutput(OUTPUT)).containsExactly("host-1");
    Files.delete(getPath(1, OUTPUT + "/notes.txt"));

    deleteOutput(OUTPUT);

    assertThat(getPath(1, "data")).isEmptyDirectory();
  }

  private void deleteWhileMovedAway(String movedPath) throws IOException {
    movePath(2, movedPath, "archive");
    deleteOutput(OUTPUT);
    movePath(2, "archive", movedPath);
  }
}
