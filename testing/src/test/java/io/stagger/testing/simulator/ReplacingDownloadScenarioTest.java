package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.output.GenerationGuard;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.PublishedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Downloads refuse the directories of an output on the workers. One that an earlier release's
 * client has written there changes no record, so every machine still gets the same centroids.
 */
class ReplacingDownloadScenarioTest extends OutputScenario {
  private Backup emptyBackup;
  private long generation;

  @BeforeEach
  void createOutput(@TempDir Path root) throws IOException {
    startHosts(4, 4, root);
    emptyBackup = cluster.getConsensus().takeBackup();
    generation = exportCentroids("out");
  }

  @Test
  void aDownloadRefusesAPartUnderAnyName() throws IOException {
    Files.writeString(getPath(1, "out/_INODE"), "0\n");
    movePath(2, "out", "renamed");
    Files.createDirectory(getPath(3, "experiment"));
    movePath(3, "out", "experiment/out");

    List<String> names = List.of("out", "out", "renamed", "experiment/out");
    for (int host = 0; host < names.size(); host++) {
      var guard = new GenerationGuard(getPath(host, names.get(host)).toString());
      assertThatThrownBy(guard::checkDirectory).hasMessageContaining("stagger output delete");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"up", "down", "silent", "removed", "moved away", "repeated", "beside a copy"})
  void aDownloadOnOneHostChangesNoLookup(String state) throws IOException {
    replaceByDownload(3, "out");
    switch (state) {
      case "up" -> {}
      case "down" -> stopWorkers(3);
      case "silent" -> {
        cluster.listWorkers().get(3).getProcess().pause();
        simulator.runFor(Duration.ofSeconds(2));
      }
      case "removed" -> {
        stopWorkers(3);
        removeWorkers(3);
        stopWorkers(2);
      }
      case "moved away" -> {
        movePath(3, "out", "experiment");
        stopWorkers(1);
      }
      case "repeated" -> {
        replaceByDownload(2, "out");
        simulator.runFor(Duration.ofSeconds(1));
        replaceByDownload(3, "out");
        stopWorkers(3);
      }
      case "beside a copy" -> {
        Files.writeString(getPath(1, "out/_INODE"), "0\n");
        stopWorkers(3);
      }
      default -> throw new IllegalArgumentException(state);
    }

    for (String name : List.of("out", "out/centroids", "out/centroids/part-000000000000.npy")) {
      assertThat(findRecord(name).orElseThrow().getGeneration()).isEqualTo(generation);
    }
    assertReadsLastCentroids("out");
  }

  @ParameterizedTest
  @ValueSource(strings = {"renamed", "experiment/out"})
  void aDownloadOverAMovedPartDoesNotOutdateTheOriginalPath(String name) throws IOException {
    Files.createDirectory(getPath(3, "experiment"));
    movePath(3, "out", name);
    replaceByDownload(3, name);
    stopWorkers(3);

    assertReadsLastCentroids("out");
    assertThat(findRecord(name)).isEmpty();
  }

  @Test
  void aRenamedOutputHasNoRecordAtItsNewPath() throws IOException {
    for (int host = 0; host < 4; host++) {
      movePath(host, "out", "current");
    }
    replaceByDownload(3, "current");
    stopWorkers(3);

    assertThat(findRecord("current")).isEmpty();
    assertReadsLastCentroids("out");
  }

  @Test
  void aDownloadAfterARestoreDoesNotHideTheReportedGeneration() throws IOException {
    restoreBackup(emptyBackup, 0, 1, 2, 3);
    replaceByDownload(3, "out");
    stopWorkers(3);

    PublishedOutput record = findRecord("out").orElseThrow();
    assertThat(record.getGeneration()).isEqualTo(generation);
    assertThat(record.hasCentroids()).isFalse();
  }
}
