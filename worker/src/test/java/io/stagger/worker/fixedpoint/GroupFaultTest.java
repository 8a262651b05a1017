package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * Faults of several workers or links, none of which the leader notices. GroupFaultScenarioTest has
 * those that need the leader.
 */
class GroupFaultTest {
  private static final int WORKER_COUNT = 9;
  private static final int GROUP_SIZE = 3;

  private final FixedPointFixture fixture = new FixedPointFixture(1, WORKER_COUNT);
  private final StageHarness harness = fixture.harness;

  private void startJob(int groupSize) {
    harness.useGrid(groupSize);
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.nanosPerWork = 10_000;
    fixture.startAttempt();
    harness.runUntil(() -> fixture.countRounds() >= 2);
  }

  /** Workers 3 and 4 share units in groups of three, and none in one group. */
  @Test
  void completesWhileTwoWorkersThatShareNoUnitArePaused() {
    startJob(WORKER_COUNT);
    harness.getProcess(3).pause();
    harness.getProcess(4).pause();

    harness.getSimulator().runFor(Duration.ofSeconds(30));

    assertThat(harness.isFinished()).isTrue();
    fixture.awaitCertifiedRanks();
  }

  @Test
  void completesAfterBothHoldersOfAUnitResume() {
    startJob(GROUP_SIZE);
    harness.getProcess(3).pause();
    harness.getProcess(4).pause();
    harness.getSimulator().runFor(Duration.ofSeconds(30));

    harness.getProcess(3).resume();
    harness.getProcess(4).resume();

    fixture.awaitCertifiedRanks();
  }

  @Test
  void completesAfterTheLinksBetweenTwoGroupsAreRepaired() {
    startJob(GROUP_SIZE);
    cutLinksBetweenFirstGroups();
    harness.getSimulator().runFor(Duration.ofSeconds(8));

    harness.getNetwork().healLinks();

    fixture.awaitCertifiedRanks();
  }

  private void cutLinksBetweenFirstGroups() {
    for (int first = 0; first < GROUP_SIZE; first++) {
      for (int second = GROUP_SIZE; second < 2 * GROUP_SIZE; second++) {
        String firstHost = harness.getWorker(first).getHost();
        String secondHost = harness.getWorker(second).getHost();
        harness.getNetwork().cutLink(firstHost, secondHost);
        harness.getNetwork().cutLink(secondHost, firstHost);
      }
    }
  }
}
