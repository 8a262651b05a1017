package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.output.OutputLookup;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class OutputLookupScenarioTest extends CoordinatorScenario {
  private MachineLocalDirectory disks;

  @BeforeEach
  void startClusterWithOutputs(@TempDir Path directory) throws IOException {
    startCluster(8, 4, 1L << 32);
    disks = new MachineLocalDirectory(directory, cluster);
    writeOutput("host-0", "earlier", 9);
    writeOutput("host-0", "latest", 5);
    writeOutput("host-2", "latest", 7);
  }

  @Test
  void readsTheHighestGenerationWhileAMachineFails() {
    cluster.listWorkers().get(3).losePower();
    cluster.listWorkers().get(7).losePower();

    JobView job = runLookup();

    assertThat(job.getSummary().getMetricsOrThrow(OutputLookup.INDEX_METRIC)).isEqualTo(1);
    assertThat(getResult(job).getEntries(0).getBlock().getLength()).isEqualTo(7);
  }

  @Test
  void includesBothEndsOfAHealedLink() throws IOException {
    cluster.listWorkers().subList(4, 8).forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(15));
    cluster.getNetwork().cutLink("host-0", "host-1");
    cluster.getNetwork().cutLink("host-1", "host-0");
    assertCompletesCorrectly(submitJob(workload.createSpec()));
    cluster.getNetwork().healLinks();

    writeOutput("host-1", "latest", 8);
    assertThat(getResult(runLookup()).getEntries(0).getBlock().getLength()).isEqualTo(8);
    writeOutput("host-0", "missing", 10);
    assertThat(getResult(runLookup()).getEntries(0).getBlock().getLength()).isEqualTo(10);
  }

  @Test
  void skipsALocationWhoseHighestGenerationLacksTheCentroids() throws IOException {
    Files.delete(disks.mountHost("host-2").resolve("latest/centroids.npy"));

    assertThat(runLookup().getSummary().getMetricsOrThrow(OutputLookup.INDEX_METRIC)).isEqualTo(2);
  }

  @Test
  void reportsALocationWhoseCentroidsMayBeOnAnAbsentHost() throws IOException {
    writeOutput("host-3", "latest", 7);
    Files.delete(disks.mountHost("host-2").resolve("latest/centroids.npy"));
    cluster.listWorkers().get(3).losePower();
    cluster.listWorkers().get(7).losePower();

    JobView job = runLookup();

    assertThat(job.getSummary().getMetricsOrThrow(OutputLookup.INDEX_METRIC)).isEqualTo(1);
    assertThat(job.getSummary().getMetricsMap()).containsKey(OutputLookup.LACKS_CENTROIDS_METRIC);
  }

  @Test
  void rejectsOtherCentroidsWithoutAGeneration() throws IOException {
    Files.delete(disks.mountHost("host-0").resolve("latest/_GENERATION"));

    JobView job = runLookupToEnd();

    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_FAILED);
    assertThat(job.toString()).contains("without a _GENERATION");
  }

  @Test
  void acceptsEqualCentroidsWithoutAGeneration() throws IOException {
    writeOutput("host-1", "latest", 7);
    Files.delete(disks.mountHost("host-1").resolve("latest/_GENERATION"));

    assertThat(runLookup().getSummary().getMetricsOrThrow(OutputLookup.INDEX_METRIC)).isEqualTo(1);
  }

  @Test
  void selectsTheLaterOfADownloadAndAGeneration() throws IOException {
    writeDownload("2027-01-01");
    assertThat(getResult(runLookup()).getEntries(0).getBlock().getLength()).isEqualTo(7);

    writeExportTime("host-3", "2027-01-03");
    assertThat(getResult(runLookup()).getEntries(0).getBlock().getLength()).isEqualTo(3);
  }

  /** Neither {@code --local} nor an earlier release's client reports its output to the cluster. */
  @Test
  @ExpectedToFail("only the disk of its machine records such a download")
  void skipsAGenerationThatADownloadOnAnAbsentHostHasReplaced() throws IOException {
    writeDownload("2027-01-03");
    cluster.listWorkers().get(3).losePower();
    cluster.listWorkers().get(7).losePower();

    assertThat(runLookupToEnd().getSummary().getSchemasMap())
        .doesNotContainEntry(OutputLookup.GENERATION, "7");
  }

  /** Writes 3 bytes of centroids on host-3, and dates the highest generation 2027-01-02. */
  private void writeDownload(String date) throws IOException {
    writeOutput("host-3", "latest", 3);
    Files.delete(disks.mountHost("host-3").resolve("latest/_GENERATION"));
    writeExportTime("host-3", date);
    writeExportTime("host-2", "2027-01-02");
  }

  private void writeExportTime(String host, String date) throws IOException {
    Files.writeString(
        disks.mountHost(host).resolve("latest/job.json"),
        "{\"exportSubmitTime\": \"%sT00:00:00Z\"}".formatted(date));
  }

  @Test
  void readsTheLatestOutputOfAReleaseWithoutGenerations() throws IOException {
    for (String host : new String[] {"host-0", "host-2"}) {
      Path output = disks.mountHost(host).resolve("latest");
      Files.delete(output.resolve("_GENERATION"));
      Path table = Files.createDirectory(output.resolve("centroids"));
      Files.move(output.resolve("centroids.npy"), table.resolve("part-00000.npy"));
    }
    Files.createDirectory(disks.mountHost("host-1").resolve("latest"));
    writeExportTime("host-0", "2027-01-02");
    writeExportTime("host-1", "2027-01-02");
    writeExportTime("host-2", "2027-01-01");

    assertThat(getResult(runLookup()).getEntries(0).getBlock().getLength()).isEqualTo(5);
  }

  @Test
  void aResultThatNoClientDeletesExpires() {
    JobView first = runLookup();
    for (int index = 0; index < 20; index++) {
      runLookup();
    }
    assertThat(getResult(first).getEntriesList()).as("its client may still open it").isNotEmpty();

    cluster
        .listCoordinators()
        .forEach(node -> node.getProcess().setClockOffset(Duration.ofMinutes(10)));
    // The end of any job applies the retention. A further lookup would exceed the 20 later ones.
    awaitEnd(submitJob(workload.createSpec()));

    assertThat(getResult(first).getEntriesList()).isEmpty();
  }

  /** The size of the centroids in bytes is {@code generation}. */
  private void writeOutput(String host, String name, int generation) throws IOException {
    Path output = Files.createDirectory(disks.mountHost(host).resolve(name));
    Files.writeString(output.resolve("_GENERATION"), generation + "\n");
    Files.writeString(output.resolve("job.json"), "{}");
    Files.write(output.resolve("centroids.npy"), new byte[generation]);
  }

  private JobView runLookup() {
    JobView job = runLookupToEnd();
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    return job;
  }

  private JobView runLookupToEnd() {
    var lookup =
        new OutputLookup(
            Stream.of("missing", "latest", "earlier")
                .map(name -> disks.getPath() + "/" + name)
                .toList(),
            true);
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .setLocation(lookup.locations().getFirst())
            .putAllOptions(lookup.toOptions());
    return awaitEnd(submitJob(JobSpec.newBuilder().setListingOnly(true).setInput(input)));
  }

  private Manifest getResult(JobView job) {
    return cluster.findLeader().getState().getJobs().getJob(job.getId()).getLastRound();
  }
}
