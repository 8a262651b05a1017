package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.coordinator.server.CoordinatorAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shell processes have the last argument of a node, which is its directory. */
class StopCommandTest {
  private final List<Process> processes = new ArrayList<>();
  @TempDir Path root;
  private Path nodesDirectory;

  @BeforeEach
  void createCluster() throws IOException {
    var coordinator = new CoordinatorAddress("coordinator-0", "127.0.0.2", 7400, 7401, 7402);
    var cluster = ClusterDirectory.create(root.resolve("cluster"), List.of(coordinator), Map.of());
    cluster.updateMachineSettings(Map.of("host", "127.0.0.3", "workers", "1"));
    nodesDirectory = cluster.path().resolve("nodes");
  }

  @AfterEach
  void killProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void stopsNodesThatTheSettingsNoLongerName() throws Exception {
    for (String id : List.of("coordinator-0", "127.0.0.3-worker-0", "127.0.0.3-worker-1")) {
      startProcess(id, nodesDirectory.resolve(id));
    }
    Files.createFile(nodesDirectory.resolve("notes.txt"));

    stopCluster();

    for (Process process : processes) {
      assertThat(process.waitFor(5, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void ignoresCopiedPidFilesAndReusedPids() throws Exception {
    startProcess("worker-1", Files.createDirectories(root.resolve("original/nodes/worker-1")));
    startProcess("worker-2", root);

    stopCluster();

    for (Process process : processes) {
      process.getOutputStream().write('\n');
      process.getOutputStream().close();
      assertThat(process.waitFor()).isZero();
    }
  }

  @Test
  void succeedsWithoutANodesDirectory() throws IOException {
    Files.move(nodesDirectory, root.resolve("moved"));
    stopCluster();
  }

  private void startProcess(String nodeId, Path lastArgument) throws IOException {
    Process process =
        new ProcessBuilder("sh", "-c", "echo; read line", lastArgument.toString()).start();
    processes.add(process);
    process.getInputStream().readNBytes(1);
    Path directory = Files.createDirectories(nodesDirectory.resolve(nodeId));
    Files.writeString(directory.resolve("pid"), Long.toString(process.pid()));
  }

  private void stopCluster() {
    assertThat(Main.runCommand("cluster", "stop", "--cluster", root.resolve("cluster").toString()))
        .isZero();
  }
}
