package io.stagger.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.client.model.ClusterStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DrainTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void anExpiredWorkerIsDrainedOnlyOnceAllBlocksAreReplicated(long underReplicatedCount) {
    var status =
        new ClusterStatus("coordinator-0", List.of(), 2, 2, 5, underReplicatedCount, 0, List.of());

    assertThat(ClusterCommands.Drain.areSafeToStop(status, List.of("worker-3")))
        .isEqualTo(underReplicatedCount == 0);
  }
}
