package io.stagger.testing.simulator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The retries of a block write reuse the copy that an earlier try has stored. */
class WriteRetryScenarioTest extends ShortageScenario {
  @Test
  void theOnlyMachineWithSpaceGetsOneCopyOfEachBlock() {
    startCluster(18, 3, LARGE_MEMORY_BYTES);
    importDataset(kMeans.createSpec());
    String host = cluster.listWorkers().getFirst().getHost();
    setSlowdown(1000);
    String jobId = submitJob(attachCentroids(createStoredSpec(kMeans)));
    runUntil(() -> getLastStage(jobId).isRunning());
    List<WorkerSlot> fullWorkers =
        cluster.listWorkers().stream().filter(slot -> !slot.getHost().equals(host)).toList();
    fullWorkers.forEach(worker -> worker.getDisk().setCapacityBytes(0));
    setSlowdown(1);

    simulator.runFor(Duration.ofSeconds(20));

    Map<String, Long> copyCountsByBlock =
        cluster.listWorkers().stream()
            .filter(slot -> slot.getHost().equals(host))
            .flatMap(slot -> slot.getDisk().listFiles().stream())
            .filter(name -> name.endsWith(".block"))
            .collect(groupingBy(name -> name.split("\\.", 2)[0], counting()));
    assertThat(getJob(jobId).getState()).isEqualTo(JobState.JOB_STATE_RUNNING);
    assertThat(copyCountsByBlock.values()).containsOnly(1L);
    fullWorkers.forEach(worker -> setFreeBytes(worker, LARGE_DISK_BYTES));
    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    kMeans.checkFinalResult(client.readRound(jobId, false));
  }
}
