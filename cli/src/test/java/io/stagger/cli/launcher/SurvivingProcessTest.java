package io.stagger.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.stagger.api.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SurvivingProcessTest {
  /** Linux shows this like a killed JVM that has one thread in uninterruptible I/O. */
  private static final String EXIT_MAIN_THREAD =
      """
      import ctypes, os, threading
      threading.Thread(target=os.read, args=(0, 1)).start()
      print(flush=True)
      ctypes.CDLL(None).pthread_exit(None)
      """;

  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void killProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void aStopKillsTheOtherNodesAndFailsUntilTheSurvivorHasExited(@TempDir Path path)
      throws Exception {
    ClusterDirectory cluster = ClusterDirectory.createLocal(path, 1);
    Node stalled = cluster.getNode("worker-0", Node.Role.WORKER, 0);
    Node healthy = cluster.getNode("worker-1", Node.Role.WORKER, 1);
    Process survivor = startProcess(stalled, "python3", EXIT_MAIN_THREAD);
    Process other = startProcess(healthy, "sh", "echo; read line");
    await().until(() -> stalled.findProcess().isEmpty());
    var launcher = new NodeLauncher(cluster, /* attached= */ false);

    for (int repeat = 0; repeat < 2; repeat++) {
      assertThatThrownBy(
              () -> launcher.stopNodes(cluster.listRunningNodes(), Duration.ofMillis(50)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.DEADLINE_EXCEEDED)
          .hasMessageContaining("worker-0 (process %d)", survivor.pid());
      assertThat(other.waitFor(30, TimeUnit.SECONDS)).isTrue();
    }

    survivor.destroyForcibly().waitFor();
    assertThat(cluster.listRunningNodes()).isEmpty();
  }

  private Process startProcess(Node node, String interpreter, String script) throws IOException {
    Process process =
        new ProcessBuilder(interpreter, "-c", script, node.directory().toString()).start();
    processes.add(process);
    process.getInputStream().readNBytes(1);
    Files.createDirectories(node.directory());
    Files.writeString(node.getPidFile(), Long.toString(process.pid()));
    return process;
  }
}
