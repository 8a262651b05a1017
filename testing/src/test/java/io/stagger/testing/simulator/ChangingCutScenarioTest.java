package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recorded cut follows the network, and never prevents the repair of a last copy. */
class ChangingCutScenarioTest extends CutScenario {
  @Test
  void repairDoesNotWaitForTheEndOfARecordedCut() {
    recordCutBetweenAllWorkers();
    cluster.getNetwork().healLinks();

    cluster.listWorkers().getFirst().losePower();
    BlockTable blocks = getState().getBlocks();
    runUntil(() -> !blocks.listUnderReplicatedBlocks().isEmpty());
    simulator.runFor(Duration.ofSeconds(12));

    assertThat(getState().getCuts().listCuts()).isNotEmpty();
    assertThat(blocks.listUnderReplicatedBlocks()).isEmpty();
  }

  @Test
  void aCutWithoutASurveyLastsAsLongAsItsLinksLoseMessages() {
    recordCutBetweenAllWorkers();
    simulator.runFor(Duration.ofMinutes(1));
    assertThat(areSeparated(0, 1)).isTrue();

    cluster.getNetwork().healLinks();
    simulator.runFor(Duration.ofSeconds(45));

    assertThat(getState().getCuts().listCuts()).isEmpty();
  }

  @Test
  void aCutShrinksToTheLinkThatHasNotHealed() {
    startDomains(1, 1, 1, 1);
    List<WorkerSlot> workers = cluster.listWorkers();
    cutBothWays(workers.subList(3, 4), workers.subList(0, 3));
    assertCompletesWithin(Duration.ofMinutes(1), submitJob(createSpec(workload)));
    assertThat(areSeparated(3, 1)).isTrue();

    cluster.getNetwork().healLinks();
    cutBothWays(workers.subList(3, 4), workers.subList(0, 1));
    simulator.runFor(Duration.ofSeconds(45));

    assertThat(List.of(areSeparated(3, 0), areSeparated(3, 1), areSeparated(3, 2)))
        .containsExactly(true, false, false);
  }

  @Test
  void aNewMachineOfOneSideRelaysIfItReachesBoth() {
    startDomains(2, 2);
    cutFirstDomains();
    String jobId = submitJob(createSpec(workload));
    runUntil(() -> !getState().getCuts().listCuts().isEmpty());

    WorkerSlot added = cluster.new WorkerSlot("host-4", 4);
    added.setFailureDomain("rack-0");
    cluster.listWorkers().add(added);
    added.startIfStopped();

    assertCompletesWithin(Duration.ofMinutes(1), jobId);
    workload.checkFinalResult(client.readRound(jobId, false));
  }

  /** No survey succeeds without a connected link, so the leader records each blocked pair. */
  private void recordCutBetweenAllWorkers() {
    startDomains(1, 1, 1);
    importDataset(workload.createSpec());
    for (List<WorkerSlot> domain : domains) {
      domains.stream()
          .filter(other -> !other.equals(domain))
          .forEach(other -> cutOneWay(domain, other));
    }
    String jobId = submitJob(createStoredSpec(workload));
    runUntil(() -> areSeparated(0, 1) && areSeparated(0, 2) && areSeparated(1, 2));
    client.call(service -> service.cancelJob(jobId));
  }

  private boolean areSeparated(int firstIndex, int secondIndex) {
    return getState().getCuts().areSeparated(getInfo(firstIndex), getInfo(secondIndex));
  }

  private WorkerInfo getInfo(int index) {
    return getState().getWorkers().getWorker("worker-" + index).getInfo();
  }
}
