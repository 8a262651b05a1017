package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.formats.location.FileCount;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Four hosts of two workers each have one shard of the workload. Tests lose {@code host-3}. */
abstract class LostMachineScenario extends CoordinatorScenario {
  MachineLocalDirectory shards;
  SimulatedCluster.WorkerSlot victim;

  @BeforeEach
  void startClusterWithShards(@TempDir Path directory) throws IOException {
    startCluster(8, 4, 1L << 32);
    victim = cluster.listWorkers().get(3);
    shards = new MachineLocalDirectory(directory, cluster);
    writeShards(4);
    simulator.runFor(Duration.ofSeconds(1));
  }

  List<SimulatedCluster.WorkerSlot> listMachineWorkers() {
    return List.of(victim, cluster.listWorkers().get(7));
  }

  List<SimulatedCluster.WorkerSlot> listRemainingWorkers() {
    return cluster.listWorkers().stream()
        .filter(worker -> !listMachineWorkers().contains(worker))
        .toList();
  }

  void killMachine() {
    listMachineWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));
  }

  void removeMachine() {
    removeWorkers("worker-3", "worker-7");
  }

  void removeWorkers(String... nodeIds) {
    for (String nodeId : nodeIds) {
      client.call(service -> service.removeWorker(nodeId).thenApply(_ -> nodeId));
    }
  }

  void deleteLastShard() throws IOException {
    Files.delete(shards.mountHost("host-3").resolve("part-3"));
  }

  void writeManifest() throws IOException {
    Files.writeString(
        shards.mountHost("host-0").resolve("_MANIFEST"), "part-0\npart-1\npart-2\npart-3\n");
  }

  /** Gives the four shards to the first {@code hostCount} hosts in turn. */
  void writeShards(int hostCount) throws IOException {
    for (int shard = 0; shard < 4; shard++) {
      writeShard(shard, "host-" + shard % hostCount);
    }
  }

  void writeShard(int shard, String host) throws IOException {
    List<String> lines = Files.readAllLines(getEdgeFile());
    Path file = shards.mountHost(host).resolve("part-" + shard);
    Files.write(file, lines.subList(shard * lines.size() / 4, (shard + 1) * lines.size() / 4));
    Files.setLastModifiedTime(file, FileTime.fromMillis(getClockMillis()));
  }

  Path getEdgeFile() {
    return Path.of(workload.createSpec().getInput().getLocation());
  }

  long getClockMillis() {
    return victim.getProcess().currentTimeMillis();
  }

  /** Returns a job that states the count of all shards. */
  JobSpec.Builder createSpec() {
    return createSpec(4);
  }

  JobSpec.Builder createSpec(int fileCount) {
    JobSpec.Builder spec = createSpecWithoutCount();
    spec.getInputBuilder().putOptions(FileCount.OPTION, Integer.toString(fileCount));
    return spec;
  }

  JobSpec.Builder createSpecWithoutCount() {
    return workload
        .createSpec()
        .setInput(InputSpec.newBuilder().setLocation(shards.getPath().toString()));
  }

  /** Returns the error of a job, or an empty string if it completes. */
  String runWithoutCount() {
    return awaitEnd(submitJob(createSpecWithoutCount())).getFailure().getMessage();
  }

  /** Asserts that no job completes on three shards, whether or not it states a count. */
  void assertRefusesLoss() {
    assertThat(runWithoutCount()).contains("has no evidence that it is complete");
    assertLacksFiles(submitJob(createSpec()), 3, 4);
  }

  void assertLacksFiles(String jobId, int actualCount, int expectedCount) {
    assertThat(awaitEnd(jobId).getFailure().getMessage())
        .contains("has %d files, but file-count states %d".formatted(actualCount, expectedCount));
  }
}
