package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.formats.output.ExportOptions;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup has an unfinished overwrite, whose result is on workers that miss the lost history. */
class RestoredExportScenarioTest extends CoordinatorScenario {
  @TempDir Path root;
  private List<WorkerSlot> resultWorkers;
  private List<WorkerSlot> otherWorkers;
  private Path output;
  private JobView oldJob;

  /** Null if the hosts share {@link #output}. */
  private @Nullable MachineLocalDirectory disks;

  @BeforeEach
  void createWorkers() {
    createCluster(4, 4, 1L << 32);
    output = root.resolve("out");
    resultWorkers = cluster.listWorkers().subList(0, 2);
    otherWorkers = cluster.listWorkers().subList(2, 4);
  }

  /** Returns the id of that export. */
  private String restoreBackupWithUnfinishedExport() {
    String oldExportId = submitUnfinishedExport();
    loseHistoryWithLaterOutput(oldExportId);
    return oldExportId;
  }

  private String submitUnfinishedExport() {
    startNodes(cluster.listCoordinators());
    startNodes(resultWorkers);
    oldJob = awaitEnd(submitJob(workload.createSpec()));
    String oldExportId = submitExport(oldJob.getId(), "old");
    resultWorkers.forEach(WorkerSlot::losePower);
    return oldExportId;
  }

  private void loseHistoryWithLaterOutput(String oldExportId) {
    Backup backup = cluster.getConsensus().takeBackup();

    client.call(service -> service.cancelJob(oldExportId));
    startNodes(otherWorkers);
    awaitEnd(submitExport(awaitEnd(submitJob(workload.createSpec())).getId(), "later"));
    assertLaterOutput();

    restoreCoordinators(backup);
  }

  private void restoreCoordinators(Backup backup) {
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().restoreBackup(backup);
    startNodes(cluster.listCoordinators());
  }

  @Test
  void aLaterOutputStaysIfWorkersThatSawTheLostHistoryStartFirst() {
    restoreBackupWithUnfinishedExport();

    startNodes(otherWorkers);
    startNodes(resultWorkers);

    assertLaterOutput();
  }

  @Test
  void aLaterOutputStaysIfWorkersThatMissedTheLostHistoryStartFirst() {
    String exportId = restoreBackupWithUnfinishedExport();

    startNodes(resultWorkers);
    startNodes(otherWorkers);

    assertLaterOutput();
    assertThat(awaitEnd(exportId).getFailure().getMessage()).contains("newer than this export");
    assertThat(root.toFile().list()).containsOnly("out");
  }

  @Test
  void aLaterOutputStaysOnTheDisksOfHostsThatStartLast() throws IOException {
    resumeRestoredExportOnWorkers();

    assertLaterOutput();
  }

  @Test
  void aLaterOutputOnHostsThatStartLastKeepsTheHighestGeneration() throws IOException {
    resumeRestoredExportOnWorkers();

    assertThat(readGeneration("host-0")).isLessThan(readGeneration("host-3"));
  }

  @Test
  void aNewExportAfterTheRestoreExceedsTheGenerationsOfTheLostHistory() throws IOException {
    createLocalDisks();
    restoreBackupWithUnfinishedExport();
    startNodes(resultWorkers);

    awaitEnd(submitExport(awaitEnd(submitJob(workload.createSpec())).getId(), "new"));

    assertThat(readGeneration("host-0")).isGreaterThan(readGeneration("host-3"));
  }

  @Test
  void aLaterOutputKeepsAHigherGenerationThanAnOvertakenExport() throws IOException {
    createLocalDisks();
    for (WorkerSlot worker : otherWorkers) {
      Files.createSymbolicLink(mountOutput(worker.getHost()).resolveSibling("alias"), Path.of("."));
    }
    String oldExportId = submitUnfinishedExport();
    startNodes(otherWorkers);
    String overtakingJobId = awaitEnd(submitJob(workload.createSpec())).getId();
    awaitEnd(submitExport(overtakingJobId, "overtaking", output.resolveSibling("alias/out")));
    loseHistoryWithLaterOutput(oldExportId);

    startNodes(resultWorkers);
    startNodes(otherWorkers);

    assertThat(readGeneration("host-0")).isLessThan(readGeneration("host-3"));
  }

