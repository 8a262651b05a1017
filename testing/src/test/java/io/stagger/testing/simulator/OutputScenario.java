package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.result.ResultCodec;
import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.core.OutputQuery;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.formats.output.ExportOptions;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PublishedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Hosts with their own disks, to which results are exported. Names are relative to those disks. */
abstract class OutputScenario extends CoordinatorScenario {
  final Map<String, String> exportOptions =
      new HashMap<>(
          Map.of(
              ExportOptions.ON_WORKERS, "true",
              ExportOptions.OVERWRITE, "true",
              ExportOptions.JOB_JSON, "{\"globalRounds\": 1}"));
  MachineLocalDirectory disks;

  private final Map<String, KMeansWorkload> kMeansByName = new HashMap<>();

  void startHosts(int workerCount, int hostCount, Path root) throws IOException {
    startCluster(workerCount, hostCount, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
  }

  void exportJob(String jobId, String name) {
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setSourceJobId(jobId)
            .setLocation(getLocation(name))
            .putAllOptions(exportOptions);
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setExport(export)
            .setSourceJobJson(exportOptions.get(ExportOptions.JOB_JSON));
    assertThat(awaitEnd(submitJob(spec)).hasFailure()).isFalse();
  }

  /** Exports the k-means result of new points, and returns its generation. */
  long exportCentroids(String name) throws IOException {
    var kMeans =
        new KMeansWorkload(
            Files.createTempDirectory(disks.getPath().resolveSibling(""), "points"),
            simulator.createRandom());
    kMeansByName.put(name, kMeans);
    long uploadId = client.call(ClusterService::openUpload);
    BlockRef init =
        client.call(service -> service.uploadBlock(uploadId, kMeans.encodeInitialCentroids()));
    exportJob(awaitEnd(submitJob(kMeans.createSpec().putAttachments("init", init))).getId(), name);
    return findRecord(name).orElseThrow().getGeneration();
  }

  /** Asserts that a lookup of {@code name} leads to the centroids of its last export. */
  void assertReadsLastCentroids(String name) {
    long generation = findRecord(name).orElseThrow().getGeneration();
    var block =
        client
            .call(service -> service.readOutputBlock(getLocation(name), generation, 0))
            .orElseThrow();
    kMeansByName
        .get(name)
        .checkFinalCentroids(
            new SimulatedClient.Round(Manifest.getDefaultInstance(), ResultCodec.decode(block)));
  }

  /** Unlike a request of {@code client}, does not retry a refusal. */
  Optional<PublishedOutput> findRecord(String name) {
    return new OutputQuery.ByPath(List.of(getLocation(name)), true, false)
        .selectOutputs(cluster.findLeader().getState()).stream().map(Match::output).findFirst();
  }

  List<String> deleteOutput(String name) {
    long generation = findRecord(name).orElseThrow().getGeneration();
    return client.call(service -> service.deleteOutput(getLocation(name), generation));
  }

  String getLocation(String name) {
    return disks.getPath().resolve(name).toString();
  }

  /** The path is that of {@code host} until the simulation or another call mounts another disk. */
  Path getPath(int host, String name) {
    return disks.mountHost("host-" + host).resolve(name);
  }

  long readGeneration(int host, String name) throws IOException {
    return Long.parseLong(Files.readString(getPath(host, name + "/_GENERATION")).strip());
  }

  void movePath(int host, String source, String destination) throws IOException {
    Files.move(getPath(host, source), getPath(host, destination));
  }

  /** Replaces one host's directory without the cluster, as an earlier release's --local does. */
  void replaceByDownload(int host, String name) throws IOException {
    movePath(host, name, "replaced-" + simulator.getEventCount());
    Path output = Files.createDirectory(getPath(host, name));
    Files.write(output.resolve("centroids.npy"), new byte[1]);
    Files.writeString(
        output.resolve("job.json"),
        "{\"exportSubmitTime\": \"2100-01-01T00:00:00Z\", \"id\": \"job-other\", \"globalRounds\": 1}");
  }

  /** Stops all workers, and starts those with {@code workerIndexes}. */
  void restartOnly(int... workerIndexes) {
    cluster.listWorkers().forEach(NodeSlot::losePower);
    IntStream.of(workerIndexes).forEach(index -> cluster.listWorkers().get(index).startIfStopped());
    simulator.runFor(Duration.ofSeconds(15));
  }

  void stopWorkers(int... workerIndexes) {
    IntStream.of(workerIndexes).forEach(index -> cluster.listWorkers().get(index).losePower());
    simulator.runFor(Duration.ofSeconds(15));
  }

  void removeWorkers(int... workerIndexes) {
    for (int index : workerIndexes) {
      client.call(service -> service.removeWorker("worker-" + index));
    }
  }

  /** Restores {@code backup} without declaring it, and starts only {@code workerIndexes}. */
  void restoreBackup(Backup backup, int... workerIndexes) {
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().restoreBackup(backup);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    restartOnly(workerIndexes);
  }
}
