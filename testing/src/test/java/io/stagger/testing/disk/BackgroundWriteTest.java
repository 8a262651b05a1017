package io.stagger.testing.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.BlockRef;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are virtual time. Node 0 sends, and node 4 is the spare candidate. */
class BackgroundWriteTest {
  private static final int SPARE = 4;
  private static final int LENGTH = 5 << 20;

  private final StorageCluster cluster = new StorageCluster(1, "abcde");

  @Test
  void writesPauseWhileTheirSenderComputes() {
    List<CompletableFuture<BlockRef>> writes = startPausedWrites(0);

    cluster.getNode(0).isComputing = false;

    assertDurableWithin(Duration.ofMillis(400), writes);
    assertThat(cluster.getNode(SPARE).taskCount).isZero();
  }

  @Test
  void writesPauseWhileTheirReceiversCompute() {
    List<CompletableFuture<BlockRef>> writes = startPausedWrites(1, 2, 3);

    cluster.getNode(2).isComputing = false;

    assertHoldersWithin(Duration.ofMillis(200), writes.get(1), 0, 2);
  }

  @Test
  void longRoundsForceMostWritesAndTheDeadlineForcesTheRest() {
    IntStream.rangeClosed(0, SPARE).forEach(node -> cluster.getNode(node).isComputing = true);
    List<CompletableFuture<BlockRef>> writes = startScatteredWrites(12);

    cluster.simulator.runFor(Duration.ofMillis(500));
    assertThat(countReplicas()).isZero();
    cluster.simulator.runFor(Duration.ofMillis(1500));
    assertThat(countReplicas()).isBetween(8, 11);

    assertDurableWithin(Duration.ofSeconds(1), writes);
  }

  @Test
  void workerWithALargeBacklogReceivesNoBlock() {
    cluster.network.setDelay(Duration.ofMillis(50), Duration.ofMillis(51));
    startScatteredWrites(12);
    cluster.simulator.runFor(Duration.ofMillis(50));

    assertHoldersWithin(
        Duration.ofSeconds(2), cluster.startBackgroundWrite(LENGTH, 1, 0, SPARE), 1, SPARE);
  }

  @Test
  void pauseOutlastsTheIdleTimeoutOfTheReceiver() {
    cluster.getNode(2).taskDuration = Duration.ofHours(1);
    List<CompletableFuture<BlockRef>> stalledWrites =
        IntStream.range(0, 6).mapToObj(_ -> cluster.startBackgroundWrite(1000, 1, 2)).toList();
    cluster.simulator.runFor(Duration.ofMillis(100));
    CompletableFuture<BlockRef> write = cluster.startBackgroundWrite(LENGTH, 0, 1);

    cluster.simulator.runFor(Duration.ofSeconds(50));

    assertThat(write).isNotDone();
    assertHoldersWithin(Duration.ofSeconds(15), write, 0, 1);
    assertThat(stalledWrites).anyMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void receiverThatFallsSilentWhileBusyIsReplaced() {
    cluster.getNode(1).isComputing = true;
    List<CompletableFuture<BlockRef>> writes = startScatteredWrites(6);
    cluster.simulator.runFor(Duration.ofMillis(100));

    cluster.getNode(1).process.pause();

    assertHoldersWithin(Duration.ofSeconds(3), writes.getFirst(), 0, SPARE);
  }

  @Test
  void stalledDisksAreHedgedAndBlockNoOtherWrite() {
    IntStream.range(1, SPARE)
        .forEach(node -> cluster.getNode(node).taskDuration = Duration.ofHours(1));

    startScatteredWrites(6)
        .forEach(write -> assertHoldersWithin(Duration.ofSeconds(3), write, 0, SPARE));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1})
  void blocksArriveIntactThroughPausesAndLostMessages(double lossProbability) {
    cluster.network.setLossProbability(lossProbability);
    cluster.network.setDelay(Duration.ofMillis(5), Duration.ofMillis(50));
    RandomGenerator random = cluster.simulator.createRandom();
    List<CompletableFuture<BlockRef>> writes = startScatteredWrites(6);

    for (int step = 0; step < 100; step++) {
      cluster.getNode(random.nextInt(SPARE + 1)).isComputing = random.nextBoolean();
      cluster.simulator.runFor(Duration.ofMillis(30));
    }

    for (CompletableFuture<BlockRef> write : writes) {
      int holder = cluster.awaitHolders(write).getLast();
      assertThat(cluster.verifyRead(write.join().getId(), holder)).isTrue();
    }
  }

  private List<CompletableFuture<BlockRef>> startPausedWrites(int... computingNodes) {
    cluster.network.setDelay(Duration.ofMillis(10), Duration.ofMillis(11));
    IntStream.of(computingNodes).forEach(node -> cluster.getNode(node).isComputing = true);
    List<CompletableFuture<BlockRef>> writes = startScatteredWrites(6);
    cluster.simulator.runFor(Duration.ofMillis(300));
    assertThat(countReplicas()).isZero();
    return writes;
  }

  private int countReplicas() {
    return IntStream.rangeClosed(1, SPARE)
        .map(node -> cluster.getNode(node).store.listBlocks().size())
        .sum();
  }

  private void assertDurableWithin(Duration timeout, List<CompletableFuture<BlockRef>> writes) {
    cluster.simulator.runUntil(() -> writes.stream().allMatch(CompletableFuture::isDone), timeout);
    assertThat(writes).allSatisfy(write -> assertThat(cluster.awaitHolders(write)).hasSize(2));
  }

  private List<CompletableFuture<BlockRef>> startScatteredWrites(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> cluster.startBackgroundWrite(LENGTH, 0, 1 + index % 3, SPARE))
        .toList();
  }

  private void assertHoldersWithin(
      Duration timeout, CompletableFuture<BlockRef> write, Integer... expectedHolders) {
    cluster.simulator.runUntil(write::isDone, timeout);
    assertThat(cluster.awaitHolders(write)).containsExactly(expectedHolders);
  }
}
