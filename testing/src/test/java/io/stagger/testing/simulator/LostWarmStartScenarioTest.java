package io.stagger.testing.simulator;

import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The warm start of a PageRank to a tolerance needs no evidence and no machine. */
class LostWarmStartScenarioTest extends LostMachineScenario {
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aWarmStartFromBeforeTheLossIsUsed(boolean isRemoved, boolean isReadByImport)
      throws IOException {
    writeRanks();
    killMachine();
    if (isRemoved) {
      removeMachine();
    }

    assertCompletesCorrectly(submitJob(createWarmStartSpec(isReadByImport)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWarmStartMayHaveLostAllItsShards(boolean isReadByImport) throws IOException {
    writeRanks();
    for (int shard = 0; shard < 3; shard++) {
      Files.delete(shards.mountHost("host-" + shard).resolve("part-" + shard));
    }
    killMachine();

    assertCompletesCorrectly(submitJob(createWarmStartSpec(isReadByImport)));
  }

  @Test
  void aWarmStartMayLoseAShardDuringTheImport() throws IOException {
    writeRanks();
    String jobId = submitJob(createWarmStartSpec(true));
    simulator.runUntil(
        () ->
            cluster.findLeader().getState().getJobs().listRunningStages().stream()
                .anyMatch(stage -> stage.getRecord().hasCheckpoint()),
        Duration.ofSeconds(10));
    killMachine();

    assertCompletesCorrectly(jobId);
  }

  private void writeRanks() throws IOException {
    for (int shard = 0; shard < 4; shard++) {
      Path file = shards.mountHost("host-" + shard).resolve("part-" + shard);
      Files.writeString(file, (shard + 1) + "\t0.25\n");
      Files.setLastModifiedTime(file, FileTime.fromMillis(getClockMillis()));
    }
    simulator.runFor(Duration.ofSeconds(1));
  }

  private JobSpec.Builder createWarmStartSpec(boolean isReadByImport) {
    return workload
        .createSpec()
        .putVertexValues("warm-start", createSpecWithoutCount().getInput())
        .setWarmStartIsHint(isReadByImport);
  }
}
