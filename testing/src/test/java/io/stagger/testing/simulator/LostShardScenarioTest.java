package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LostShardScenarioTest extends CoordinatorScenario {
  private MachineLocalDirectory shards;
  private SimulatedCluster.WorkerSlot victim;

  @BeforeEach
  void startClusterWithShards(@TempDir Path directory) throws IOException {
    startCluster(8, 4, 1L << 32);
    victim = cluster.listWorkers().get(3);
    shards = new MachineLocalDirectory(directory, cluster);
    for (int shard = 0; shard < 4; shard++) {
      writeShard(shard, "host-" + shard);
    }
    simulator.runFor(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobFailsAndNamesARemovedMachine(boolean wasListed) {
    if (wasListed) {
      assertCompletesCorrectly(submitJob(createSpec()));
    }
    killMachine();
    removeMachine();

    assertNamesLostMachine(submitJob(createSpec()));
    ClusterState state = cluster.findLeader().getState();
    assertThat(ClusterState.fromSnapshot(state.toSnapshot()).toSnapshot())
        .isEqualTo(state.toSnapshot());
  }

  @Test
  void aWaitingJobFailsWhenTheMachineReturnsWiped() throws IOException {
    killMachine();
    String jobId = submitJob(createSpec());
    simulator.runFor(Duration.ofSeconds(5));
    deleteLastShard();
    for (var worker : listMachineWorkers()) {
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
    }

    assertNamesLostMachine(jobId);
    assertNamesLostMachine(submitJob(createSpec()));
  }

  @Test
  void aJobFailsWhenAMachineHasLostOnlyItsInputDisk() throws IOException {
    assertCompletesCorrectly(submitJob(createSpec()));
    deleteLastShard();

    assertNamesLostMachine(submitJob(createSpec()));
  }

  @Test
  void aMachineKeepsItsShardsWhileItsWorkersAreWipedInTurn() {
    for (var worker : listMachineWorkers()) {
      worker.losePower();
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
      simulator.runFor(Duration.ofSeconds(1));

      assertCompletesCorrectly(submitJob(createSpec()));
    }
  }

  @Test
  void aUserAcceptsTheLossOfANamedMachine() {
    killMachine();
    removeMachine();

    assertNamesLostMachine(submitAcceptingLoss("host-2"));
    JobView job = awaitEnd(submitAcceptingLoss("host-3"));
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertThat(job.getSummary().getMetricsOrThrow("inputFileCount")).isEqualTo(3);
  }

  @Test
  void inputThatIsWrittenAfterTheLossNeedsNoProof() throws IOException {
    assertCompletesCorrectly(submitJob(createSpec()));
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    for (int shard = 0; shard < 4; shard++) {
      writeShard(shard, "host-" + shard % 3);
    }

    String jobId = submitJob(createSpec());

    assertCompletesCorrectly(jobId);
    assertThat(awaitEnd(jobId).getSummary().getMetricsMap())
        .containsEntry("inputFileCount", 4.0)
        .containsEntry("inputBytes", (double) Files.size(getEdgeFile()))
        .containsEntry("inputRowCount", (double) Files.readAllLines(getEdgeFile()).size());
  }

  @Test
  void waitsForTheOnlyHolderOfInputThatIsNewerThanADiskLoss() throws IOException {
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    for (int shard = 0; shard < 4; shard++) {
      Files.delete(shards.mountHost("host-" + shard).resolve("part-" + shard));
      writeShard(shard, "host-1");
    }
    var holders = List.of(cluster.listWorkers().get(1), cluster.listWorkers().get(5));
    holders.forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));

    String jobId = submitJob(createSpec());
    simulator.runFor(Duration.ofSeconds(5));
    holders.forEach(SimulatedCluster.WorkerSlot::startIfStopped);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void waitsForTheHolderOfTheManifestIfAnotherHostLacksTheDirectory() throws IOException {
    Path input = Files.createDirectory(shards.mountHost("host-0").resolve("night"));
    Files.copy(getEdgeFile(), input.resolve("part-0"));
    Files.createDirectory(shards.mountHost("host-1").resolve("night"));
    Files.writeString(input.resolve("_MANIFEST"), "part-0\n");
    var holders = List.of(cluster.listWorkers().get(1), cluster.listWorkers().get(5));
    holders.forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));

    String jobId =
        submitJob(createSpec().setInput(InputSpec.newBuilder().setLocation(input.toString())));
    simulator.runFor(Duration.ofSeconds(5));
    holders.forEach(SimulatedCluster.WorkerSlot::startIfStopped);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aManifestProvesTheInputCompleteWithoutTheMachine() throws IOException {
    writeManifest();
    writeShard(3, "host-1");
    killMachine();
    assertCompletesCorrectly(submitJob(createSpec().setDeadlineMillis(5_000)));
    removeMachine();
    assertCompletesCorrectly(submitJob(createSpec()));

    Files.delete(shards.mountHost("host-1").resolve("part-3"));
    assertNamesLostMachines(submitJob(createSpec()), "[host-1, host-3]");
  }

  @Test
  void aJobWithAManifestWaitsOnlyForTheMachineThatItNeeds() throws IOException {
    writeManifest();
    writeShard(3, "host-1");
    killMachine();
    simulator.runFor(Duration.ofMinutes(3));
    var neededWorkers = List.of(cluster.listWorkers().get(2), cluster.listWorkers().get(6));
    neededWorkers.forEach(worker -> worker.getProcess().pause());
    String jobId = submitJob(createSpec());
    simulator.runFor(Duration.ofSeconds(30));
    neededWorkers.forEach(worker -> worker.getProcess().resume());

    assertCompletesCorrectly(jobId);
  }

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

  @Test
  void onlyTheLossOfTheAcceptedHostExplainsAGapInTheNames() throws IOException {
    for (int shard = 0; shard < 4; shard++) {
      Path file = shards.mountHost("host-" + shard).resolve("part-" + shard);
      Files.move(file, file.resolveSibling("part-%d-of-5".formatted(shard)));
    }
    for (String host : List.of("retired-host", "host-2")) {
      assertThat(awaitEnd(submitAcceptingLoss(host)).getFailure().getMessage())
          .contains("state 5 shards, but only 4 exist");
    }
    killMachine();
    removeMachine();

    assertThat(awaitEnd(submitAcceptingLoss("host-3")).getState())
        .isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  @Test
  @ExpectedToFail("A loss on the accepted host before any listing leaves the same state.")
  void anAcceptedEmptyHostDoesNotExplainTheMissingShardOfAnotherHost() throws IOException {
    assertFailsWithoutShardOfAnotherHost();
  }

  @Test
  @ExpectedToFail("A loss on the accepted host before any listing leaves the same state.")
  void anAcceptedAbsentHostDoesNotExplainTheMissingShardOfAnotherHost() throws IOException {
    killMachine();
    assertFailsWithoutShardOfAnotherHost();
  }

  /** The accepted host-3 has no shard, and the missing one was on host-2. */
  private void assertFailsWithoutShardOfAnotherHost() throws IOException {
    deleteLastShard();
    writeShard(3, "host-2");
    for (int shard = 0; shard < 4; shard++) {
      Path file = shards.mountHost("host-" + Math.min(shard, 2)).resolve("part-" + shard);
      Files.move(file, file.resolveSibling("part-%d-of-4".formatted(shard)));
    }
    Files.delete(shards.mountHost("host-2").resolve("part-3-of-4"));

    assertThat(awaitEnd(submitAcceptingLoss("host-3")).getState())
        .isEqualTo(JobState.JOB_STATE_FAILED);
  }

  @Test
  void aListingAcceptsALossThatAnEarlierJobHasAccepted() throws IOException {
    writeManifest();
    assertCompletesCorrectly(submitJob(createSpec()));
    deleteLastShard();
    assertThat(awaitEnd(submitAcceptingLoss("host-3")).getState())
        .isEqualTo(JobState.JOB_STATE_COMPLETE);
    JobSpec.Builder listing = createSpec().clearAlgorithm().setListingOnly(true);
    listing.getInputBuilder().putOptions("accept-lost-shards", "host-3");

    assertThat(awaitEnd(submitJob(listing)).getSummary().getMetricsMap())
        .containsKey("inputDigest");
  }

  @Test
  void aStepOfTheLeadersClockHidesNoRemoval() {
    setCoordinatorClockOffset(Duration.ofMinutes(-10));
    killMachine();
    removeMachine();
    setCoordinatorClockOffset(Duration.ZERO);

    assertNamesLostMachine(submitJob(createSpec()));
  }

  @Test
  void aStepOfTheLeadersClockHidesNoRemovalWhileAllWorkersAreStopped() {
    removeMachineWithSlowClockAndNoWorkers();
    startRemainingWorkers();

    assertNamesLostMachine(submitJob(createSpec()));
  }

  @Test
  void aLaterLeaderRecordsTheTimeOfARemoval() {
    removeMachineWithSlowClockAndNoWorkers();
    restartCoordinators();
    startRemainingWorkers();

    assertNamesLostMachine(submitJob(createSpec()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inputMayBeWrittenBetweenARemovalAndTheStartOfTheWorkers(boolean changesLeader)
      throws IOException {
    removeMachineWithSlowClockAndNoWorkers();
    simulator.runFor(Duration.ofSeconds(1));
    for (int shard = 0; shard < 4; shard++) {
      writeShard(shard, "host-" + shard % 3);
    }
    simulator.runFor(Duration.ofSeconds(5));
    if (changesLeader) {
      cluster.listWorkers().getFirst().startIfStopped();
      simulator.runFor(Duration.ofSeconds(5));
      restartCoordinators();
    }
    startRemainingWorkers();

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @Test
  void aStepOfTheLeadersClockHidesNoRemovalWhoseTimeIsOnAnAbsentHost() {
    removeMachineWithSlowClockAndNoWorkers();
    cluster.listWorkers().getFirst().startIfStopped();
    simulator.runFor(Duration.ofSeconds(5));
    cluster.listWorkers().getFirst().losePower();
    restartCoordinators();
    cluster.listWorkers().stream()
        .filter(worker -> List.of("host-1", "host-2").contains(worker.getHost()))
        .forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));

    assertNamesLostMachine(submitAcceptingLoss("host-0"));
  }

  @Test
  void aStepOfTheLeadersClockHidesNoRemovalFromAHostWithoutItsTime() throws IOException {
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

    assertNamesLostMachine(submitJob(createSpec()));
  }

  @Test
  void aSlowClockOfAHostWithoutShardsDoesNotRedateARemoval() throws IOException {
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

    assertNamesLostMachine(submitJob(createSpec()));
  }

  @Test
  void aBackwardStepWhileTheWorkersAreStoppedHidesNoRemoval() {
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    setAllClocksSlow();
    killMachine();
    removeMachine();

    assertNamesLostMachine(submitJob(createSpec()));
  }

  @Test
  void inputIsUsableOnceTheClocksHavePassedABackwardStep() throws IOException {
    setAllClocksSlow();

    assertAcceptsInputAfterRemoval(Duration.ofSeconds(70));
  }

  private void assertAcceptsInputAfterRemoval(Duration writeDelay) throws IOException {
    killMachine();
    removeMachine();
    simulator.runFor(writeDelay);
    for (int shard = 0; shard < 4; shard++) {
      writeShard(shard, "host-" + shard % 3);
    }

    assertCompletesCorrectly(submitJob(createSpec()));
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
  void waitsForTheOnlyHolderOfASingleFile() throws IOException {
    Path input = Files.copy(getEdgeFile(), shards.mountHost("host-3").resolve("edges"));
    killMachine();

    String jobId =
        submitJob(createSpec().setInput(InputSpec.newBuilder().setLocation(input.toString())));
    simulator.runFor(Duration.ofSeconds(5));
    listMachineWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);

    assertCompletesCorrectly(jobId);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 5", "false, 100, 130"})
  void aPathThatNoHostSeesFailsOnceNoHolderIsAwaited(
      boolean isUploadable, int minSeconds, int maxSeconds) {
    String location = shards.getPath().resolve("edges").toString();
    killMachine();
    long startNanos = simulator.nanoTime();

    String jobId =
        submitJob(
            createSpec()
                .setInput(InputSpec.newBuilder().setLocation(location))
                .addAllUploadableLocations(isUploadable ? List.of(location) : List.of()));

    assertThat(awaitEnd(jobId).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE);
    assertThat(Duration.ofNanos(simulator.nanoTime() - startNanos))
        .isBetween(Duration.ofSeconds(minSeconds), Duration.ofSeconds(maxSeconds));
  }

  @Test
  @ExpectedToFail("A job that waits for absent workers counts among the running jobs.")
  void jobsThatWaitForAnAbsentHostDelayNoOtherJob() throws IOException {
    Path input = Files.copy(getEdgeFile(), shards.mountHost("host-3").resolve("edges"));
    killMachine();
    JobSpec spec =
        createSpec()
            .setInput(
                InputSpec.newBuilder()
                    .setLocation(shards.getPath().resolve(input.getFileName()).toString()))
            .build();
    List<String> waitingJobIds =
        Stream.generate(() -> submitJob(spec.toBuilder()))
            .limit(CoordinatorSettings.DEFAULT.maxRunningJobs())
            .toList();

    assertCompletesCorrectly(submitJob(workload.createSpec()));

    // These jobs would have failed if the last one had waited for their timeout.
    listMachineWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    waitingJobIds.forEach(this::assertCompletesCorrectly);
  }

  @Test
  void aRollingRestartAfterABackwardStepHidesNoRemoval() {
    Duration offset = Duration.ofHours(-1);
    cluster.listNodes().forEach(node -> node.getProcess().setClockOffset(offset));
    simulator.runFor(Duration.ofSeconds(5));
    // The workers restart first, so that none reports the step to the next leader.
    for (var node : cluster.listNodes().reversed()) {
      node.losePower();
      node.startIfStopped();
      node.getProcess().setClockOffset(offset);
      simulator.runFor(Duration.ofSeconds(5));
    }
    killMachine();
    removeMachine();

    assertNamesLostMachine(submitJob(createSpec()));
  }

  @Test
  @ExpectedToFail("Files from before the correction of the clock would have the same times.")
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
    for (int shard = 0; shard < 4; shard++) {
      writeShard(shard, "host-" + shard % 3);
    }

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

    assertNamesLostMachine(submitJob(createSpec()));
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

    assertNamesLostMachine(submitJob(createSpec()));
  }

  @Test
  void aBackwardStepAfterARemovalRefusesNoInputFromBetweenThem() throws IOException {
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    for (int shard = 0; shard < 4; shard++) {
      writeShard(shard, "host-" + shard % 3);
    }
    simulator.runFor(Duration.ofSeconds(70));
    cluster.listNodes().forEach(node -> node.getProcess().setClockOffset(Duration.ofMinutes(-1)));
    simulator.runFor(Duration.ofSeconds(5));

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @Test
  @ExpectedToFail("Any one clock that puts a file before the loss suffices for a refusal.")
  void aForwardStepRefusesNoInputThatIsNewerThanARemoval() throws IOException {
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    for (int shard = 0; shard < 4; shard++) {
      writeShard(shard, "host-" + shard % 3);
    }
    setWorkerClockOffset(Duration.ofHours(1));

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @Test
  void aCorrectionOfFastClocksAfterARemovalDoesNotHideIt() throws IOException {
    setWorkerClockOffset(Duration.ofMinutes(60));
    for (int shard = 0; shard < 4; shard++) {
      writeShard(shard, "host-" + shard);
    }
    cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    listRemainingWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    // Like a boot, a forward step leaves no proof that the clock has run steadily since the loss.
    setWorkerClockOffset(Duration.ofMinutes(61));
    setWorkerClockOffset(Duration.ZERO);

    assertNamesLostMachine(submitJob(createSpec()));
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

    assertNamesLostMachine(submitJob(createSpec()));
  }

  @Test
  @ExpectedToFail("New disks have no reading from before the step, so it leaves no evidence.")
  void aBackwardStepBeforeTheFirstReadingsHidesNoRemoval() {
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

    assertNamesLostMachine(submitJob(createSpec()));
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

  private List<SimulatedCluster.WorkerSlot> listRemainingWorkers() {
    return cluster.listWorkers().stream()
        .filter(worker -> !listMachineWorkers().contains(worker))
        .toList();
  }

  private void startRemainingWorkers() {
    listRemainingWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
  }

  @Test
  void aStepOfTheLeadersClockHidesNoVanishedShard() throws IOException {
    setCoordinatorClockOffset(Duration.ofMinutes(-10));
    assertCompletesCorrectly(submitJob(createSpec()));
    setCoordinatorClockOffset(Duration.ZERO);
    deleteLastShard();

    assertNamesLostMachine(submitJob(createSpec()));
  }

  @Test
  void aClonedDiskIsNoEvidenceOfTheOriginalsShards() {
    startCopyOfVictimDisk();
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(2));

    assertNamesLostMachine(submitJob(createSpec()));
    ClusterState state = cluster.findLeader().getState();
    assertThat(ClusterState.fromSnapshot(state.toSnapshot()).toSnapshot())
        .isEqualTo(state.toSnapshot());
  }

  @Test
  @ExpectedToFail("A disk that has moved, on a machine that had no shard, leaves the same state.")
  void aCloneThatStartsAfterTheLossIsNoEvidenceOfTheOriginalsShards() {
    killMachine();
    startCopyOfVictimDisk();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(2));

    assertNamesLostMachine(submitJob(createSpec()));
  }

  /** The leader still counts the old host as up when the disk registers on the new one. */
  @Test
  void aDiskMayMoveToAnotherHostWithItsShards() throws IOException {
    listMachineWorkers().forEach(worker -> worker.getProcess().pause());
    writeShard(3, "host-2");
    startCopyOfVictimDisk();
    killMachine();
    removeMachine();

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @Test
  void aRestoreDoesNotForgetAMachineThatJoinedAfterTheBackup() throws IOException {
    killMachine();
    removeMachine();
    Backup backup = cluster.getConsensus().takeBackup();
    for (var worker : listMachineWorkers()) {
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
    }
    simulator.runFor(Duration.ofSeconds(5));
    for (int shard = 0; shard < 4; shard++) {
      writeShard(shard, "host-" + shard);
    }
    assertCompletesCorrectly(submitJob(createSpec()));
    simulator.runFor(Duration.ofSeconds(5));
    restoreWithoutMachine(backup);

    assertNamesLostMachine(submitJob(createSpec()));
    listMachineWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(5));
    assertCompletesCorrectly(submitJob(createSpec()));
  }

  @Test
  void aRestoreIgnoresAMachineThatWasRemovedBeforeTheBackup() throws IOException {
    assertCompletesCorrectly(submitJob(createSpec()));
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    for (int shard = 0; shard < 4; shard++) {
      writeShard(shard, "host-" + shard % 3);
    }
    Backup backup = cluster.getConsensus().takeBackup();
    assertCompletesCorrectly(submitJob(createSpec()));
    restoreWithoutMachine(backup);

    assertCompletesCorrectly(submitJob(createSpec()));
  }

  private void restoreWithoutMachine(Backup backup) {
    cluster.listNodes().forEach(SimulatedCluster.NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().restoreBackup(backup);
    cluster.listNodes().stream()
        .filter(node -> !node.getHost().equals(victim.getHost()))
        .forEach(SimulatedCluster.NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(8));
  }

  private void startCopyOfVictimDisk() {
    var worker = cluster.listWorkers().get(2);
    worker.losePower();
    worker.replaceDisk(listMachineWorkers().getLast().getDisk().copy());
    worker.startIfStopped();
    simulator.runFor(Duration.ofSeconds(3));
  }

  private void setCoordinatorClockOffset(Duration offset) {
    cluster.listCoordinators().forEach(node -> node.getProcess().setClockOffset(offset));
  }

  private void writeRanks() throws IOException {
    for (int shard = 0; shard < 4; shard++) {
      Path file = shards.mountHost("host-" + shard).resolve("part-" + shard);
      Files.writeString(file, (shard + 1) + "\t0.25\n");
      Files.setLastModifiedTime(file, FileTime.fromMillis(victim.getProcess().currentTimeMillis()));
    }
    simulator.runFor(Duration.ofSeconds(1));
  }

  private JobSpec.Builder createWarmStartSpec(boolean isReadByImport) {
    return workload
        .createSpec()
        .putVertexValues("warm-start", createSpec().getInput())
        .setWarmStartIsHint(isReadByImport);
  }

  private void assertNamesLostMachine(String jobId) {
    assertNamesLostMachines(jobId, "[host-3]");
  }

  private void assertNamesLostMachines(String jobId, String expectedHosts) {
    Failure failure = awaitEnd(jobId).getFailure();
    assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_DATA_LOST);
    assertThat(failure.getMessage()).contains(expectedHosts);
  }

  private List<SimulatedCluster.WorkerSlot> listMachineWorkers() {
    return List.of(victim, cluster.listWorkers().get(7));
  }

  private void killMachine() {
    listMachineWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
    simulator.runFor(Duration.ofSeconds(11));
  }

  private void removeMachine() {
    removeWorkers("worker-3", "worker-7");
  }

  private void removeWorkers(String... nodeIds) {
    for (String nodeId : nodeIds) {
      client.call(service -> service.removeWorker(nodeId).thenApply(_ -> nodeId));
    }
  }

  private void deleteLastShard() throws IOException {
    Files.delete(shards.mountHost("host-3").resolve("part-3"));
  }

  private void writeManifest() throws IOException {
    Files.writeString(
        shards.mountHost("host-0").resolve("_MANIFEST"), "part-0\npart-1\npart-2\npart-3\n");
  }

  private void writeShard(int shard, String host) throws IOException {
    List<String> lines = Files.readAllLines(getEdgeFile());
    Path file = shards.mountHost(host).resolve("part-" + shard);
    Files.write(file, lines.subList(shard * lines.size() / 4, (shard + 1) * lines.size() / 4));
    Files.setLastModifiedTime(file, FileTime.fromMillis(victim.getProcess().currentTimeMillis()));
  }

  private Path getEdgeFile() {
    return Path.of(workload.createSpec().getInput().getLocation());
  }

  private String submitAcceptingLoss(String host) {
    JobSpec.Builder spec = createSpec();
    spec.getInputBuilder().putOptions("accept-lost-shards", host);
    return submitJob(spec);
  }

  private JobSpec.Builder createSpec() {
    return workload
        .createSpec()
        .setInput(InputSpec.newBuilder().setLocation(shards.getPath().toString()));
  }
}
