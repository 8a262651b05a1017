package io.stagger.testing.simulator;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A numbered sequence of shards lies on two of four hosts. */
class SpreadSequenceScenarioTest extends ShardScenario {
  private static final int HOST_COUNT = 4;

  @Override
  void startCluster(int hostCount, long memoryBytes) {
    super.startCluster(HOST_COUNT, memoryBytes);
  }

  @Test
  void aSequenceRunsWhileAHostIsDownAndAnotherLacksTheDirectory() throws IOException {
    writeShard(0, "in/part-0-of-2");
    writeShard(1, "in/part-1-of-2");
    stopHost(2);

    assertCompletes("/in");
  }
}
