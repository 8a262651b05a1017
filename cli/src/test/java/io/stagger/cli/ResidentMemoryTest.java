package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Samples the anonymous memory of real worker processes, which a container's limit counts. */
@EnabledOnOs(OS.LINUX)
class ResidentMemoryTest {
  private static final int WORKER_MIB = 768;
  private static final int WORKER_COUNT = 2;
  private static final Pattern ANONYMOUS_KIB = Pattern.compile("RssAnon:\\s+(\\d+) kB");

  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws IOException {
    runCommand("cluster stop --cluster @cluster");
  }

  @Test
  void graphJobAndThenNativePointsStayWithinWorkerMemory() throws Exception {
    runCommand("generate graph --edges 10m --output @edges");
    runCommand("generate points --points 520k --dimensions 256 --output @points");
    runCommand(
        "cluster start --cluster @cluster --workers %d --coordinators 1 --worker-threads 2 --worker-memory %dm"
            .formatted(WORKER_COUNT, WORKER_MIB));
    var jobs =
        new FutureTask<>(() -> {
          runCommand("pagerank --cluster @cluster --input @edges --output @ranks");
          runCommand(
              "kmeans --cluster @cluster --input @points --output @labels --max-rounds 5 --k 6000");
          return true;
        });
    Thread.ofPlatform().start(jobs);

    long peakMib = 0;
    while (!jobs.isDone()) {
      for (int index = 0; index < WORKER_COUNT; index++) {
        peakMib = Math.max(peakMib, measureAnonymousMib(index));
      }
      Thread.sleep(10);
    }

    jobs.get();
    assertThat(peakMib).isBetween(WORKER_MIB / 2L, (long) WORKER_MIB);
  }

  private long measureAnonymousMib(int workerIndex) throws IOException {
    Path pidFile = directory.resolve("cluster/nodes/worker-" + workerIndex + "/pid");
    Path statusFile = Path.of("/proc", Files.readString(pidFile).strip(), "status");
    Matcher field = ANONYMOUS_KIB.matcher(Files.readString(statusFile));
    assertThat(field.find()).isTrue();
    return Long.parseLong(field.group(1)) >> 10;
  }

  private void runCommand(String commandLine) throws IOException {
    CommandResult.runCommand(directory, commandLine).requireSuccess();
  }
}
