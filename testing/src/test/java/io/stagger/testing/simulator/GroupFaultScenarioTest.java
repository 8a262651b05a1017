package io.stagger.testing.simulator;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.grid.UnitSlots;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Faults in a grid of three groups of three, which the workers cannot bypass without the leader.
 */
class GroupFaultScenarioTest extends CutScenario {
  private static final int GROUP_SIZE = 3;
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private String jobId;
  private JobStage stage;

  @BeforeEach
  void startJob() {
    startDomains(1, 1, 1, 1, 1, 1, 1, 1, 1);
    jobId =
        startIteration(
            createSpec(workload)
                .putTuning("group-size", Integer.toString(GROUP_SIZE))
                .putParameters("tolerance", "1e-10"));
    stage = getLastStage(jobId);
    setComputeSlowdown(1);
  }

  @Test
  void completesWhileBothHoldersOfAUnitArePaused() {
    UnitSlots units = stage.getUnitSlots();
    listWorkers(IntStream.of(units.homes()[0], units.standbys()[0]))
        .forEach(worker -> worker.getProcess().pause());

    assertCompletesWithin(LIMIT, jobId);

    workload.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  void completesWhileTheLinksBetweenTwoGroupsAreCut() {
    cutBothWays(
        listWorkers(IntStream.range(0, GROUP_SIZE)),
        listWorkers(IntStream.range(GROUP_SIZE, 2 * GROUP_SIZE)));

    assertCompletesWithin(LIMIT, jobId);

    workload.checkFinalResult(client.readRound(jobId, false));
  }

  private List<WorkerSlot> listWorkers(IntStream slots) {
    return slots.mapToObj(stage.getSlots()::getWorker).map(this::getWorker).toList();
  }
}
