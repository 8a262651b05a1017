package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.result.ResultCodec;
import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.core.OutputQuery;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.formats.output.ExportOptions;
import io.stagger.storage.local.BlockFormat;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PublishedOutput;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four hosts have exported a k-means result to {@code out}, and its job is deleted. */
class OutputCatalogScenarioTest extends CoordinatorScenario {
  private Path root;
  private MachineLocalDirectory disks;
  private String location;

  /** That of the latest export. */
  private KMeansWorkload kMeans;

  @BeforeEach
  void createOutput(@TempDir Path directory) throws IOException {
    root = directory;
    startCluster(4, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
    location = disks.getPath() + "/out";
    exportNewResult();
  }

  @Test
  void thePinnedBlockIsRepairedAfterEachOfItsHoldersIsLost() {
    for (WorkerSlot holder : listHolders(getOutput())) {
      holder.losePower();
      simulator.runFor(Duration.ofMinutes(2));
    }

    assertReadsLatestCentroids();
    var view = client.call(ClusterService::getCluster);
    assertThat(view.getBlockCount()).isEqualTo(1);
    assertThat(view.getUnderReplicatedBlockCount()).isZero();
  }

  @Test
  void anOverwriteAndADeletionFreeThePinnedBlocks() throws IOException {
    PublishedOutput first = getOutput();
    exportNewResult();
    PublishedOutput second = getOutput();
    simulator.runFor(Duration.ofMinutes(2));
    assertThat(listHolders(first)).isEmpty();
    assertThat(listHolders(second)).hasSizeGreaterThanOrEqualTo(2);
    assertThatThrownBy(() -> readBlock(first)).hasMessageContaining("has generation");

    client.call(service -> service.deleteOutput(location, second.getGeneration()));
    simulator.runFor(Duration.ofMinutes(2));

    assertThat(listHolders(second)).isEmpty();
    assertThat(getOutput().getIsDeleted()).isTrue();
  }

  @Test
  void theCentroidsOutliveEveryHostOfTheirExportAndTheLeader() throws IOException {
    restartHosts(2, 3);
    exportNewResult();
    restartHosts(0, 1, 2);
    simulator.runFor(Duration.ofMinutes(2));
    restartHosts(0, 1);
    cluster.findLeader().losePower();

    assertReadsLatestCentroids();
  }

  /** No lookup reads a directory, so one that is unreadable or gone cannot hide the output. */
  @Test
  void theCentroidsNeedNoReadableDirectory() throws IOException {
    for (WorkerSlot worker : cluster.listWorkers()) {
      Path output = disks.mountHost(worker.getHost()).resolve("out");
      Files.move(output, output.resolveSibling("unreachable"));
    }

    assertReadsLatestCentroids();
  }

  @Test
  void aLookupIsIndependentOfSilentWorkers() throws IOException {
    restartHosts(2, 3);
    exportNewResult();
    long generation = getOutput().getGeneration();
    restartHosts(0, 1, 2, 3);

    cluster.listWorkers().subList(2, 4).forEach(worker -> worker.getProcess().pause());
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(getOutput().getGeneration()).isEqualTo(generation);
  }

  @Test
  void aRestoredRecordIsRefusedUntilTheHostsOfALaterExportHaveReportedIt() throws IOException {
    Backup backup = cluster.getConsensus().takeBackup();
    restartHosts(0, 1, 2, 3);
    restartHosts(2, 3);
    exportNewResult();
    long lostGeneration = getOutput().getGeneration();
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().restoreBackup(backup);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);

    restartHosts(0, 1);
    ClusterState state = cluster.findLeader().getState();
    assertThatThrownBy(() -> createQuery().selectOutputs(state))
        .hasMessageContaining("worker-2, worker-3");

    restartHosts(0, 1, 2, 3);
    assertThat(getOutput().getGeneration()).isEqualTo(lostGeneration);
    assertThat(getOutput().hasCentroids()).isFalse();
    ExportSpec shared =
        ExportSpec.newBuilder()
            .setLocation(location)
            .putOptions(ExportOptions.PUBLISH_SHARED, "true")
            .build();
    assertThatThrownBy(() -> submitJob(JobSpec.newBuilder().setExport(shared)))
        .hasMessageContaining("is an output on the workers");

    exportNewResult();
    assertReadsLatestCentroids();
  }

  private void exportNewResult() throws IOException {
    kMeans =
        new KMeansWorkload(Files.createTempDirectory(root, "points"), simulator.createRandom());
    long uploadId = client.call(ClusterService::openUpload);
    BlockRef init =
        client.call(service -> service.uploadBlock(uploadId, kMeans.encodeInitialCentroids()));
    String jobId = awaitEnd(submitJob(kMeans.createSpec().putAttachments("init", init))).getId();
    client.call(service -> service.closeLease(uploadId, false));
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setSourceJobId(jobId)
            .setLocation(location)
            .putAllOptions(
                Map.of(
                    ExportOptions.ON_WORKERS, "true",
                    ExportOptions.OVERWRITE, "true",
                    ExportOptions.JOB_JSON, "{\"globalRounds\": 1}"));
    assertThat(awaitEnd(submitJob(JobSpec.newBuilder().setExport(export))).hasFailure()).isFalse();
    client.call(service -> service.deleteJob(jobId));
  }

  private void assertReadsLatestCentroids() {
    PublishedOutput output = getOutput();
    kMeans.checkFinalCentroids(
        new SimulatedClient.Round(
            Manifest.getDefaultInstance(), ResultCodec.decode(readBlock(output))));
  }

  private MemorySegment readBlock(PublishedOutput output) {
    return client
        .call(service -> service.readOutputBlock(location, output.getGeneration(), 0))
        .orElseThrow();
  }

  private OutputQuery createQuery() {
    return new OutputQuery.ByPath(List.of(location), false, false);
  }

  private PublishedOutput getOutput() {
    List<Match> matches = client.call(service -> service.listOutputs(createQuery()));
    return matches.getFirst().output();
  }

  private List<WorkerSlot> listHolders(PublishedOutput output) {
    String name = BlockFormat.formatId(output.getCentroids().getEntries(0).getBlock().getId());
    return cluster.listWorkers().stream()
        .filter(worker ->
            worker.getDisk().listFiles().stream().anyMatch(file -> file.startsWith(name + ".")))
        .toList();
  }

  /** Stops all workers, and starts those of {@code hosts}. */
  private void restartHosts(int... hosts) {
    cluster.listWorkers().forEach(NodeSlot::losePower);
    IntStream.of(hosts).forEach(host -> cluster.listWorkers().get(host).startIfStopped());
    simulator.runFor(Duration.ofSeconds(15));
  }
}