  @Test
  void aLaterOutputKeepsAHigherGenerationThanAnExportThatWasOvertakenWhileItRan()
      throws IOException {
    createLocalDisks();
    for (WorkerSlot worker : resultWorkers) {
      Files.createSymbolicLink(mountOutput(worker.getHost()).resolveSibling("alias"), Path.of("."));
    }
    startNodes(cluster.listCoordinators());
    startNodes(resultWorkers);
    String sourceJobId = awaitEnd(submitJob(workload.createSpec())).getId();
    // Delays only the first task of this export, by 1 to 20 s.
    resultWorkers.getLast().getProcess().setSlowdown(10_000);
    String oldExportId = submitExport(sourceJobId, "old");
    simulator.runFor(Duration.ofMillis(50));
    resultWorkers.getLast().getProcess().setSlowdown(1);
    assertThat(getExportStage(oldExportId).isRunning()).isTrue();
    long firstGeneration = getExportStage(oldExportId).job().getLastGeneration();
    submitExport(sourceJobId, "overtaking", output.resolveSibling("alias/out"));
    simulator.runUntil(
        () -> getExportStage(oldExportId).job().getLastGeneration() != firstGeneration,
        Duration.ofSeconds(30));
    assertThat(mountOutput("host-0").resolve("job.json")).content().contains("overtaking");
    resultWorkers.forEach(WorkerSlot::losePower);
    // The restored export would fail on a host that has a newer output.
    for (WorkerSlot worker : resultWorkers) {
      Files.move(mountOutput(worker.getHost()), output.resolveSibling("archive"));
    }
    loseHistoryWithLaterOutput(oldExportId);

    startNodes(resultWorkers);
    assertThat(awaitEnd(oldExportId).getFailure().getMessage()).isEmpty();

    assertThat(readGeneration("host-0")).isLessThan(readGeneration("host-3"));
  }

  @Test
  void aLaterOutputKeepsAHigherGenerationThanAnExportOfAnEarlierRelease() throws IOException {
    restoreExportOfEarlierRelease();

    startNodes(resultWorkers);
    startNodes(otherWorkers);

    assertThat(readGeneration("host-0")).isPositive().isLessThan(readGeneration("host-3"));
  }

  @Test
  void aLaterOutputOfAnEarlierReleaseKeepsAHigherGeneration() throws IOException {
    assertKeepsLaterOutputOfEarlierRelease(/* isDeclared= */ true);
  }

  @Test
  @ExpectedToFail("No running worker has seen the lost history, so the export resumes.")
  void aLaterOutputOfAnEarlierReleaseKeepsAHigherGenerationAfterAnUndeclaredRestore()
      throws IOException {
    assertKeepsLaterOutputOfEarlierRelease(/* isDeclared= */ false);
  }

  private void assertKeepsLaterOutputOfEarlierRelease(boolean isDeclared) throws IOException {
    restoreExportOfEarlierRelease();
    long backupNextScope = cluster.findLeader().getState().listScopeRanges().get(1).getNextScope();
    for (WorkerSlot worker : otherWorkers) {
      Files.writeString(
          mountOutput(worker.getHost()).resolve("_GENERATION"), (backupNextScope + 1) + "\n");
    }
    if (isDeclared) {
      cluster.listNodes().forEach(NodeSlot::losePower);
      cluster.getConsensus().declareRestore(cluster.getConsensus().takeBackup());
      startNodes(cluster.listCoordinators());
    }

    startNodes(resultWorkers);
    startNodes(otherWorkers);

    assertThat(readGeneration("host-0")).isLessThan(readGeneration("host-3"));
    assertLaterOutput();
  }

  private void restoreExportOfEarlierRelease() throws IOException {
    createLocalDisks();
    restoreBackupWithUnfinishedExport();
    Backup backup = cluster.getConsensus().takeBackup();
    List<byte[]> entries = new ArrayList<>();
    for (byte[] entry : backup.entries()) {
      entries.add(
          LogEntry.parseFrom(entry).toBuilder().clearReservesGenerations().build().toByteArray());
    }
    restoreCoordinators(new Backup(entries, backup.term()));
  }

