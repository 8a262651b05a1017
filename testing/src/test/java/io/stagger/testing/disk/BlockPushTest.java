package io.stagger.testing.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.Cancellable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Node 0 pushes to node 1, and node 2 is the spare candidate. All durations are virtual time. */
class BlockPushTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final StorageCluster cluster = new StorageCluster(1, "abc");
  private final StorageNode target = cluster.getNode(1);

  @Test
  void pushedBlockIsReadableButNoCopyUntilItIsSynced() {
    BlockId id = startPush(cluster, 1 << 20);
    cluster.simulator.runUntil(() -> target.store.isReadable(id), TIMEOUT);
    assertThat(target.store.hasBlock(id)).isFalse();
    assertThat(target.store.listBlocks()).isEmpty();
    assertThat(cluster.verifyRead(id, 1)).isTrue();
    cluster.simulator.runUntil(() -> target.store.hasBlock(id), TIMEOUT);
    cluster.restartNode(1, target.disk.copy());
    assertThat(cluster.verifyRead(id, 1)).isTrue();
  }

  @Test
  void writeSharesTheTransferOfARunningPush() {
    BlockId first = startPush(cluster, 1 << 20);
    cluster.simulator.runUntil(() -> target.disk.listFiles().size() == 2, TIMEOUT);
    cluster.simulator.addInvariant(() -> assertThat(target.disk.listFiles()).hasSize(2));
    assertThat(cluster.awaitHolders(cluster.startWrite(first, 0, 1, 2))).containsExactly(0, 1);
  }

  @Test
  void writeContinuesAtOnceWhenItsSharedPushIsCancelled() {
    target.taskDuration = Duration.ofMillis(10);
    BlockId id = cluster.createBlockId(8 << 20);
    Cancellable push =
        cluster.getNode(0).store.pushBlock(id, StorageCluster.generateContent(id), target.info);
    cluster.simulator.runFor(Duration.ofMillis(10));
    CompletableFuture<BlockRef> write = cluster.startWrite(id, 0, 1, 2);
    cluster.simulator.runFor(Duration.ofMillis(10));
    push.cancel();
    cluster.simulator.runUntil(write::isDone, Duration.ofMillis(300));
    assertThat(cluster.awaitHolders(write)).containsExactly(0, 1);
  }

  @Test
  void writesThatSendNoContentDoNotMakeTheLocalDiskLookSlow() {
    cluster.getNode(0).taskDuration = Duration.ofMillis(250);
    for (int index = 0; index < 4; index++) {
      BlockId id = startPush(cluster, 1 << 20);
      cluster.simulator.runUntil(() -> target.store.hasBlock(id), TIMEOUT);
      assertThat(cluster.awaitHolders(cluster.startWrite(id, 0, 1, 2))).containsExactly(0, 1);
    }
  }

  @Test
  void failedSyncOfAReadableBlockStopsTheStore() {
    target.disk.setFileSyncFailing(true);
    startPush(cluster, 1000);
    assertThatThrownBy(() -> cluster.simulator.runFor(TIMEOUT))
        .hasStackTraceContaining("Cannot sync the block file");
  }

  @Test
  void writeThatOverlapsAPushSurvivesPowerLoss() {
    for (long seed = 0; seed < 100; seed++) {
      var lossy = new StorageCluster(seed, "ab");
      RandomGenerator random = lossy.simulator.createRandom();
      lossy.network.setLossProbability(0.1);
      lossy.network.setDuplicationProbability(0.1);
      lossy.getNode(1).taskDuration = Duration.ofMillis(5);
      BlockId id = startPush(lossy, random.nextInt(1 << random.nextInt(12, 21)));
      lossy.simulator.runFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(30)));
      lossy.awaitResult(lossy.startWrite(id, 0, 1));
      lossy.restartNode(1, lossy.getNode(1).disk.copy());
      assertThat(lossy.verifyRead(id, 1)).as("seed %d", seed).isTrue();
    }
  }

  private static BlockId startPush(StorageCluster cluster, int length) {
    BlockId id = cluster.createBlockId(length);
    cluster
        .getNode(0)
        .store
        .pushBlock(id, StorageCluster.generateContent(id), cluster.getNode(1).info);
    return id;
  }
}
