package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs k-means on real worker processes with little memory. */
class MemoryLimitTest {
  private static final Pattern REFUSAL = Pattern.compile("need up to (\\d+) MiB .* has (\\d+) MiB");
  private static final int REFUSED_CLUSTER_COUNT = 6000;

  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws IOException {
    runCommand("cluster stop --cluster @cluster").requireSuccess();
  }

  @Test
  void completesJobJustBelowTheModelSizeThatIsRefused() throws IOException {
    runCommand("cluster start --cluster @cluster --workers 2 --coordinators 1 --worker-memory 128m")
        .requireSuccess();
    runCommand("generate points --points 6k --dimensions 256 --output @points").requireSuccess();
    String command =
        "kmeans --cluster @cluster --input @points --output @result --max-rounds 10 --k ";

    String message =
        runCommand(command + REFUSED_CLUSTER_COUNT).json().at("/error/message").asText();
    Matcher refusal = REFUSAL.matcher(message);
    assertThat(refusal.find()).as(message).isTrue();
    double availableShare =
        Double.parseDouble(refusal.group(2)) / Double.parseDouble(refusal.group(1));

    int clusterCount = (int) (0.98 * availableShare * REFUSED_CLUSTER_COUNT);
    runCommand(command + clusterCount).requireSuccess();
  }

  @Test
  void streamsPointsThatExceedTheMemoryOfAllWorkers() throws IOException {
    runCommand("cluster start --cluster @cluster --workers 2 --coordinators 1 --worker-memory 128m")
        .requireSuccess();
    runCommand("generate points --points 300k --dimensions 256 --output @points").requireSuccess();

    runCommand("kmeans --cluster @cluster --input @points --output @result --max-rounds 2 --k 8")
        .requireSuccess();

    runCommand("verify kmeans --input @points --result @result").requireSuccess();
  }

  @Test
  void streamsUploadedPointsThatExceedTheMemoryOfAllWorkers() throws IOException {
    runCommand("cluster start --cluster @cluster --workers 4 --coordinators 1 --worker-memory 160m")
        .requireSuccess();
    runCommand("generate points --points 600k --dimensions 256 --output @points").requireSuccess();

    runCommand(
            "kmeans --cluster @cluster --input @points --upload always --output @result --max-rounds 1 --k 8")
        .requireSuccess();

    runCommand("verify kmeans --input @points --result @result").requireSuccess();
  }

  private CommandResult runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine);
  }
}
