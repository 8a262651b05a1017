package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.transport.proto.BlockRef;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every link has 20 Mbit/s. */
class SlowNetworkScenarioTest extends CoordinatorScenario {
  private static final long NANOS_PER_BYTE = 400;
  private static final int BLOCK_BYTES = 8 << 20;
  private static final int BLOCK_COUNT = 2;

  @Test
  void blocksTakeAtMostTwiceTheTimeOfTheirBytes() {
    startCluster(2, 1L << 32);
    long leaseId = client.call(ClusterService::openUpload);
    cluster.getNetwork().setSendNanosPerByte(NANOS_PER_BYTE);
    byte[] content = new byte[BLOCK_BYTES];
    simulator.createRandom().nextBytes(content);

    ClusterService service = cluster.findLeader().getService();
    List<CompletableFuture<BlockRef>> writes =
        Stream.generate(() -> service.uploadBlock(leaseId, MemorySegment.ofArray(content)))
            .limit(BLOCK_COUNT)
            .toList();
    long copyCount = 2 * BLOCK_COUNT;
    simulator.runFor(Duration.ofNanos(2 * copyCount * BLOCK_BYTES * NANOS_PER_BYTE));

    assertThat(writes).allMatch(write -> write.state() == CompletableFuture.State.SUCCESS);
  }
}
