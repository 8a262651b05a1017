package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.JobSpec;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SubmissionScenarioTest extends ShortageScenario {
  @Test
  @ExpectedToFail(
      value = "a graph job is accepted before its parameters are checked",
      withExceptions = AssertionError.class)
  void aGraphJobWithAnInvalidParameterIsNotAccepted() {
    startCluster(2, LARGE_MEMORY_BYTES);

    String jobId = submitJob(workload.createSpec().putParameters("damping", "85"));

    assertThat(awaitEnd(jobId).getAccepted()).isFalse();
  }

  @Test
  void aFullQueueRefusesJobsButNoListing() {
    startCluster(2, LARGE_MEMORY_BYTES);
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(1_000_000));
    for (int index = 0; index < 1_000; index++) {
      submitJob(workload.createSpec());
    }

    assertThat(sendSubmission(workload.createSpec())).isCompletedExceptionally();
    assertThat(sendSubmission(workload.createSpec().clearAlgorithm().setListingOnly(true)))
        .isCompleted();
  }

  private CompletableFuture<?> sendSubmission(JobSpec.Builder spec) {
    var reply = cluster.findLeader().getService().submitJob(spec.setIdempotencyKey("last").build());
    simulator.runFor(Duration.ofSeconds(1));
    return reply;
  }
}
