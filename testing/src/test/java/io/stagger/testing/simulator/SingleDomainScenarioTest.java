package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.output.OutputLookup;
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

  @Test
  @ExpectedToFail("a lookup returns centroids as blocks, which need two failure domains")
  void aLookupOfCentroidsCompletesWhileOneFailureDomainIsUp(@TempDir Path output)
      throws IOException {
    Files.writeString(output.resolve("_GENERATION"), "5\n");
    Files.writeString(output.resolve("job.json"), "{}");
    Files.write(output.resolve("centroids.npy"), new byte[5]);
    stopSecondDomain();
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .setLocation(output.toString())
            .putAllOptions(new OutputLookup(List.of(output.toString()), true).toOptions());

    JobView lookup = awaitEnd(submitJob(JobSpec.newBuilder().setListingOnly(true).setInput(input)));

    assertThat(lookup.getSummary().getSchemasMap()).containsEntry(OutputLookup.GENERATION, "5");
  }

  private void stopSecondDomain() {
    cluster.listWorkers().getLast().losePower();
    simulator.runFor(Duration.ofSeconds(11));
  }
}
