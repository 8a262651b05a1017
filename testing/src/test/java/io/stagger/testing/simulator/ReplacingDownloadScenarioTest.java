package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.RecordDownload;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputGenerations.Generation;
import io.stagger.formats.output.OutputLookup;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lookup of centroids follows a download over one host's part of an output on the workers. */
class ReplacingDownloadScenarioTest extends CoordinatorScenario {
  private static final int HOST_COUNT = 4;
  private static final String OTHER_JOB_ID = "job-other";

  private MachineLocalDirectory disks;
  private Runnable restoreEmptyMetadata;
  private String sourceJobId;
  private long generation;
  private Instant downloadTime = Instant.parse("2100-01-01T00:00:00Z");

  @BeforeEach
  void createOutput(@TempDir Path root) throws IOException {
    startCluster(HOST_COUNT, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
    var backup = cluster.getConsensus().takeBackup();
    restoreEmptyMetadata =
        () -> {
          cluster.listNodes().forEach(NodeSlot::losePower);
          simulator.runFor(Duration.ofSeconds(2));
          cluster.getConsensus().restoreBackup(backup);
          cluster.listNodes().forEach(NodeSlot::startIfStopped);
          simulator.runFor(Duration.ofSeconds(15));
        };
    exportResult("out");
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.write(getOutput(host).resolve("centroids.npy"), new byte[1]);
    }
    Path array = Files.createDirectory(getOutput(0).resolve("centroids"));
    Files.write(array.resolve("part-00000.npy"), new byte[1]);
    generation = OutputGenerations.findGeneration(getOutput(0)).orElseThrow().number();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDownloadOfTheSameResultIsNotNeeded(boolean restoresMetadata) throws IOException {
    if (restoresMetadata) {
      restoreEmptyMetadata.run();
    }
    downloadResult(3, sourceJobId);
    stopHosts(3);

    assertFindsGeneration();
  }

  @Test
  void aDownloadOfTheSameResultOutdatesAnEarlierDownload() throws IOException {
    downloadResult(2, OTHER_JOB_ID);
    downloadResult(3, sourceJobId);
    stopHosts(3);

    assertLacksDownload("out");
  }

  @Test
  void aDownloadAfterARestoreIsRecorded() throws IOException {
    restoreEmptyMetadata.run();
    downloadResult(3, OTHER_JOB_ID);
    stopHosts(3);

    assertLacksDownload("out");
  }

  @Test
  void aCopyOfTheGenerationDoesNotHideADownload() throws IOException {
    Files.writeString(getOutput(1).resolve("_INODE"), "0\n");
    downloadResult(3, OTHER_JOB_ID);
    stopHosts(3);

    assertLacksDownload("out");
  }

  @Test
  void aDownloadThatIsGoneFromAHostThatIsUpIsNotNeeded() throws IOException {
    downloadResult(1, OTHER_JOB_ID);
    Files.move(getOutput(1), getOutput(1).resolveSibling("experiment"));
    stopHosts(3);

    assertFindsGeneration();
  }

  @Test
  void aDownloadOfARemovedHostIsNotNeeded() throws IOException {
    downloadResult(3, OTHER_JOB_ID);
    stopHosts(3);
    client.call(service -> service.removeWorker("worker-3"));
    stopHosts(2);

    assertFindsGeneration();
  }

  @Test
  void aDownloadOverARenamedOutputIsRecordedAtItsNewPath() throws IOException {
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.move(getOutput(host), getOutput(host).resolveSibling("current"));
    }
    downloadResult(getOutput(3).resolveSibling("current"), OTHER_JOB_ID);
    stopHosts(3);

    assertLacksDownload("current");
  }

  @Test
  void aDownloadOverARenamedPartDoesNotOutdateTheOriginalPath() throws IOException {
    Path renamed = Files.move(getOutput(3), getOutput(3).resolveSibling("experiment"));
    downloadResult(renamed, OTHER_JOB_ID);
    stopHosts(3);

    assertFindsGeneration();
  }

  @Test
  @ExpectedToFail("Equal directory names may be one path that the hosts resolve differently.")
  void aDownloadOverAPartWithAnotherParentDoesNotOutdateTheOriginalPath() throws IOException {
    Path parent = Files.createDirectory(getOutput(3).resolveSibling("experiment"));
    downloadResult(Files.move(getOutput(3), parent.resolve("out")), OTHER_JOB_ID);
    stopHosts(3);

    assertFindsGeneration();
  }

  @Test
  @ExpectedToFail("A lookup of a part treats every later download as another job's result.")
  void aDownloadOfTheSameResultDoesNotRefuseAnArrayPart() throws IOException {
    downloadResult(3, sourceJobId);

    assertThat(runLookup("out/centroids/part-00000.npy").getMetricsMap())
        .doesNotContainKey(OutputLookup.LACKS_CENTROIDS_METRIC);
  }

  @Test
  void aDownloadReplacesTheArrayDirectoryAndItsParts() throws IOException {
    downloadResult(3, OTHER_JOB_ID);

    JobSummary array = runLookup("out/centroids");

    assertThat(array.getSchemasMap())
        .containsEntry(OutputLookup.EXPORT_MILLIS, Long.toString(downloadTime.toEpochMilli()));
    assertThat(array.getMetricsMap()).doesNotContainKey(OutputLookup.LACKS_CENTROIDS_METRIC);
    assertLacksDownload("out/centroids/part-00000.npy");
  }