  /** Simulated elections occur at multiples of 400 ms, so both histories compute the same step. */
  @Test
  void anExportThatRunsOnDisjointHostsInTwoHistoriesHasEachRowOnce() throws IOException {
    createLocalDisks();
    String exportId = submitUnfinishedExport();
    Backup backup = cluster.getConsensus().takeBackup();

    for (int index = 0; index < 2; index++) {
      restoreCoordinators(backup);
      startNodes(List.of(resultWorkers.get(index), otherWorkers.get(index)));
      assertThat(awaitEnd(exportId).getFailure().getMessage()).isEmpty();
    }

    assertThat(countRowsOfHighestGeneration())
        .isEqualTo((int) oldJob.getSummary().getMetricsOrThrow("vertexCount"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredExportLeavesTheOutputThatItHasPublishedInTheLostHistory(
      boolean isRepeatedInLostHistory) throws IOException {
    Backup backup = completeExportAfterBackup();
    if (isRepeatedInLostHistory) {
      assertThat(awaitEnd(submitRepeatableExport()).hasFailure()).isFalse();
    }
    long publishedGeneration = readGeneration("host-0");

    restoreCoordinators(backup);
    startNodes(List.of(resultWorkers.getFirst(), otherWorkers.getFirst()));
    awaitActiveJobs();

    assertThat(readGeneration("host-0")).isEqualTo(publishedGeneration);
    startNodes(cluster.listWorkers());
    assertThat(countRowsOfHighestGeneration())
        .isEqualTo((int) oldJob.getSummary().getMetricsOrThrow("vertexCount"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theGenerationOfARestoredExportStaysBelowALaterOutput(boolean isRepeatedInLostHistory)
      throws IOException {
    Backup backup = completeExportAfterBackup();
    if (isRepeatedInLostHistory) {
      assertThat(awaitEnd(submitRepeatableExport()).hasFailure()).isFalse();
    }
    long publishedGeneration = readGeneration("host-0");
    resultWorkers.forEach(WorkerSlot::losePower);
    startNodes(otherWorkers);
    awaitEnd(submitExport(awaitEnd(submitJob(workload.createSpec())).getId(), "later"));

    restoreCoordinators(backup);
    startNodes(resultWorkers);
    awaitActiveJobs();

    assertThat(readGeneration("host-0"))
        .isEqualTo(publishedGeneration)
        .isLessThan(readGeneration("host-3"));
  }

  /** Returns a backup with an unfinished export, which {@link #resultWorkers} then complete. */
  private Backup completeExportAfterBackup() throws IOException {
    createLocalDisks();
    startNodes(cluster.listCoordinators());
    startNodes(resultWorkers);
    oldJob = awaitEnd(submitJob(workload.createSpec()));
    awaitEnd(submitRepeatableExport());
    String exportId = submitRepeatableExport();
    resultWorkers.forEach(WorkerSlot::losePower);
    Backup backup = cluster.getConsensus().takeBackup();
    restoreCoordinators(backup);
    startNodes(resultWorkers);
    assertThat(awaitEnd(exportId).getFailure().getMessage()).isEmpty();
    return backup;
  }

  private JobStage getExportStage(String exportId) {
    return JobStage.getLastStage(cluster.findLeader().getState().getJobs().getJob(exportId));
  }

  private void awaitActiveJobs() {
    List.copyOf(cluster.findLeader().getState().getJobs().listActiveJobs())
        .forEach(job -> awaitEnd(job.getId()));
  }

  private String submitRepeatableExport() {
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setSourceJobId(oldJob.getId())
            .setLocation(output.toString())
            .putOptions(ExportOptions.ON_WORKERS, "true")
            .putOptions(
                ExportOptions.JOB_JSON,
                "{\"id\": \"%s\", \"globalRounds\": 1}".formatted(oldJob.getId()));
    return submitJob(JobSpec.newBuilder().setExport(export));
  }

  private int countRowsOfHighestGeneration() throws IOException {
    TreeMap<Long, Integer> rowCountsByGeneration = new TreeMap<>();
    for (WorkerSlot worker : cluster.listWorkers()) {
      long generation = readGeneration(worker.getHost());
      if (generation == 0) {
        continue;
      }
      try (Stream<Path> parts = Files.list(mountOutput(worker.getHost()).resolve("ranks"))) {
        for (Path part : parts.toList()) {
          rowCountsByGeneration.merge(generation, Files.readAllLines(part).size(), Integer::sum);
        }
      }
    }
    return rowCountsByGeneration.lastEntry().getValue();
  }

  private void createLocalDisks() throws IOException {
    disks = new MachineLocalDirectory(root, cluster);
    output = disks.getPath().resolve("out");
  }

  private void resumeRestoredExportOnWorkers() throws IOException {
    createLocalDisks();
    restoreBackupWithUnfinishedExport();
    startNodes(resultWorkers);
    startNodes(otherWorkers);
  }

  private long readGeneration(String host) throws IOException {
    Path file = mountOutput(host).resolve("_GENERATION");
    return Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : 0;
  }

  private Path mountOutput(String host) {
    if (disks != null) {
      disks.mountHost(host);
    }
    return output;
  }

  private void startNodes(List<? extends NodeSlot> nodes) {
    nodes.forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));
  }

  private void assertLaterOutput() {
    for (String host : List.of("host-2", "host-3")) {
      assertThat(mountOutput(host).resolve("job.json")).content().contains("later");
    }
  }

  private String submitExport(String sourceJobId, String label) {
    return submitExport(sourceJobId, label, output);
  }

  private String submitExport(String sourceJobId, String label, Path location) {
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setSourceJobId(sourceJobId)
            .setLocation(location.toString())
            .putOptions(
                disks == null ? ExportOptions.PUBLISH_SHARED : ExportOptions.ON_WORKERS, "true")
            .putOptions(ExportOptions.OVERWRITE, "true")
            .putOptions(
                ExportOptions.JOB_JSON,
                "{\"label\": \"%s\", \"globalRounds\": 1}".formatted(label));
    return submitJob(JobSpec.newBuilder().setExport(export));
  }
}
