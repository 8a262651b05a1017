package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.formats.location.FileCount;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cuts during the import of shards, each of which is on the disks of two hosts. */
class ShardCutScenarioTest extends CutScenario {
  private static final int SHARD_COUNT = 4;

  @Test
  void anExclusionLeavesTheImportAHolderOfEachShard(@TempDir Path directory) throws IOException {
    startDomains(3, 2, 3);
    var shards = new MachineLocalDirectory(directory, cluster);
    List<Integer> shardsByHost = List.of(0, 0, 1, 2, 2, 1, 3, 3);
    for (int host = 0; host < shardsByHost.size(); host++) {
      int shard = shardsByHost.get(host);
      Files.writeString(
          shards.mountHost("host-" + host).resolve("part-" + shard),
          "a.io\tb%d.io\n".formatted(shard).repeat(2_000));
    }
    JobSpec.Builder spec = workload.createSpec().putTuning("split-bytes", "4000");
    spec.getInputBuilder()
        .setLocation(shards.getPath().toString())
        .putOptions(FileCount.OPTION, Integer.toString(SHARD_COUNT));
    String jobId = submitJob(spec);
    runUntil(() ->
        getState().getJobs().listRunningStages().stream()
            .anyMatch(stage -> stage.getRecord().hasCheckpoint()));
    setComputeSlowdown(3_000);

    cutFirstDomains();
    runUntil(() -> !getState().getCuts().listCuts().isEmpty());
    simulator.runFor(Duration.ofSeconds(5));
    setComputeSlowdown(1);

    assertThat(assertCompletesWithin(Duration.ofSeconds(60), jobId).getStages(0).getAttemptCount())
        .isOne();
  }
}
