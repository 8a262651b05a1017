package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.JobState;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The holders of an accepted job's block are down, and so are shards of its input. */
class ShardRecomputeScenarioTest extends ShardScenario {
  private static final int HOST_COUNT = 5;

  private String jobId;
  private List<WorkerSlot> holders;

  @Override
  void startCluster(int hostCount, long memoryBytes) {
    super.startCluster(HOST_COUNT, memoryBytes);
  }

  @BeforeEach
  void stopHoldersOfAcceptedJob() throws IOException {
    for (int host = 0; host < HOST_COUNT; host++) {
      writeShard(host, "part-" + host);
    }
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(100));
    jobId = submitJob(createSpec("", HOST_COUNT));
    simulator.runUntil(
        () -> getState().getJobs().getJob(jobId).getAccepted(), Duration.ofMinutes(1));
    Manifest dataset = getState().getJobs().getJob(jobId).getStages(0).getResult();
    List<String> hosts =
        getState().getBlocks().listLiveHolders(dataset.getEntries(0).getBlock()).stream()
            .map(WorkerInfo::getHost)
            .toList();
    holders =
        cluster.listWorkers().stream().filter(worker -> hosts.contains(worker.getHost())).toList();
    holders.forEach(WorkerSlot::losePower);
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 300})
  void theJobWaitsForTheHolders(int downSeconds) {
    simulator.runFor(Duration.ofSeconds(downSeconds));
    assertThat(getState().getJobs().getJob(jobId).getState()).isEqualTo(JobState.JOB_STATE_RUNNING);

    holders.forEach(WorkerSlot::startIfStopped);

    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  @Test
  void theJobLosesItsDataOnlyWithTheHolders() {
    WorkerSlot other =
        cluster.listWorkers().stream()
            .filter(worker -> !holders.contains(worker))
            .findFirst()
            .orElseThrow();
    other.losePower();
    simulator.runFor(Duration.ofSeconds(20));

    for (WorkerSlot holder : holders) {
      String nodeId = "worker-" + cluster.listWorkers().indexOf(holder);
      client.call(service -> service.removeWorker(nodeId));
    }

    assertThat(awaitEnd(jobId).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_DATA_LOST);
  }

  private ClusterState getState() {
    return cluster.findLeader().getState();
  }
}
