package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ForegroundNodesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;
  private ClusterDirectory cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = ClusterDirectory.createLocal(directory.resolve("cluster"), 1);
  }

  @Test
  void workerCommandReadsNodeProperties() throws IOException {
    Path nodeDirectory = Files.createDirectories(getWorker(0).directory());
    Files.writeString(nodeDirectory.resolve("node.properties"), "worker-threads=0");

    CommandResult.runCommand(directory, "worker --cluster @cluster")
        .requireError(2, "worker-threads");
  }

  @Test
  void supervisorKeepsAddedWorkersAndEndsThemDespiteAFailedDirectory() throws Exception {
    Files.createDirectories(getWorker(0).getLogFile());
    assertSupervisorRunsOtherWorkers();
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker-memory=400mb", "failure-domain=rack7\\unit3"})
  void supervisorContinuesDespiteInvalidNodeProperties(String line) throws Exception {
    Path nodeDirectory = Files.createDirectories(getWorker(0).directory());
    Files.writeString(nodeDirectory.resolve("node.properties"), line);
    assertSupervisorRunsOtherWorkers();
  }

  private void assertSupervisorRunsOtherWorkers() throws Exception {
    cluster.updateMachineSettings(Map.of("workers", "3", "worker-memory", "200m"));
    var launcher = new NodeLauncher(cluster, /* attached= */ false);
    launcher.startNodes(List.of(getWorker(2)));
    ProcessHandle detached = waitForProcess(getWorker(2));
    Process supervisor = startSupervisor();
    try {
      await()
          .atMost(TIMEOUT)
          .until(() -> !supervisor.isAlive() || getWorker(1).findProcess().isPresent());
      assertThat(supervisor.isAlive())
          .as(Files.readString(directory.resolve("supervisor.log")))
          .isTrue();

      supervisor.destroy();

      assertThat(detached.onExit()).succeedsWithin(TIMEOUT);
    } finally {
      supervisor.destroyForcibly().waitFor();
      launcher.stopNodes(cluster.listNodes());
    }
  }

  @Test
  void supervisorExitsWithZeroOnceItsEphemeralWorkersHaveHandedOver() throws Exception {
    cluster.updateMachineSettings(
        Map.of("workers", "2", "worker-memory", "200m", "ephemeral", "true"));
    Process supervisor = startSupervisor();
    try {
      CommandResult.runCommand(
              directory, "cluster wait --workers 2 --timeout 2m --cluster @cluster")
          .requireSuccess();

      supervisor.destroy();

      assertThat(supervisor.waitFor()).isZero();
    } finally {
      supervisor.destroyForcibly().waitFor();
    }
  }

  private Process startSupervisor() throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            "-Dstagger.home=" + System.getProperty("stagger.home"),
            Main.class.getName(),
            "cluster",
            "start",
            "--foreground",
            "--workers",
            "2",
            "--cluster",
            cluster.path().toString())
        .redirectError(directory.resolve("supervisor.log").toFile())
        .start();
  }

  @Test
  void everyNodeProcessProbesItsDisk() throws Exception {
    cluster.updateMachineSettings(Map.of("workers", "2", "worker-memory", "200m"));
    var launcher = new NodeLauncher(cluster, /* attached= */ false);
    List<Node> nodes =
        List.of(cluster.getNode("coordinator-0", Node.Role.COORDINATOR, 0), getWorker(0));
    try {
      launcher.startNodes(nodes);
      for (Node node : nodes) {
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () -> assertThat(node.getDataDirectory().resolve("disk-probe")).hasSize(1));
      }
    } finally {
      launcher.stopNodes(nodes);
    }
  }

  private Node getWorker(int index) {
    return cluster.getNode("worker-" + index, Node.Role.WORKER, index);
  }

  private static ProcessHandle waitForProcess(Node node) {
    return await().atMost(TIMEOUT).until(node::findProcess, Optional::isPresent).orElseThrow();
  }
}
