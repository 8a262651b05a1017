package io.stagger.testing.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BlockDurabilityTest {
  private final StorageCluster cluster = new StorageCluster(1, "abc");

  @Test
  void acknowledgedBlocksSurvivePowerLossOnAllNodes() {
    assertThat(LongStream.range(0, 60)).allMatch(seed -> countLostCopies(seed, false) == 0);
  }

  @Test
  void powerLossExposesAcknowledgementBeforeFsync() {
    assertThat(LongStream.range(0, 4)).anyMatch(seed -> countLostCopies(seed, true) > 0);
  }

  /** Cuts the power just after an acknowledgement, on a network that loses and repeats messages. */
  private static int countLostCopies(long seed, boolean syncIgnored) {
    var cluster = new StorageCluster(seed, "abc");
    RandomGenerator random = cluster.simulator.createRandom();
    cluster.network.setLossProbability(0.1);
    cluster.network.setDuplicationProbability(0.1);
    List<CompletableFuture<BlockRef>> writes = new ArrayList<>();
    for (int i = 0; i < 9; i++) {
      cluster.getNode(i % 3).disk.setSyncIgnored(syncIgnored);
      int length = random.nextInt(1 << random.nextInt(23));
      writes.add(cluster.startWrite(length, i % 3, (i + 1) % 3, (i + 2) % 3));
    }
    cluster.awaitResult(writes.get(random.nextInt(writes.size())));
    writes.removeIf(write -> !write.isDone());
    List<List<Integer>> holders = writes.stream().map(cluster::awaitHolders).toList();
    for (int index = 0; index < 3; index++) {
      cluster.getNode(index).process.kill();
    }
    for (int index = 0; index < 3; index++) {
      cluster.getNode(index).disk.losePower(random);
      cluster.restartNode(index, cluster.getNode(index).disk);
    }
    int lostCount = 0;
    for (int i = 0; i < writes.size(); i++) {
      BlockId id = writes.get(i).join().getId();
      assertThat(holders.get(i)).hasSize(2).doesNotHaveDuplicates();
      for (int holder : holders.get(i)) {
        boolean isIntact =
            cluster.getNode(holder).store.hasBlock(id)
                && cluster.verifyRead(id, (holder + 1) % 3, holder);
        lostCount += isIntact ? 0 : 1;
      }
    }
    return lostCount;
  }

  @Test
  void storesBlocksOfBoundaryLengths() {
    for (int length :
        new int[] {0, 1, 4048, 4049, 4096, 256 << 10, (256 << 10) + 1, 8 << 20, (8 << 20) + 1}) {
      BlockId id = cluster.awaitResult(cluster.startWrite(length, 0, 1)).getId();
      assertThat(cluster.verifyRead(id, 0)).isTrue();
      assertThat(cluster.verifyRead(id, 2, 1)).isTrue();
    }
  }

  @Test
  void copiesInOneFailureDomainCountOnce() {
    var shared = new StorageCluster(1, "aab");
    assertThat(shared.awaitHolders(shared.startWrite(10, 0, 1, 2))).containsExactly(0, 2);
    shared.getNode(2).process.kill();
    assertThatThrownBy(() -> shared.awaitResult(shared.startWrite(10, 0, 1, 2)))
        .hasMessageContaining("1 of 2 required failure domains");
  }

  @Test
  void blockFoundAfterProcessCrashIsSyncedBeforeItIsReported() {
    SimulatedDisk disk = cluster.getNode(1).disk;
    disk.setSyncIgnored(true);
    BlockId id = cluster.awaitResult(cluster.startWrite(10, 0, 1)).getId();
    disk.setSyncIgnored(false);
    cluster.restartNode(1, disk);
    cluster.restartNode(1, disk.copy());
    assertThat(cluster.getNode(1).store.listBlocks()).containsExactly(id);
  }

  @Test
  void corruptCopyIsBypassedReportedAndRepaired() {
    BlockId id = cluster.awaitResult(cluster.startWrite(3 << 20, 0, 1)).getId();
    StorageNode damaged = cluster.getNode(0);
    for (int reader : new int[] {0, 2}) {
      damaged.disk.corruptFile(damaged.disk.listFiles().getFirst(), 2 << 20);
      assertThat(cluster.verifyRead(id, reader, 0, 1)).isTrue();
      assertThat(damaged.store.hasBlock(id)).isFalse();

      var repair = new CompletableFuture<Boolean>();
      damaged.store.copyBlock(
          StorageCluster.describeBlock(id),
          cluster.listWorkers(1),
          () -> repair.complete(true),
          repair::completeExceptionally);
      cluster.awaitResult(repair);
      assertThat(cluster.verifyRead(id, 0)).isTrue();
    }
    assertThat(damaged.lostBlocks).containsExactly(id, id);
  }

  @Test
  void scrubbingFindsCorruptAndMissingFiles() {
    BlockId id = cluster.awaitResult(cluster.startWrite(10, 0, 1)).getId();
    cluster.getNode(0).disk.corruptFile(cluster.getNode(0).disk.listFiles().getFirst(), 3);
    cluster.getNode(1).disk.loseFile(cluster.getNode(1).disk.listFiles().getFirst());
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getNode(0).lostBlocks).containsExactly(id);
    assertThat(cluster.getNode(1).lostBlocks).containsExactly(id);
  }

  @Test
  void blockWrittenAgainDuringItsDeletionSurvives() {
    BlockId id = cluster.awaitResult(cluster.startWrite(10, 0, 1)).getId();
    StorageNode node = cluster.getNode(1);
    node.taskDuration = Duration.ofSeconds(1);
    node.store.deleteBlock(id);
    node.taskDuration = Duration.ofMillis(1);
    node.store.copyBlock(
        StorageCluster.describeBlock(id), cluster.listWorkers(0), () -> {}, _ -> {});
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(cluster.verifyRead(id, 1)).isTrue();
  }

  @Test
  void abandonedWritesLeaveNoFiles() {
    BlockId id = cluster.createBlockId(17 << 20);
    var result = new CompletableFuture<BlockRef>();
    var write =
        cluster
            .getNode(0)
            .store
            .write(
                id,
                StorageCluster.generateContent(id),
                cluster.listWorkers(0, 1),
                result::complete,
                result::completeExceptionally);
    CompletableFuture<BlockRef> orphan = cluster.startWrite(17 << 20, 2, 1);
    cluster.getNode(0).taskDuration = Duration.ofMillis(50);
    SimulatedDisk disk = cluster.getNode(1).disk;
    cluster.simulator.runUntil(() -> disk.listFiles().size() == 2, Duration.ofSeconds(1));
    cluster.getNode(2).process.kill();
    cluster.simulator.runUntil(() -> disk.listFiles().size() == 3, Duration.ofSeconds(1));
    write.cancel();
    cluster.simulator.runFor(Duration.ofMinutes(1));
    assertThat(List.of(result, orphan)).noneMatch(CompletableFuture::isDone);
    assertThat(cluster.getNode(0).disk.listFiles()).containsExactly("disk-id");
    assertThat(disk.listFiles()).containsExactly("disk-id");
  }
}
