package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each shard is on two machines. One of them is replaced by an empty one with the same name. */
class EmptyJoinerScenarioTest extends ShardScenario {
  private static final int HOST_COUNT = 3;
  private static final int SHARD_ROW_COUNT = 5_000;

  @Test
  void aJoinerGetsNoSplitOfTheLostMachine() throws IOException {
    for (int shard = 0; shard < HOST_COUNT; shard++) {
      for (int host : new int[] {shard, (shard + 1) % HOST_COUNT}) {
        writeFile(host, "part-" + shard, "a.io\tb.io\n".repeat(SHARD_ROW_COUNT));
      }
    }
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(300));
    String jobId = submitJob(createSpec("", HOST_COUNT).putTuning("split-bytes", "1000"));
    simulator.runUntil(() -> getImport(jobId).getRecord().hasCheckpoint(), Duration.ofMinutes(1));
    simulator.runFor(Duration.ofSeconds(1));

    WorkerSlot replaced = cluster.listWorkers().getFirst();
    replaced.losePower();
    Files.delete(getPath(0, "part-0"));
    Files.delete(getPath(0, "part-2"));
    replaced.replaceDisk(new SimulatedDisk());
    replaced.setComputeSlowdown(1);
    replaced.startIfStopped();

    JobView job = awaitEnd(jobId);
    assertThat(job.getFailure().getMessage()).isEmpty();
    assertThat(job.getStages(0).getAttemptCount()).isEqualTo(1);
    assertThat(job.getSummary().getMetricsOrThrow("inputRowCount"))
        .isEqualTo(HOST_COUNT * SHARD_ROW_COUNT);
  }

  private JobStage getImport(String jobId) {
    return new JobStage(cluster.findLeader().getState().getJobs().getJob(jobId), 0);
  }
}
