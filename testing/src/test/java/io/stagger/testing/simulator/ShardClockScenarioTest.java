package io.stagger.testing.simulator;

import io.stagger.testing.disk.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No fault of a clock hides a lost shard, or refuses a complete input. */
class ShardClockScenarioTest extends LostMachineScenario {
  @Test
  void aStepOfTheLeadersClockHidesNoRemoval() {
    setCoordinatorClockOffset(Duration.ofMinutes(-10));
    killMachine();
    removeMachine();
    setCoordinatorClockOffset(Duration.ZERO);

    assertRefusesLoss();
  }

  @Test
  void aStepOfTheLeadersClockHidesNoRemovalWhileAllWorkersAreStopped() {
    removeMachineWithSlowClockAndNoWorkers();
    startRemainingWorkers();

    assertRefusesLoss();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inputMayBeWrittenBetweenARemovalAndTheStartOfTheWorkers(boolean changesLeader)
      throws IOException {
    removeMachineWithSlowClockAndNoWorkers();
    simulator.runFor(Duration.ofSeconds(1));
    writeShards(3);
    simulator.runFor(Duration.ofSeconds(5));
    if (changesLeader) {
      cluster.listWorkers().getFirst().startIfStopped();
      simulator.runFor(Duration.ofSeconds(5));
      restartCoordinators();
    }
    startRemainingWorkers();

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 70"})
  void aBackwardStepOfAllClocksHidesNoRemoval(boolean changesLeader, int delaySeconds) {
    setAllClocksSlow();
    if (changesLeader) {
      restartCoordinators();
      setAllClocksSlow();
    }
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(delaySeconds));

    assertRefusesLoss();
  }

  @Test
  void aBackwardStepWhileTheWorkersAreStoppedHidesNoRemoval() {
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    setAllClocksSlow();
    killMachine();
    removeMachine();

    assertRefusesLoss();
  }

  @Test
  void inputIsUsableOnceTheClocksHavePassedABackwardStep() throws IOException {
    setAllClocksSlow();

    assertAcceptsInputAfterRemoval(Duration.ofSeconds(70));
  }

  @Test
  void aClockThatWasAYearFastRefusesNoLaterInput() throws IOException {
    for (Duration offset : List.of(Duration.ofDays(365), Duration.ZERO)) {
      cluster.listWorkers().getFirst().getProcess().setClockOffset(offset);
      simulator.runFor(Duration.ofSeconds(1));
    }

    assertAcceptsInputAfterRemoval(Duration.ofSeconds(5));
  }

  @Test
  void aRollingRestartAfterABackwardStepHidesNoRemoval() {
    Duration offset = Duration.ofHours(-1);
    cluster.listNodes().forEach(node -> node.getProcess().setClockOffset(offset));
    simulator.runFor(Duration.ofSeconds(5));
    for (var node : cluster.listNodes().reversed()) {
      node.losePower();
      node.startIfStopped();
      node.getProcess().setClockOffset(offset);
      simulator.runFor(Duration.ofSeconds(5));
    }
    killMachine();
    removeMachine();

    assertRefusesLoss();
  }

  @Test
  void aMachineThatJoinsWithAFastClockRefusesNoLaterInput() throws IOException {
    var joiningWorkers = List.of(cluster.listWorkers().get(2), cluster.listWorkers().get(6));
    joiningWorkers.forEach(SimulatedCluster.WorkerSlot::losePower);
    killMachine();
    removeWorkers("worker-2", "worker-6");
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    for (var worker : joiningWorkers) {
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
      worker.getProcess().setClockOffset(Duration.ofHours(8));
    }
    simulator.runFor(Duration.ofSeconds(2));
    joiningWorkers.forEach(worker -> worker.getProcess().setClockOffset(Duration.ZERO));
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    restartCoordinators();
    startRemainingWorkers();
    writeShards(3);

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 48})
  void aBackwardStepWhileAllNodesAreStoppedHidesNoRemoval(int stepHours) {
    cluster.listNodes().forEach(SimulatedCluster.NodeSlot::losePower);
    for (var node : cluster.listNodes()) {
      node.startIfStopped();
      node.getProcess().setClockOffset(Duration.ofHours(-stepHours));
    }
    simulator.runFor(Duration.ofSeconds(5));
    killMachine();
    removeMachine();

    assertRefusesLoss();
  }

