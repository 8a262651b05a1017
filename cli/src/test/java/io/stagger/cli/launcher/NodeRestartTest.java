package io.stagger.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stagger.coordinator.server.CoordinatorAddress;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ClearSystemProperty;

/** A node that was stopped, or has exited, can start again at once. */
class NodeRestartTest {
  @TempDir Path directory;
  private ClusterDirectory cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = ClusterDirectory.createLocal(directory.resolve("cluster"), 1);
    cluster.updateMachineSettings(Map.of("workers", "2", "worker-memory", "200m"));
  }

  @AfterEach
  void stopNodes() throws Exception {
    new NodeLauncher(cluster, /* attached= */ false).stopNodes(cluster.listNodes());
  }

  /** Linux clears the command line, releases the memory, and only then closes the files. */
  @Test
  void stopWaitsUntilALargeProcessHasClosedItsPorts() throws Exception {
    cluster.updateMachineSettings(
        Map.of("coordinator-java-option", "-Xms2g\n-Xmx2g\n-XX:+AlwaysPreTouch"));
    Node coordinator = cluster.getNode("coordinator-0", Node.Role.COORDINATOR, 0);
    startAndWaitForProbe(coordinator);
    CoordinatorAddress address = cluster.readSettings().getCoordinators().getFirst();
    await().atMost(Duration.ofMinutes(1)).until(() -> !isPortClosed(address));

    stopNodes();

    assertThat(isPortClosed(address)).isTrue();
  }

  /** This process stands for a killed one with a thread in uninterruptible I/O. */
  @Test
  @Timeout(30)
  void theWaitForAProcessThatCannotExitEnds() throws InterruptedException {
    List<ProcessHandle> processes = List.of(ProcessHandle.current());

    assertThat(ProcessExits.waitForExits(processes, Duration.ofMillis(10))).isEqualTo(processes);
  }

  @Test
  @ClearSystemProperty(key = "stagger.workerAotOption")
  void aWorkerStartsAfterItsCacheWasDeleted() throws Exception {
    System.setProperty("stagger.workerAotOption", "@" + directory.resolve("cds/worker.options"));

    startAndWaitForProbe(cluster.getNode("worker-0", Node.Role.WORKER, 0));
  }

  @Test
  @ClearSystemProperty(key = "stagger.workerAotOption")
  void aWorkerStartsAfterOnlyItsVectorJarWasDeleted() throws Exception {
    Path options = directory.resolve("worker.options");
    Files.writeString(options, "-Xbootclasspath/a:" + directory.resolve("vector.jar"));
    System.setProperty("stagger.workerAotOption", "@" + options);
    Node worker = cluster.getNode("worker-0", Node.Role.WORKER, 0);

    assertThat(
            NodeCommandLine.createProcessBuilder(
                    worker, cluster.readSettings(), /* attached= */ false)
                .command())
        .contains("--add-modules=jdk.incubator.vector");
  }

  @Test
  void aWorkerWithoutAWarmUpDeletesTheFilesOfAnInterruptedOne() throws Exception {
    Node worker = cluster.getNode("worker-0", Node.Role.WORKER, 0);
    Files.createDirectories(worker.getWarmUpDirectory().resolve("input-0"));

    startAndWaitForProbe(worker);

    await().atMost(Duration.ofSeconds(30)).until(() -> !Files.exists(worker.getWarmUpDirectory()));
  }

  private void startAndWaitForProbe(Node node) throws IOException {
    new NodeLauncher(cluster, /* attached= */ false).startNodes(List.of(node));
    await()
        .atMost(Duration.ofMinutes(1))
        .failFast(() -> node.findProcess().isEmpty())
        .until(() -> Files.exists(node.getDataDirectory().resolve("disk-probe")));
  }

  private static boolean isPortClosed(CoordinatorAddress address) {
    try (var _ = new Socket(address.host(), address.httpPort())) {
      return false;
    } catch (IOException e) {
      return true;
    }
  }
}
