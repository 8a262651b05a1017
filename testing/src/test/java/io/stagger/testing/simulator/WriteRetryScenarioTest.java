package io.stagger.testing.simulator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.JobSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The retries of a block write reuse the copy that an earlier try has stored. */
class WriteRetryScenarioTest extends ShortageScenario {
  @Test
  void theOnlyMachineWithSpaceGetsOneCopyOfEachBlock() {
    startCluster(18, 3, LARGE_MEMORY_BYTES);
    importDataset(kMeans.createSpec());
    JobSpec.Builder spec = attachCentroids(createStoredSpec(kMeans));
    // The job may copy a partition or an attachment to another worker of its grid.
    Set<String> datasetBlocks =
        cluster.listWorkers().stream()
            .flatMap(WriteRetryScenarioTest::streamBlockIds)
            .collect(toSet());
    String host = cluster.listWorkers().getFirst().getHost();
    setSlowdown(1000);
    String jobId = submitJob(spec);
    runUntil(() -> getLastStage(jobId).isRunning());
    List<WorkerSlot> fullWorkers =
        cluster.listWorkers().stream().filter(slot -> !slot.getHost().equals(host)).toList();
    fullWorkers.forEach(worker -> worker.getDisk().setCapacityBytes(0));
    setSlowdown(1);

    simulator.runFor(Duration.ofSeconds(20));

    Map<String, Long> copyCountsByBlock =
        cluster.listWorkers().stream()
            .filter(slot -> slot.getHost().equals(host))
            .flatMap(WriteRetryScenarioTest::streamBlockIds)
            .filter(id -> !datasetBlocks.contains(id))
            .collect(groupingBy(id -> id, counting()));
    assertThat(getJob(jobId).getState()).isEqualTo(JobState.JOB_STATE_RUNNING);
    assertThat(copyCountsByBlock.values()).containsOnly(1L);
    fullWorkers.forEach(worker -> setFreeBytes(worker, LARGE_DISK_BYTES));
    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    kMeans.checkFinalResult(client.readRound(jobId, false));
  }

  private static Stream<String> streamBlockIds(WorkerSlot worker) {
    return worker.getDisk().listFiles().stream()
        .filter(name -> name.endsWith(".block"))
        .map(name -> name.split("\\.", 2)[0]);
  }
}
