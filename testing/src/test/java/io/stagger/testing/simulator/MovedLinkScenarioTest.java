package io.stagger.testing.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.core.OutputQuery;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each night is exported through the link {@code current}, which then moves to another night. */
class MovedLinkScenarioTest extends OutputScenario {
  private static final String LINKED_OUTPUT = "current/out";
  private static final String FIRST_OUTPUT = "night-1/out";

  @BeforeEach
  void exportFirstNight(@TempDir Path root) throws IOException {
    startHosts(3, 3, root);
    // The files' times are not simulated, so every host's clock is behind the leader's.
    cluster
        .listCoordinators()
        .forEach(node -> node.getProcess().setClockOffset(Duration.ofDays(100 * 365)));
    setLink("night-1");
    exportCentroids(LINKED_OUTPUT);
    simulator.runFor(Duration.ofSeconds(2));
  }

  @Test
  void aLookupRefusesALinkThatWasMovedBack() throws IOException {
    setLink("night-2");
    long generation = exportCentroids(LINKED_OUTPUT);
    assertThat(lookUpOutput().output().getGeneration()).isEqualTo(generation);

    setLink("night-1");

    assertThatThrownBy(this::lookUpOutput).hasMessageContaining("name one by its real path");
  }

  @Test
  void aLookupThroughALinkNeedsNoWorker() {
    long generation = findRecord(LINKED_OUTPUT).orElseThrow().getGeneration();

    cluster.listWorkers().forEach(worker -> worker.getProcess().pause());

    assertThat(lookUpOutput().output().getGeneration()).isEqualTo(generation);
  }

  @Test
  void aDeletionRemovesTheEarlierTargetOfTheLink() throws IOException {
    setLink("night-2");
    exportCentroids(LINKED_OUTPUT);

    assertThat(deleteOutput(FIRST_OUTPUT)).isEmpty();

    for (int host = 0; host < 3; host++) {
      assertThat(getPath(host, FIRST_OUTPUT)).doesNotExist();
      assertThat(getPath(host, "night-2/out/job.json")).exists();
    }
  }

  @Test
  void aReturningWorkerDeletesWhatWasReplacedAtTheEarlierTarget() throws IOException {
    stopWorkers(2);
    exportCentroids(LINKED_OUTPUT);
    setLink("night-2");

    restartOnly(0, 1, 2);

    assertThat(getPath(2, FIRST_OUTPUT)).doesNotExist();
  }

  @Test
  void aRestoreFindsALaterGenerationAtTheEarlierTarget() throws IOException {
    var backup = cluster.getConsensus().takeBackup();
    long generation = exportCentroids(LINKED_OUTPUT);
    setLink("night-2");
    long lastGeneration = exportCentroids(LINKED_OUTPUT);
    simulator.runFor(Duration.ofSeconds(2));

    restoreBackup(backup, 0, 1, 2);

    assertThat(findRecord(FIRST_OUTPUT).orElseThrow().getGeneration()).isEqualTo(generation);
    assertThat(findRecord(LINKED_OUTPUT).orElseThrow().getGeneration()).isEqualTo(lastGeneration);
  }

  /** The order decides which locations a worker forgets, and a restart repeats every record. */
  @Test
  void aWorkerStoresItsLocationsInTheOrderOfTheirExports() throws IOException {
    for (String name : List.of("first", "second", "first")) {
      exportCentroids(name);
    }
    simulator.runFor(Duration.ofSeconds(2));

    restartOnly(0, 1, 2);

    var disk = cluster.listWorkers().getFirst().getDisk();
    String name =
        disk.listFiles().stream()
            .filter(file -> file.startsWith("output-locations-"))
            .findAny()
            .orElseThrow();
    byte[] content = new byte[(int) disk.getFileSize(name)];
    disk.readFile(name, 0, MemorySegment.ofArray(content));
    assertThat(new String(content, UTF_8))
        .containsSubsequence(getLocation("second"), getLocation("first"));
  }

  private Match lookUpOutput() {
    var query = new OutputQuery.ByPath(List.of(getLocation(LINKED_OUTPUT)), true, false);
    return client.call(service -> service.listOutputs(query)).getFirst();
  }

  private void setLink(String target) throws IOException {
    for (int host = 0; host < 3; host++) {
      Files.createDirectories(getPath(host, target));
      Files.deleteIfExists(getPath(host, "current"));
      Files.createSymbolicLink(getPath(host, "current"), Path.of(target));
    }
  }
}
