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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A simulated cluster of three hosts, each with its own content at one path. */
abstract class ShardScenario extends CoordinatorScenario {
  MachineLocalDirectory shards;

  @BeforeEach
  void startClusterWithLocalDirectory(@TempDir Path directory) throws IOException {
    startCluster(3, 1L << 32);
    shards = new MachineLocalDirectory(directory, cluster);
  }

  Path getPath(int host, String name) {
    return shards.mountHost("host-" + host).resolve(name);
  }

  void writeShard(int host, String name) throws IOException {
    writeFile(host, name, "a.io\tb.io\n".repeat(20));
  }

  /** Files get distinct modification times, in the order of the calls. */
  void writeFile(int host, String name, String content) throws IOException {
    Path file = getPath(host, name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
    long nowMillis = cluster.listWorkers().getFirst().getProcess().currentTimeMillis();
    Files.setLastModifiedTime(file, FileTime.fromMillis(nowMillis));
    simulator.runFor(Duration.ofMillis(100));
  }

  /** {@code suffix} is appended to the path of the machine-local directory. */
  JobSpec.Builder createSpec(String suffix) {
    return workload
        .createSpec()
        .setInput(InputSpec.newBuilder().setLocation(shards.getPath() + suffix));
  }

  /** Returns the error of a job, or an empty string if it completes. */
  String runJob(String suffix) {
    return awaitEnd(submitJob(createSpec(suffix))).getFailure().getMessage();
  }

  /** {@code fileCount} is a number or {@code any}. */
  JobSpec.Builder createSpec(String suffix, Object fileCount) {
    JobSpec.Builder spec = createSpec(suffix);
    spec.getInputBuilder().putOptions(FileCount.OPTION, fileCount.toString());
    return spec;
  }

  String runJob(String suffix, Object fileCount) {
    return awaitEnd(submitJob(createSpec(suffix, fileCount))).getFailure().getMessage();
  }

  void assertCompletes(String suffix) {
    assertThat(runJob(suffix)).isEmpty();
  }

  void assertCompletes(String suffix, Object fileCount) {
    assertThat(runJob(suffix, fileCount)).isEmpty();
  }

  void assertNeedsEvidence(String suffix) {
    assertThat(runJob(suffix)).contains("has no evidence that it is complete");
  }

  /** Asserts that no job completes on too few files, whether or not it states a count. */
  void assertRefusesLoss(String suffix, int actualCount, int expectedCount) {
    assertNeedsEvidence(suffix);
    assertThat(runJob(suffix, expectedCount))
        .contains("has %d files, but file-count states %d".formatted(actualCount, expectedCount));
  }

  /** Returns once the leader no longer waits for the host. */
  void stopHost(int host) {
    cluster.listWorkers().get(host).losePower();
    simulator.runFor(Duration.ofMinutes(3));
  }

  void removeHost(int host) {
    client.call(service -> service.removeWorker("worker-" + host).thenApply(_ -> host));
  }
}
