package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.transport.proto.FailureKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new leader continues the timers of its predecessor. */
class ElectionTimerScenarioTest extends EphemeralScenario {
  private static final Duration CLOCK_STEP = Duration.ofHours(3);

  @Test
  void repeatedElectionsDoNotPreventAnExpiry() {
    startPools(3, 3, 2);
    cluster.listWorkers().getFirst().losePower();

    runWithElections(Duration.ofSeconds(45), 4);

    assertThat(listWorkerIds()).containsExactly("worker-1", "worker-2");
  }

  @Test
  void repeatedElectionsWithoutWorkersDoNotExtendADeadline() {
    String jobId = submitSlowJob(2, Duration.ofSeconds(60));
    cluster.listWorkers().forEach(NodeSlot::losePower);

    runWithElections(Duration.ofSeconds(10), 8);

    assertDeadlineExceeded(jobId);
  }

  @Test
  void anOutageOfTheCoordinatorsCountsAlthoughAllClocksStepBack() {
    String jobId = submitSlowJob(2, Duration.ofSeconds(60));
    cluster.listCoordinators().forEach(NodeSlot::losePower);
    stepClocks(cluster.listWorkers(), CLOCK_STEP.negated());
    simulator.runFor(Duration.ofSeconds(70));

    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(10));

    assertDeadlineExceeded(jobId);
  }

  @Test
  void aStepOfAllClocksBeforeAPowerLossDoesNotEndAJob() {
    String jobId = submitSlowJob(2, Duration.ofHours(2));
    stepClocks(cluster.listNodes(), CLOCK_STEP);
    simulator.runFor(Duration.ofSeconds(5));

    cluster.listNodes().forEach(NodeSlot::losePower);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    stepClocks(cluster.listNodes(), CLOCK_STEP);

    assertJobCompletes(jobId);
  }

  @Test
  void oneMachinesStepDuringAPowerLossDoesNotEndAJob() {
    String jobId = submitSlowJob(2, Duration.ofHours(2));

    cluster.listNodes().forEach(NodeSlot::losePower);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    stepClocks(cluster.listCoordinators(), CLOCK_STEP);
    stepClocks(cluster.listWorkers().subList(0, 1), CLOCK_STEP);

    assertJobCompletes(jobId);
  }

  @Test
  void anOverdueJobFailsIfOnlyAMinorityOfHostsReturnsFromAPowerLoss() {
    String jobId = submitSlowJob(5, Duration.ofSeconds(60));
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(70));

    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    cluster.listWorkers().subList(0, 2).forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));

    assertDeadlineExceeded(jobId);
  }

  @Test
  void aWorkerThatANewLeaderShowsAsDownCanBeRemoved() {
    startCluster(3, LARGE_MEMORY_BYTES);
    cluster.listCoordinators().forEach(NodeSlot::losePower);
    cluster.listWorkers().getFirst().getProcess().pause();
    runWithElections(Duration.ofSeconds(4), 1);
    assertThat(getState().getWorkers().getWorker("worker-0").getUp()).isTrue();

    client.call(service -> service.removeWorker("worker-0").thenApply(_ -> "worker-0"));

    assertThat(listWorkerIds()).containsExactly("worker-1", "worker-2");
  }

  private String submitSlowJob(int hostCount, Duration deadline) {
    startCluster(hostCount, LARGE_MEMORY_BYTES);
    importDataset(workload.createSpec());
    setSlowdown(1_000_000);
    String jobId = submitJob(createStoredSpec(workload).setDeadlineMillis(deadline.toMillis()));
    simulator.runFor(Duration.ofSeconds(1));
    return jobId;
  }

  private void runWithElections(Duration termDuration, int termCount) {
    for (int term = 0; term < termCount; term++) {
      cluster.listCoordinators().forEach(NodeSlot::losePower);
      cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
      simulator.runFor(termDuration);
    }
  }

  private static void stepClocks(List<? extends NodeSlot> nodes, Duration offset) {
    nodes.forEach(node -> node.getProcess().setClockOffset(offset));
  }

  private void assertJobCompletes(String jobId) {
    setSlowdown(1);
    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  private void assertDeadlineExceeded(String jobId) {
    assertThat(getJob(jobId).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_DEADLINE_EXCEEDED);
  }
}
