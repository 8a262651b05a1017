package io.stagger.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.generator.graph.GraphShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class WarmUpTest {
  private static final List<SyntheticJob> JOBS =
      List.of(
          new SyntheticJob.PageRank(GraphShape.HASHED, 10_000),
          new SyntheticJob.KMeans(1000, 8, 10));

  @TempDir Path parent;

  @Test
  void runsEveryJobDespiteTheFilesOfAKilledProcess() throws IOException {
    Path directory = parent.resolve("warm-up");
    Files.createDirectories(directory.resolve("credentials"));
    Files.writeString(directory.resolve("credentials/node.key"), "truncated");
    assertThat(new WarmUp(directory).runNights(JOBS, 2)).isEqualTo(4);
    assertThat(directory).doesNotExist();
  }

  @Test
  void endsItsThreadsAndDeletesItsFilesWhenCancelled() throws InterruptedException {
    Path directory = parent.resolve("warm-up");
    var warmUp = new WarmUp(directory);
    var jobCount = CompletableFuture.supplyAsync(() -> warmUp.runNights(JOBS, 100_000));
    while (!Files.exists(directory.resolve("input-1"))) {
      Thread.sleep(10);
    }
    warmUp.cancel();
    assertThat(jobCount.join()).isBetween(1, 1000);
    assertThat(directory).doesNotExist();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith(WarmUp.THREAD_PREFIX)) {
        thread.join();
      }
    }
  }

  @Test
  void endsBeforeItsInputEntersTheDiskReserve() {
    Path directory = parent.resolve("warm-up");
    var warmUp =
        new WarmUp(directory, _ -> Files.exists(directory.resolve("input-1")) ? 0 : 1L << 40);
    assertThat(warmUp.runNights(JOBS, 2)).isEqualTo(1);
    assertThat(directory).doesNotExist();
  }

  @Test
  void survivesAFailedJob() {
    Path directory = parent.resolve("warm-up");
    List<SyntheticJob> tooManyClusters = List.of(new SyntheticJob.KMeans(100, 8, 1000));
    assertThat(new WarmUp(directory).runNights(tooManyClusters, 2)).isZero();
    assertThat(directory).doesNotExist();
  }
}
