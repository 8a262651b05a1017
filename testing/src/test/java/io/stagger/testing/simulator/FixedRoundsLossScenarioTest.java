package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FixedRoundsLossScenarioTest extends RecomputeScenario {
  @Test
  @ExpectedToFail(
      value = "a job with a fixed round count takes no unit over",
      withExceptions = AssertionError.class)
  void aLostWorkerDoesNotEndTheAttempt() {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
    String jobId =
        awaitIteration(workload.createSpec().clearParameters().putParameters("rounds", "30"));

    cluster.listWorkers().getLast().losePower();
    setSlowdown(1);
    awaitEnd(jobId);

    assertThat(getRecord(jobId).getStagesList().getLast().getView().getAttemptCount()).isEqualTo(1);
  }
}
