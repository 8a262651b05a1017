package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.transport.proto.FailureKind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Deadlines while the coordinators' wall clocks are wrong. */
class DeadlineScenarioTest extends CoordinatorScenario {
  @Test
  void aForwardStepOfTheClockDoesNotEndAJob() {
    String jobId = submitBeforeClockStep(Duration.ofHours(2), Duration.ofHours(3));

    assertCompletes(jobId);
  }

  @Test
  void aBackwardStepOfTheClockDoesNotExtendADeadline() {
    String jobId = submitBeforeClockStep(Duration.ofSeconds(2), Duration.ofHours(-3));

    assertThat(awaitEnd(jobId).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_DEADLINE_EXCEEDED);
  }

  @Test
  void aNewLeaderWhoseClockIsAheadDoesNotEndAJob() {
    String jobId = submitBeforeClockStep(Duration.ofHours(2), Duration.ofHours(3));
    var leader = cluster.findLeader();
    leader.losePower();
    leader.startIfStopped();

    assertCompletes(jobId);
  }

  @Test
  void theClockOfTheNewLeadersMachineCountsOnce() {
    String jobId = submitBeforeClockStep(Duration.ofHours(2), Duration.ofHours(3));
    cluster.listWorkers().getFirst().getProcess().setClockOffset(Duration.ofHours(3));
    var leader = cluster.findLeader();
    leader.losePower();
    leader.startIfStopped();

    assertCompletes(jobId);
  }

  @Test
  void anElectionAfterAForwardStepOfAllClocksDoesNotEndAJob() {
    String jobId = submitBeforeClockStep(Duration.ofHours(2), Duration.ofHours(3));
    cluster.listWorkers().forEach(node -> node.getProcess().setClockOffset(Duration.ofHours(3)));
    var leader = cluster.findLeader();
    leader.losePower();
    leader.startIfStopped();

    assertCompletes(jobId);
  }

  @Test
  void anOutageCountsAlthoughTheNewLeadersClockIsBehind() {
    String jobId = submitBeforeClockStep(Duration.ofSeconds(60), Duration.ZERO);
    cluster.listNodes().forEach(SimulatedCluster.NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(70));
    cluster.listNodes().forEach(SimulatedCluster.NodeSlot::startIfStopped);
    cluster
        .listCoordinators()
        .forEach(node -> node.getProcess().setClockOffset(Duration.ofHours(-3)));

    assertThat(awaitEnd(jobId).getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_DEADLINE_EXCEEDED);
  }

  @Test
  void aDeadlineEndsAJobWhileItsHostsAreDown() {
    assertTimelyExpiryWithoutWorkers(() -> {});
  }

  @Test
  void anElectionWhileMostHostsAreDownDoesNotExtendADeadline() {
    assertTimelyExpiryWithoutWorkers(() -> {
      var leader = cluster.findLeader();
      leader.losePower();
      leader.startIfStopped();
    });
  }

  private void assertTimelyExpiryWithoutWorkers(Runnable fault) {
    String jobId = submitBeforeClockStep(Duration.ofSeconds(60), Duration.ZERO);
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(50));
    while (!client.call(service -> service.awaitJob(jobId, Duration.ZERO)).getAccepted()) {
      client.sleep(Duration.ofMillis(10), () -> "the acceptance of " + jobId);
    }
    cluster.listWorkers().forEach(SimulatedCluster.NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(45));
    fault.run();
    simulator.runFor(Duration.ofSeconds(30));

    var job = client.call(service -> service.awaitJob(jobId, Duration.ZERO));
    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_DEADLINE_EXCEEDED);
  }

  private String submitBeforeClockStep(Duration deadline, Duration step) {
    startCluster(2, 1L << 32);
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(1_000));
    String jobId = submitJob(workload.createSpec().setDeadlineMillis(deadline.toMillis()));
    simulator.runFor(Duration.ofMillis(500));
    cluster.listCoordinators().forEach(node -> node.getProcess().setClockOffset(step));
    simulator.runFor(Duration.ofSeconds(1));
    return jobId;
  }

  private void assertCompletes(String jobId) {
    cluster.listWorkers().forEach(worker -> worker.getProcess().setSlowdown(1));
    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }
}
