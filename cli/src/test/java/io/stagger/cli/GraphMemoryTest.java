package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Injects faults into PageRank on about the largest uniform graph that four workers accept. */
@Timeout(240)
class GraphMemoryTest {
  private static final int WORKER_MEBIBYTES = Integer.getInteger("worker.mebibytes", 160);
  private static final int MIN_WORKER_MEBIBYTES = 96;
  private static final int OUT_DEGREE = 8;
  private static final int REFUSED_EXIT_CODE = 3;

  @TempDir static Path directory;

  /**
   * Starts at 3 million for 360 MiB, in proportion to the heap. Each refusal lowers it, so that the
   * test depends on no memory formula.
   */
  private static int vertexCount = (int) (3e6 * (WORKER_MEBIBYTES - 48) / (360 - 48));

  private String jobId;

  @BeforeEach
  void submitLargestAcceptedJob() throws IOException {
    startCluster(WORKER_MEBIBYTES);
    while (true) {
      writeGraph();
      CommandResult submission =
          runCommand("pagerank --cluster @cluster --input @edges.tsv --tolerance 1e-10 --detach");
      if (submission.exitCode() != REFUSED_EXIT_CODE) {
        assertThat(submission.requireSuccess().get("state").asText()).isEqualTo("RUNNING");
        jobId = submission.json().get("id").asText();
        return;
      }
      submission.requireError(REFUSED_EXIT_CODE, "memory");
      vertexCount -= vertexCount / 6;
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    runCommand("cluster stop --cluster @cluster").requireSuccess();
  }

  @Test
  void completesAfterAWorkerIsKilled() throws Exception {
    sendSignal("KILL", 1);

    assertJobCompletesCorrectly();
  }

  @Test
  void completesAfterAWorkerIsPaused() throws Exception {
    sendSignal("STOP", 1);
    try {
      Thread.sleep(Duration.ofSeconds(5));
    } finally {
      sendSignal("CONT", 1);
    }

    assertJobCompletesCorrectly();
  }

  @Test
  void waitsWhileTheWorkersHaveFarTooLittleMemory() throws IOException {
    stopCluster();
    startCluster(MIN_WORKER_MEBIBYTES);

    JsonNode job =
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> runCommand("job status --cluster @cluster " + jobId).json(),
                status ->
                    status.has("endTime")
                        || status.at("/waitReason").asText().contains("out of memory"));
    assertThat(job.get("state").asText()).as("%s", job).isEqualTo("RUNNING");
    stopCluster();
    startCluster(WORKER_MEBIBYTES);

    assertJobCompletesCorrectly();
  }

  private void assertJobCompletesCorrectly() throws IOException {
    runCommand("job wait --cluster @cluster " + jobId).requireSuccess();
    runCommand("job result --cluster @cluster --output @result --overwrite " + jobId)
        .requireSuccess();
    runCommand("verify pagerank --input @edges.tsv --result @result").requireSuccess();
  }

  private static void startCluster(int workerMebibytes) throws IOException {
    runCommand(
            "cluster start --cluster @cluster --workers 4 --coordinators 1 --worker-memory %dm"
                .formatted(workerMebibytes))
        .requireSuccess();
  }

  private static void writeGraph() throws IOException {
    var random = new SplittableRandom(1);
    try (var writer = Files.newBufferedWriter(directory.resolve("edges.tsv"))) {
      for (int edge = 0; edge < OUT_DEGREE * vertexCount; edge++) {
        writer.write(edge / OUT_DEGREE + "\t" + random.nextInt(vertexCount) + "\n");
      }
    }
  }

  private static void sendSignal(String signal, int worker) throws Exception {
    Path pidFile = directory.resolve("cluster/nodes/worker-" + worker + "/pid");
    String command = "kill -%s %s".formatted(signal, Files.readString(pidFile).strip());
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  private static CommandResult runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine);
  }
}
