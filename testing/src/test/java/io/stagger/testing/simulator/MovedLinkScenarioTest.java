package io.stagger.testing.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.OutputQuery;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.PublicationAttempt;
import io.stagger.transport.proto.PublishedOutput;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aLookupThroughALinkIsRefusedWhileNoWorkerAnswers() {
    cluster.listWorkers().forEach(worker -> worker.getProcess().pause());

    var reply = cluster.findLeader().getService().listOutputs(createQuery());
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(reply.exceptionNow())
        .isInstanceOfSatisfying(
            StaggerException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.REFUSED));
  }

  @Test
  void aDeletionRefusesALinkThatHasMovedToAnEmptyNight() throws IOException {
    setLink("night-2");

    assertThatThrownBy(() -> deleteOutput(LINKED_OUTPUT)).hasMessageContaining("real path");

    assertThat(findRecord(FIRST_OUTPUT).orElseThrow().getIsDeleted()).isFalse();
    assertThat(getPath(0, FIRST_OUTPUT + "/job.json")).exists();
  }

  @Test
  void aDeletionRefusesALinkThatOneMachineHasNotMoved() throws IOException {
    setLink("night-2");
    setLink(2, "night-1");

    assertThatThrownBy(() -> deleteOutput(LINKED_OUTPUT)).hasMessageContaining("real path");

    for (int host = 0; host < 3; host++) {
      assertThat(getPath(host, FIRST_OUTPUT + "/job.json")).exists();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anExportThroughOneOutdatedLinkLeavesTheEarlierNightItsRecord(int outdatedHost)
      throws IOException {
    long firstGeneration = findRecord(FIRST_OUTPUT).orElseThrow().getGeneration();
    setLink("night-2");
    setLink(outdatedHost, "night-1");
    long generation = exportCentroids(LINKED_OUTPUT);

    assertThat(findRecord(FIRST_OUTPUT).orElseThrow().getGeneration()).isEqualTo(firstGeneration);
    deleteOutput(FIRST_OUTPUT);
    simulator.runFor(Duration.ofSeconds(2));

    for (int host = 0; host < 3; host++) {
      assertThat(readGeneration(host, LINKED_OUTPUT)).isEqualTo(generation);
    }
  }

  @Test
  void anOverwriteAfterOneMachineHasMovedItsDirectoryReplacesTheRecord() throws IOException {
    assertOverwriteAfterMoveReplacesRecord(2);
  }

  private void assertOverwriteAfterMoveReplacesRecord(int host) throws IOException {
    setLink(host, "night-2");
    movePath(host, FIRST_OUTPUT, LINKED_OUTPUT);

    long generation = exportCentroids(LINKED_OUTPUT);

    assertThat(findRecord(FIRST_OUTPUT).orElseThrow().getGeneration()).isEqualTo(generation);
  }

  @Test
  void anOverwriteAfterTheRootHasMovedItsDirectoryReplacesTheRecord() throws IOException {
    assertOverwriteAfterMoveReplacesRecord(0);
  }

  @Test
  void anOverwriteAfterTheRootHasLostItsDiskBehindTheLinkReplacesTheRecord() throws IOException {
    setLink(0, "night-2");
    movePath(0, "night-1", "lost");

    long generation = exportCentroids(LINKED_OUTPUT);

    assertThat(findRecord(FIRST_OUTPUT).orElseThrow().getGeneration()).isEqualTo(generation);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true"})
  void anAlternatingLinkThatOneMachineHasNotMovedBackReplacesTheFirstRecord(
      int outdatedHost, boolean isSecondDeleted) throws IOException {
    setLink("night-2");
    long secondGeneration = exportCentroids(LINKED_OUTPUT);
    if (isSecondDeleted) {
      deleteOutput("night-2/out");
    }
    setLink("night-1");
    setLink(outdatedHost, "night-2");

    long generation = exportCentroids(LINKED_OUTPUT);

    assertThat(findRecord(FIRST_OUTPUT).orElseThrow().getGeneration()).isEqualTo(generation);
    assertThat(findRecord("night-2/out").orElseThrow().getGeneration()).isEqualTo(secondGeneration);
  }

  @ParameterizedTest
  @ValueSource(strings = {"night-2", "night-3"})
  void aRootThatReturnsWithAnOutdatedLinkTakesNoEarlierRecord(String target) throws IOException {
    long firstGeneration = findRecord(FIRST_OUTPUT).orElseThrow().getGeneration();
    stopWorkers(0);
    setLink("night-2");
    exportCentroids(LINKED_OUTPUT);
    setLink(target);
    setLink(0, "night-1");
    restartOnly(0, 1, 2);

    long generation = exportCentroids(LINKED_OUTPUT);

    assertThat(findRecord(FIRST_OUTPUT).orElseThrow().getGeneration()).isEqualTo(firstGeneration);
    assertThat(findRecord(target + "/out").orElseThrow().getGeneration()).isEqualTo(generation);
  }

  @Test
  void anExportFromAnOutdatedRootLeavesTheEarlierNightItsRecord() throws IOException {
    long firstGeneration = findRecord(FIRST_OUTPUT).orElseThrow().getGeneration();
    setLink(2, "night-2");

    exportCentroids(LINKED_OUTPUT);

    assertThat(findRecord(FIRST_OUTPUT).orElseThrow().getGeneration()).isEqualTo(firstGeneration);
  }

  @Test
  void aDeletionRemovesNothingOutsideTheNamedPath() throws IOException {
    setLink(1, "night-2");
    setLink(2, "night-3");
    long generation = exportCentroids(LINKED_OUTPUT);

    deleteOutput(FIRST_OUTPUT);
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(readGeneration(1, LINKED_OUTPUT)).isEqualTo(generation);
    assertThat(readGeneration(2, LINKED_OUTPUT)).isEqualTo(generation);
  }

  @Test
  void aNightThatHasReplacedACopyOfAnotherStaysDistinctFromIt() throws IOException {
    setLink("night-2");
    for (int host = 0; host < 3; host++) {
      Path source = getPath(host, FIRST_OUTPUT);
      Path copy = getPath(host, "night-2/out");
      try (var files = Files.walk(source)) {
        for (Path file : files.toList()) {
          Files.copy(file, copy.resolve(source.relativize(file)));
        }
      }
    }
    exportCentroids(LINKED_OUTPUT);
    setLink("night-1");

    assertThat(deleteOutput("night-2/out")).isEmpty();

    assertThat(getPath(0, FIRST_OUTPUT + "/job.json")).exists();
    assertThatThrownBy(this::lookUpOutput).hasMessageContaining("name one by its real path");
  }

  @Test
  void aDeletionFindsTheTargetOfAReportedOutput() throws IOException {
    var backup = cluster.getConsensus().takeBackup();
    setLink("night-2");
    exportCentroids(LINKED_OUTPUT);
    simulator.runFor(Duration.ofSeconds(2));
    restoreBackup(backup, 0, 1, 2);
    setLink("night-3");

    assertThat(deleteOutput("night-2/out")).isEmpty();

    assertThat(getPath(0, "night-2/out")).doesNotExist();
  }

  @Test
  void aRestoreKeepsTheDeletionOfTheLinksTarget(@TempDir Path data) throws IOException {
    for (var worker : cluster.listWorkers()) {
      worker.setDataDirectory(Files.createDirectory(data.resolve(worker.getHost())));
    }
    restartOnly(0, 1, 2);
    setLink("night-2");
    exportCentroids(LINKED_OUTPUT);
    var backup = cluster.getConsensus().takeBackup();
    deleteOutput(FIRST_OUTPUT);
    simulator.runFor(Duration.ofSeconds(2));
    setLink("night-1");

    restoreBackup(backup, 0, 1, 2);

    assertThat(findRecord(FIRST_OUTPUT).orElseThrow().getIsDeleted()).isTrue();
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredExportDoesNotFollowALinkThatWasMovedBack(boolean isHostRemoved) throws IOException {
    long firstGeneration = readGeneration(0, FIRST_OUTPUT);
    setLink("night-2");
    long generation = exportCentroids(LINKED_OUTPUT);
    Backup backup = takeBackupAtLastRecord();
    setLink("night-1");

    if (isHostRemoved) {
      restoreBackup(backup, 0, 1);
      removeWorkers(2);
    } else {
      restoreBackup(backup, 0, 1, 2);
    }
    simulator.runFor(Duration.ofMinutes(3));

    assertThat(readGeneration(0, FIRST_OUTPUT)).isEqualTo(firstGeneration);
    PublishedOutput second = findRecord("night-2/out").orElseThrow();
    assertThat(readGeneration(0, "night-2/out")).isEqualTo(second.getGeneration());
    assertThat(second.getAttemptsList()).allMatch(PublicationAttempt::getHasEnded);
    assertThat(second.getGeneration() > generation).isEqualTo(isHostRemoved);
  }

  @Test
  void aRestoredExportKeepsANightThatWasRenamedToItsPath() throws IOException {
    long firstGeneration = readGeneration(0, FIRST_OUTPUT);
    setLink("night-2");
    exportCentroids(LINKED_OUTPUT);
    Backup backup = takeBackupAtLastRecord();
    for (int host = 0; host < 3; host++) {
      movePath(host, "night-2", "withdrawn");
      movePath(host, "night-1", "night-2");
    }

    restoreBackup(backup, 0, 1, 2);
    simulator.runFor(Duration.ofMinutes(3));

    assertThat(readGeneration(0, LINKED_OUTPUT)).isEqualTo(firstGeneration);
    assertThat(findRecord("night-2/out").orElseThrow().getAttemptsList())
        .allMatch(PublicationAttempt::getHasEnded);
  }

  /** Returns the log up to the commit that has recorded the last export. */
  private Backup takeBackupAtLastRecord() {
    Backup latest = cluster.getConsensus().takeBackup();
    List<LogEntry> entries = latest.entries().stream().map(LogInvariants::parseEntry).toList();
    int index = entries.size() - 1;
    while (!entries.get(index).getCommit().getRequest().getManifest().getConfirmsOutput()) {
      index--;
    }
    return new Backup(latest.entries().subList(0, index + 1), latest.term());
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
    return client.call(service -> service.listOutputs(createQuery())).getFirst();
  }

  private OutputQuery createQuery() {
    return new OutputQuery.ByPath(List.of(getLocation(LINKED_OUTPUT)), true, false);
  }

  private void setLink(String target) throws IOException {
    for (int host = 0; host < 3; host++) {
      setLink(host, target);
    }
  }

  private void setLink(int host, String target) throws IOException {
    Files.createDirectories(getPath(host, target));
    Files.deleteIfExists(getPath(host, "current"));
    Files.createSymbolicLink(getPath(host, "current"), Path.of(target));
  }
}
