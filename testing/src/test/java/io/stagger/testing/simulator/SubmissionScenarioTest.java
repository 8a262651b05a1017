package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.JobSpec;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SubmissionScenarioTest extends ShortageScenario {
  @Test
  void aGraphJobWithAnInvalidParameterIsNotAccepted() {
    startCluster(2, LARGE_MEMORY_BYTES);

    String jobId = submitJob(workload.createSpec().putParameters("damping", "85"));

    assertThat(awaitEnd(jobId).getAccepted()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"wcc, option undirected", "sssp, option weighted"})
  void aGraphJobWithoutItsImportOptionIsNotAccepted(String algorithm, String message) {
    startCluster(2, LARGE_MEMORY_BYTES);
    JobSpec.Builder spec = workload.createSpec().setAlgorithm(algorithm).clearParameters();
    spec.getInputBuilder().removeOptions("undirected").removeOptions("weighted");

    var job = awaitEnd(submitJob(spec));

    assertThat(job.getFailure().getMessage()).contains(message);
    assertThat(job.getAccepted()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "checkpoint-interval-millis",
        "flushes-per-step",
        "group-rounds",
        "hops-per-step",
        "reassignment"
      })
  void aGraphJobWithAnInvalidTuningValueIsNotAccepted(String switchName) {
    startCluster(2, LARGE_MEMORY_BYTES);

    var job = awaitEnd(submitJob(workload.createSpec().putTuning(switchName, "-1")));

    assertThat(job.getFailure().getMessage()).contains(switchName);
    assertThat(job.getAccepted()).isFalse();
  }

  @Test
  void aCorrectedGraphJobReusesTheKeyOfAnInvalidOne() {
    startCluster(2, LARGE_MEMORY_BYTES);
    JobSpec.Builder spec = workload.createSpec().setIdempotencyKey("night");

    assertThat(
            awaitEnd(submitJob(spec.clone().putParameters("dampin", "0.8")))
                .getFailure()
                .getMessage())
        .contains("parameter 'dampin' is not one of");

    assertCompletesCorrectly(submitJob(spec));
  }

  @Test
  @ExpectedToFail(
      value = "a graph job on a stored dataset is accepted before a worker sees it",
      withExceptions = AssertionError.class)
  void aGraphJobOnAStoredDatasetWithAnInvalidParameterIsNotAccepted() {
    startCluster(2, LARGE_MEMORY_BYTES);
    importDataset(workload.createSpec());

    String jobId = submitJob(createStoredSpec(workload).putParameters("damping", "85"));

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
