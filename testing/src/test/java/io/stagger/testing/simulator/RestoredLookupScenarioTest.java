package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.core.OutputQuery;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.OutputLookup;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.JobSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lookup follows the restore of a backup that has only the first export to {@code out}. */
class RestoredLookupScenarioTest extends CoordinatorScenario {
  private MachineLocalDirectory disks;
  private Backup backup;
  private String sourceJobId;

  @BeforeEach
  void createBackup(@TempDir Path root) throws IOException {
    startCluster(4, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
    exportResult("out", 0, 1, 2, 3);
    backup = cluster.getConsensus().takeBackup();
  }

  @Test
  void aReportedOverwriteOutdatesTheRecordedGeneration() throws IOException {
    restartHosts(0, 1, 2, 3);
    exportResult("out", 2, 3);
    restoreBackup(0, 1, 2, 3);
    restartHosts(0, 1);

    assertLacksCentroids("out");
    Snapshot snapshot = cluster.findLeader().getState().toSnapshot();
    assertThat(ClusterState.fromSnapshot(snapshot).toSnapshot()).isEqualTo(snapshot);

    exportResult("out", 0, 1);
    assertFindsOutput("out");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReportedDownloadOutdatesTheGeneration(boolean isExportLost) throws IOException {
    if (isExportLost) {
      exportResult("out", 0, 1, 2, 3);
    }
    replaceByDownload("job-other");
    restoreBackup(0, 1, 2, 3);
    restartHosts(0, 1, 2);

    assertLacksCentroids("out");
  }

  @Test
  void aReportedDownloadOfTheSameJobIsNotNeeded() throws IOException {
    replaceByDownload(sourceJobId);
    restoreBackup(0, 1, 2, 3);
    restartHosts(0, 1);

    assertFindsOutput("out");
  }

  @Test
  void aReportedOutputThatWasDeletedOnOneOfItsHostsIsSkipped() throws IOException {
    exportResult("later", 2, 3);
    restoreBackup(0, 1, 2, 3);
    Path later = disks.mountHost("host-2").resolve("later");
    Files.move(later, later.resolveSibling("deleted"));
    restartHosts(0, 1, 2);

    assertFindsOutput("later", "out");
  }

  @Test
  void aLookupNamesUnreportedHostsUntilAllAreRemoved() throws IOException {
    restartHosts(0, 1, 2, 3);
    exportResult("later", 2, 3);
    restoreBackup(0, 1);
    var query = new OutputQuery.ByPath(List.of(disks.getPath() + "/out"), false, false);
    assertThatThrownBy(() -> query.selectOutputs(cluster.findLeader().getState()))
        .hasMessageContaining("(worker-2, worker-3)");

    client.call(service -> service.removeWorker("worker-2"));
    assertThatThrownBy(() -> query.selectOutputs(cluster.findLeader().getState()))
        .hasMessageContaining("(worker-3)");

    client.call(service -> service.removeWorker("worker-3"));
    assertFindsOutput("later", "out");
  }

  @Test
  void aSingleUnreportedHostRefusesNoLookup() {
    restartHosts(0, 1, 2, 3);
    restoreBackup(0, 1, 2);

    assertFindsOutput("later", "out");
  }

  @Test
  void unreportedHostsRefuseNoLookupOfAMissingOrNewOutput() throws IOException {
    restartHosts(0, 1, 2, 3);
    restoreBackup(0, 1);
    assertThat(awaitEnd(submitLookup("missing")).hasFailure()).isFalse();

    exportResult("out", 0, 1);
    assertFindsOutput("out");
  }

  private void assertFindsOutput(String... names) {
    JobSummary lookup = awaitEnd(submitLookup(names)).getSummary();
    assertThat(lookup.getSchemasMap())
        .containsEntry(OutputLookup.LOCATION, disks.getPath() + "/out");
    assertThat(lookup.getMetricsMap()).doesNotContainKey(OutputLookup.LACKS_CENTROIDS_METRIC);
  }

  private void assertLacksCentroids(String name) {
    assertThat(awaitEnd(submitLookup(name)).getSummary().getMetricsMap())
        .containsKey(OutputLookup.LACKS_CENTROIDS_METRIC);
  }

  private void replaceByDownload(String jobId) throws IOException {
    restartHosts(0, 1, 2, 3);
    Path output = disks.mountHost("host-3").resolve("out");
    Files.move(output, output.resolveSibling("replaced"));
    Files.write(Files.createDirectory(output).resolve("centroids.npy"), new byte[1]);
    Files.writeString(
        output.resolve("job.json"),
        ExportTimes.setSubmitTime(formatJobJson(jobId), Instant.parse("2100-01-01T00:00:00Z")));
  }

  private void exportResult(String name, int... hosts) throws IOException {
    restartHosts(hosts);
    sourceJobId = awaitEnd(submitJob(workload.createSpec())).getId();
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setLocation(disks.getPath() + "/" + name)
            .setSourceJobId(sourceJobId)
            .putOptions(ExportOptions.ON_WORKERS, "true")
            .putOptions(ExportOptions.OVERWRITE, "true")
            .putOptions(ExportOptions.JOB_JSON, formatJobJson(sourceJobId));
    assertThat(awaitEnd(submitJob(JobSpec.newBuilder().setExport(export))).hasFailure()).isFalse();
    for (int host : hosts) {
      Files.write(disks.mountHost("host-" + host).resolve(name + "/centroids.npy"), new byte[1]);
    }
  }

  private static String formatJobJson(String jobId) {
    return "{\"id\": \"%s\", \"globalRounds\": 1}".formatted(jobId);
  }

  private String submitLookup(String... names) {
    List<String> locations = Stream.of(names).map(name -> disks.getPath() + "/" + name).toList();
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .putAllOptions(new OutputLookup(locations, true).toOptions())
            .setLocation(locations.getFirst());
    return submitJob(JobSpec.newBuilder().setInput(input).setListingOnly(true));
  }

  private void restoreBackup(int... startedHosts) {
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().restoreBackup(backup);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    restartHosts(startedHosts);
  }

  /** Stops all workers, and starts those of {@code hosts}. */
  private void restartHosts(int... hosts) {
    cluster.listWorkers().forEach(NodeSlot::losePower);
    IntStream.of(hosts).forEach(host -> cluster.listWorkers().get(host).startIfStopped());
    simulator.runFor(Duration.ofSeconds(15));
  }
}
