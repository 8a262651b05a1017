package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class SingleDomainScenarioTest extends CoordinatorScenario {
  @BeforeEach
  void startTwoDomains() {
    startCluster(2, 2, 1L << 32);
  }

  /** A repeated command needs this listing to recognize its complete job. */
  @Test
  void aListingCompletesWhileOneFailureDomainIsUp() {
    stopSecondDomain();

    String listingId = submitJob(workload.createSpec().clearAlgorithm().setListingOnly(true));

    assertThat(awaitEnd(listingId).getSummary().getMetricsMap()).containsKey("inputDigest");
  }

  @Test
  void aListingOfLocalShardsIsRefusedWithinTenSeconds(@TempDir Path root) throws IOException {
    var disks = new MachineLocalDirectory(root, cluster);
    for (String host : List.of("host-0", "host-1")) {
      Files.writeString(disks.mountHost(host).resolve(host + ".tsv"), "1\t2\n");
    }
    cluster.listWorkers().getLast().losePower();
    InputSpec.Builder input = InputSpec.newBuilder().setLocation(disks.getPath().toString());

    JobView listing =
        awaitEnd(submitJob(JobSpec.newBuilder().setListingOnly(true).setInput(input)));

    assertThat(listing.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_REFUSED);
    assertThat(listing.getEndMillis() - listing.getSubmitMillis()).isLessThan(10_000);
  }

  /** A repeated {@code run} finds its complete job by the digest of this listing. */
  @Test
  @ExpectedToFail("only the absent host can tell whether its shard has changed")
  void theLocalShardsOfACompleteJobAreListedWhileOneFailureDomainIsUp(@TempDir Path root)
      throws IOException {
    var disks = new MachineLocalDirectory(root, cluster);
    for (String host : List.of("host-0", "host-1")) {
      Files.writeString(disks.mountHost(host).resolve(host + ".tsv"), "1\t2\n2\t1\n");
    }
    InputSpec.Builder input = InputSpec.newBuilder().setLocation(disks.getPath().toString());
    JobSpec.Builder listing = JobSpec.newBuilder().setListingOnly(true).setInput(input);
    double digest =
        awaitEnd(submitJob(listing.clone())).getSummary().getMetricsOrThrow("inputDigest");
    assertThat(awaitEnd(submitJob(workload.createSpec().setInput(input))).hasFailure()).isFalse();
    stopSecondDomain();

    JobView repeatedListing = awaitEnd(submitJob(listing.clone()));

    assertThat(repeatedListing.getFailure().getMessage()).isEmpty();
    assertThat(repeatedListing.getSummary().getMetricsMap()).containsEntry("inputDigest", digest);
  }

  /** A repeated command with {@code --output-on-workers} exports its complete job again. */
  @Test
  void anExportOnTheWorkersIsRepeatedWhileOneFailureDomainIsUp(@TempDir Path root)
      throws IOException {
    var disks = new MachineLocalDirectory(root, cluster);
    String jobId = awaitEnd(submitJob(workload.createSpec())).getId();
    ExportSpec export =
        ExportSpec.newBuilder()
            .setSourceJobId(jobId)
            .setLocation(disks.getPath() + "/out")
            .putOptions(ExportOptions.ON_WORKERS, "true")
            .putOptions(ExportOptions.OVERWRITE, "true")
            .putOptions(ExportOptions.JOB_JSON, "{\"globalRounds\": 1}")
            .build();
    assertThat(awaitEnd(submitJob(JobSpec.newBuilder().setExport(export))).hasFailure()).isFalse();
    stopSecondDomain();

    JobView repeatedExport = awaitEnd(submitJob(JobSpec.newBuilder().setExport(export)));

    assertThat(repeatedExport.getFailure().getMessage()).isEmpty();
  }

  private void stopSecondDomain() {
    cluster.listWorkers().getLast().losePower();
    simulator.runFor(Duration.ofSeconds(11));
  }
}