  @Test
  void aNightThatFollowsTheBackupIsFoundWhileItsHostsAreDown() {
    stopHosts(2, 3);
    exportResult("later");
    restoreEmptyMetadata.run();
    stopHosts(0, 1);

    assertThat(runLookup("later", "out").getSchemasMap())
        .containsEntry(OutputLookup.LOCATION, disks.getPath() + "/later");
  }

  /** Host 2 has an output of {@code --local}, which is older than the download on host 3. */
  @Test
  void aDownloadOfTheSameResultOutdatesAnUnreportedOutput() throws IOException {
    String unreportedMillis = Long.toString(downloadTime.toEpochMilli());
    publishDownload(getOutput(2));
    downloadResult(3, sourceJobId);
    stopHosts(3);

    assertThat(runLookup("out").getSchemasMap())
        .doesNotContainEntry(OutputLookup.EXPORT_MILLIS, unreportedMillis);
    assertFindsGeneration();
  }

  @Test
  void theLeaderFindsAGenerationByLocationOrPathHash() throws IOException {
    String location = getOutput(0).toString();
    long pathHash = OutputGenerations.computePathHash(location);

    assertThat(queryGeneration(location, 0)).isEqualTo(generation);
    assertThat(queryGeneration("/link", pathHash)).isEqualTo(generation);
    assertThat(queryGeneration("/other", 1)).isZero();
  }

  @Test
  void aSecondDownloadOnAnAbsentHostOutdatesTheGeneration() throws IOException {
    downloadResult(3, sourceJobId);
    long recordedGeneration = queryGeneration(getOutput(3).toString(), 0);
    downloadResult(
        getOutput(3), OTHER_JOB_ID, new Generation(recordedGeneration, List.of("host-3"), false));
    stopHosts(3);

    assertLacksDownload("out");
  }

  private void assertFindsGeneration() {
    JobSummary lookup = runLookup("out");
    assertThat(lookup.getSchemasMap())
        .containsEntry(OutputLookup.GENERATION, Long.toString(generation));
    assertThat(lookup.getMetricsMap()).doesNotContainKey(OutputLookup.LACKS_CENTROIDS_METRIC);
  }

  private void assertLacksDownload(String name) {
    JobSummary lookup = runLookup(name);
    assertThat(lookup.getSchemasMap())
        .containsEntry(OutputLookup.EXPORT_MILLIS, Long.toString(downloadTime.toEpochMilli()));
    assertThat(lookup.getMetricsMap()).containsKey(OutputLookup.LACKS_CENTROIDS_METRIC);
  }

  private void downloadResult(int host, String jobId) throws IOException {
    downloadResult(getOutput(host), jobId);
  }

  private void downloadResult(Path output, String jobId) throws IOException {
    downloadResult(output, jobId, OutputGenerations.findGeneration(output).orElseThrow());
  }

  private void downloadResult(Path output, String jobId, Generation replaced) throws IOException {
    downloadTime = downloadTime.plusSeconds(1);
    RecordDownload report =
        RecordDownload.newBuilder()
            .setGeneration(replaced.number())
            .setExportMillis(downloadTime.toEpochMilli())
            .setLocation(output.toString())
            .setPathHash(OutputGenerations.computePathHash(output.toString()))
            .setJobId(jobId)
            .setReplacesSameJob(jobId.equals(sourceJobId))
            .setHost(replaced.getOwnHost())
            .build();
    client.call(service -> service.recordDownload(report).thenApply(_ -> report));
    // The simulation of the call may have mounted another host's disk.
    disks.mountHost(replaced.getOwnHost());
    publishDownload(output);
  }

  private long queryGeneration(String location, long pathHash) {
    return client.call(service -> service.getOutputGeneration(location, pathHash));
  }

  private void publishDownload(Path output) throws IOException {
    Files.move(output, output.resolveSibling("replaced-" + downloadTime.toEpochMilli()));
    Files.write(Files.createDirectory(output).resolve("centroids.npy"), new byte[1]);
    Files.writeString(
        output.resolve("job.json"), ExportTimes.setSubmitTime("{\"id\": 1}", downloadTime));
  }

  private void exportResult(String name) {
    sourceJobId = awaitEnd(submitJob(workload.createSpec())).getId();
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setLocation(disks.getPath() + "/" + name)
            .setSourceJobId(sourceJobId)
            .putOptions(ExportOptions.ON_WORKERS, "true")
            .putOptions(ExportOptions.JOB_JSON, "{\"globalRounds\": 1}");
    assertThat(awaitEnd(submitJob(JobSpec.newBuilder().setExport(export))).hasFailure()).isFalse();
  }

  private JobSummary runLookup(String... names) {
    List<String> locations = Stream.of(names).map(name -> disks.getPath() + "/" + name).toList();
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .putAllOptions(new OutputLookup(locations, true).toOptions())
            .setLocation(locations.getFirst());
    return awaitEnd(submitJob(JobSpec.newBuilder().setInput(input).setListingOnly(true)))
        .getSummary();
  }

  private void stopHosts(int... hosts) {
    for (int host : hosts) {
      cluster.listWorkers().get(host).losePower();
    }
    simulator.runFor(Duration.ofSeconds(15));
  }

  private Path getOutput(int host) {
    return disks.mountHost("host-" + host).resolve("out");
  }
}
