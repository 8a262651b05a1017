package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SingleDomainScenarioTest extends CoordinatorScenario {
  /** A repeated command needs this listing to recognize its complete job. */
  @Test
  @ExpectedToFail("listings and lookups are jobs, which need two failure domains")
  void aListingCompletesWhileOneFailureDomainIsUp() {
    startCluster(2, 2, 1L << 32);
    cluster.listWorkers().getLast().losePower();
    simulator.runFor(Duration.ofSeconds(11));

    String listingId = submitJob(workload.createSpec().clearAlgorithm().setListingOnly(true));

    assertThat(awaitEnd(listingId).getSummary().getMetricsMap()).containsKey("inputDigest");
  }
}
