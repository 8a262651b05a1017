package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.JobSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repeated submissions after a change of the job that their key names or exports. */
class RepeatedKeyScenarioTest extends CoordinatorScenario {
  @Test
  void anExportIsRepeatedWithAnotherStatusOfItsJob(@TempDir Path directory) {
    startCluster(2, 1L << 32);
    JobSpec.Builder export = JobSpec.newBuilder().setIdempotencyKey("export");
    export
        .getExportBuilder()
        .setSourceJobId(awaitEnd(submitJob(workload.createSpec())).getId())
        .setLocation(directory.resolve("output").toString())
        .putOptions(ExportOptions.PUBLISH_SHARED, "true")
        .putOptions(ExportOptions.JOB_JSON, "{\"globalRounds\": 1, \"committedRounds\": 1}");
    String exportId = awaitEnd(submitJob(export)).getId();

    export.getExportBuilder().putOptions(ExportOptions.JOB_JSON, "{\"globalRounds\": 1}");
    assertThat(submitJob(export)).isEqualTo(exportId);

    export.getExportBuilder().putOptions(ExportOptions.FORMAT, "parquet");
    assertThatThrownBy(() -> submitJob(export)).hasMessageContaining("other inputs or parameters");
  }

  @Test
  void aRepeatThatRacesWithTheDeletionOfItsJobIsNotAcceptedOnOneDomain() {
    startCluster(2, 1L << 32);
    importDataset(workload.createSpec());
    JobSpec.Builder spec = workload.createSpec().clearInput().setDatasetName("stored");
    List<JobView> jobs =
        IntStream.range(0, 10)
            .mapToObj(index -> awaitEnd(submitJob(spec.setIdempotencyKey("key-" + index))))
            .toList();
    cluster.listWorkers().getFirst().losePower();

    // The simulator's seed determines the interleaving of each pair.
    ClusterService service = cluster.findLeader().getService();
    for (JobView job : jobs) {
      var replies =
          CompletableFuture.allOf(service.deleteJob(job.getId()), service.submitJob(job.getSpec()));
      simulator.runUntil(replies::isDone, Duration.ofSeconds(10));
    }

    assertThat(client.call(ClusterService::listJobs))
        .extracting(job -> job.getSpec().getAlgorithm())
        .doesNotContain("pagerank");
  }
}