  @Test
  void aBackwardStepHidesNoRemovalFromHostsThatAreDownAtIt() {
    setAllClocksSlow();
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));
    removeMachine();
    for (var worker : cluster.listWorkers()) {
      if (!listMachineWorkers().contains(worker)) {
        worker.startIfStopped();
        worker.getProcess().setClockOffset(Duration.ofMinutes(-1));
      }
    }
    simulator.runFor(Duration.ofSeconds(5));

    assertRefusesLoss();
  }

  @Test
  void aBackwardStepAfterARemovalRefusesNoInputFromBetweenThem() throws IOException {
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    writeShards(3);
    simulator.runFor(Duration.ofSeconds(70));
    cluster.listNodes().forEach(node -> node.getProcess().setClockOffset(Duration.ofMinutes(-1)));
    simulator.runFor(Duration.ofSeconds(5));

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @Test
  void aForwardStepRefusesNoInputThatIsNewerThanARemoval() throws IOException {
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    writeShards(3);
    setWorkerClockOffset(Duration.ofHours(1));

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @Test
  void aCorrectionOfFastClocksAfterARemovalDoesNotHideIt() throws IOException {
    setWorkerClockOffset(Duration.ofMinutes(60));
    writeShards(4);
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    listRemainingWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    setWorkerClockOffset(Duration.ofMinutes(61));
    setWorkerClockOffset(Duration.ZERO);

    assertRefusesLoss();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newDataDirectoriesAfterAnObservedStepHideNoRemoval(boolean removesFirst) {
    setAllClocksSlow();
    killMachine();
    if (removesFirst) {
      removeMachine();
    }
    for (var worker : listRemainingWorkers()) {
      worker.losePower();
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
      worker.getProcess().setClockOffset(Duration.ofMinutes(-1));
      simulator.runFor(Duration.ofSeconds(2));
    }
    if (!removesFirst) {
      removeMachine();
    }

    assertRefusesLoss();
  }

  @Test
  void aStepOfTheLeadersClockHidesNoVanishedShard() throws IOException {
    setCoordinatorClockOffset(Duration.ofMinutes(-10));
    assertCompletesCorrectly(submitJob(createSpec()));
    setCoordinatorClockOffset(Duration.ZERO);
    deleteLastShard();

    assertRefusesLoss();
  }

  @Test
  void aStepOfTheLeadersClockHidesNoRemovalWhileAnotherHostIsAbsent() {
    removeMachineWithSlowClockAndNoWorkers();
    cluster.listWorkers().getFirst().startIfStopped();
    simulator.runFor(Duration.ofSeconds(5));
    cluster.listWorkers().getFirst().losePower();
    restartCoordinators();
    cluster.listWorkers().stream()
        .filter(worker -> List.of("host-1", "host-2").contains(worker.getHost()))
        .forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));

    assertLacksFiles(submitJob(createSpec(3)), 2, 3);
  }

  @Test
  void aStepOfTheLeadersClockHidesNoRemovalFromAReplacedHost() throws IOException {
    var lateWorkers = List.of(cluster.listWorkers().get(2), cluster.listWorkers().get(6));
    lateWorkers.forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));
    removeWorkers("worker-2", "worker-6");
    simulator.runFor(Duration.ofSeconds(5));
    for (int shard = 0; shard < 3; shard++) {
      Files.delete(shards.mountHost("host-" + shard).resolve("part-" + shard));
      writeShard(shard, "host-2");
    }
    setCoordinatorClockOffset(Duration.ofMinutes(-10));
    killMachine();
    removeMachine();
    setCoordinatorClockOffset(Duration.ZERO);
    for (var worker : lateWorkers) {
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
    }
    simulator.runFor(Duration.ofSeconds(5));

    assertRefusesLoss();
  }

  @Test
  void aChangeOfLeaderAfterAStepHidesNoRemoval() {
    removeMachineWithSlowClockAndNoWorkers();
    restartCoordinators();
    startRemainingWorkers();

    assertRefusesLoss();
  }

  @Test
  void aSlowClockOfAHostWithoutShardsRefusesNoInput() throws IOException {
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    for (int shard = 0; shard < 4; shard++) {
      Files.delete(shards.mountHost("host-" + shard).resolve("part-" + shard));
      writeShard(shard, "host-1");
    }
    simulator.runFor(Duration.ofSeconds(30));
    cluster.listWorkers().stream()
        .filter(worker -> worker.getHost().equals("host-0"))
        .forEach(worker -> worker.getProcess().setClockOffset(Duration.ofSeconds(-20)));
    restartCoordinators();

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @Test
  void aBackwardStepOnNewDataDirectoriesHidesNoRemoval() {
    for (var worker : cluster.listWorkers()) {
      worker.losePower();
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
      worker.getProcess().setClockOffset(Duration.ofHours(-1));
      simulator.runFor(Duration.ofSeconds(2));
    }
    cluster
        .listCoordinators()
        .forEach(node -> node.getProcess().setClockOffset(Duration.ofHours(-1)));
    killMachine();
    removeMachine();

    assertRefusesLoss();
  }

  @Test
  void slowClocksAtABootAfterTheWriteHideNoRemoval() throws IOException {
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofMinutes(5));
    writeShards(4);
    cluster.listCoordinators().forEach(SimulatedCluster.NodeSlot::losePower);
    for (var node : cluster.listNodes()) {
      if (!listMachineWorkers().contains(node)) {
        node.startIfStopped();
        node.getProcess().setClockOffset(Duration.ofMinutes(-4));
      }
    }
    simulator.runFor(Duration.ofSeconds(15));
    removeMachine();

    assertRefusesLoss();
  }

  @Test
  void aRebootRefusesNoShardThatIsNewerThanARemoval() throws IOException {
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));
    removeMachine();
    simulator.runFor(Duration.ofSeconds(10));
    writeShards(3);
    simulator.runFor(Duration.ofSeconds(40));
    startRemainingWorkers();

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  private void assertAcceptsInputAfterRemoval(Duration writeDelay) throws IOException {
    killMachine();
    removeMachine();
    simulator.runFor(writeDelay);
    writeShards(3);

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  private void setWorkerClockOffset(Duration offset) {
    cluster.listWorkers().forEach(worker -> worker.getProcess().setClockOffset(offset));
    simulator.runFor(Duration.ofSeconds(5));
  }

  private void setAllClocksSlow() {
    cluster.listNodes().forEach(node -> node.getProcess().setClockOffset(Duration.ofMinutes(-1)));
    simulator.runFor(Duration.ofSeconds(5));
  }

  private void removeMachineWithSlowClockAndNoWorkers() {
    cluster.listNodes().forEach(SimulatedCluster.NodeSlot::losePower);
    cluster.listCoordinators().forEach(SimulatedCluster.NodeSlot::startIfStopped);
    setCoordinatorClockOffset(Duration.ofMinutes(-10));
    simulator.runFor(Duration.ofSeconds(30));
    removeMachine();
    setCoordinatorClockOffset(Duration.ZERO);
  }

  private void restartCoordinators() {
    cluster.listCoordinators().forEach(SimulatedCluster.NodeSlot::losePower);
    cluster.listCoordinators().forEach(SimulatedCluster.NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
  }

  private void startRemainingWorkers() {
    listRemainingWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
  }

  private void setCoordinatorClockOffset(Duration offset) {
    cluster.listCoordinators().forEach(node -> node.getProcess().setClockOffset(offset));
  }
}
