package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PreemptionNoticeTest {
  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws IOException {
    runOnCluster("cluster stop");
  }

  @Test
  void halfOfTheWorkersHandOverTheirBlocksOnSigterm() throws IOException {
    runOnCluster(
        "cluster start --coordinators 1 --workers 4 --worker-memory 256m --warm-up false --ephemeral");
    runCommand("generate graph --edges 20k --output @graph");
    runOnCluster("dataset import graph links --input @graph");
    var cluster = ClusterDirectory.open(directory.resolve("cluster"));
    List<ProcessHandle> victims = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      Node worker = cluster.getWorker(cluster.readSettings(), index);
      victims.add(worker.findProcess().orElseThrow());
    }

    victims.forEach(ProcessHandle::destroy);

    for (ProcessHandle victim : victims) {
      assertThat(victim.onExit()).succeedsWithin(Duration.ofSeconds(60));
    }
    assertThat(cluster.getWorker(cluster.readSettings(), 0).getLogFile())
        .content()
        .contains("Handed over");
    runOnCluster("cluster drain worker-0 worker-1 --timeout 30s");
    runOnCluster("cluster remove worker-0 worker-1");
    runOnCluster("pagerank --dataset links --output @ranks");
    runCommand("verify pagerank --input @graph --result @ranks");
  }

  private JsonNode runOnCluster(String commandLine) throws IOException {
    return runCommand(commandLine + " --cluster @cluster");
  }

  private JsonNode runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine).requireSuccess();
  }
}
