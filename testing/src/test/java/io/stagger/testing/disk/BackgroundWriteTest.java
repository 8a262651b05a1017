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
  void writeWaitsWithoutAHedgeUntilItsReceiverIsIdle() {
    CompletableFuture<BlockRef> write = startPausedWrite();

    cluster.getNode(1).isComputing = false;

    assertHoldersWithin(Duration.ofMillis(500), write, 0, 1);
    assertThat(cluster.getNode(SPARE).taskCount).isZero();
  }

  @Test
  void busyWorkersDeferAWriteForABoundedTime() {
    cluster.getNode(0).isComputing = true;

    assertHoldersWithin(Duration.ofSeconds(16), startPausedWrite(), 0, 1);
  }

  @Test
  void senderForWhichTheReceiversWaitSendsWhileItComputes() {
    cluster.getNode(0).isComputing = true;
    CompletableFuture<BlockRef> write = startPausedWrite();

    cluster.getNode(1).isComputing = false;

    assertHoldersWithin(Duration.ofSeconds(1), write, 0, 1);
  }

  @Test
  void receiverThatFallsSilentWhileBusyIsReplaced() {
    CompletableFuture<BlockRef> write = startPausedWrite();

    cluster.getNode(1).process.pause();

    assertHoldersWithin(Duration.ofSeconds(3), write, 0, SPARE);
  }

  @Test
  void stalledDisksAreHedgedAndBlockNoOtherWrite() {
    IntStream.range(1, SPARE)
        .forEach(node -> cluster.getNode(node).taskDuration = Duration.ofHours(1));

    startScatteredWrites()
        .forEach(write -> assertHoldersWithin(Duration.ofSeconds(3), write, 0, SPARE));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1})
  void blocksArriveIntactThroughPausesAndLostMessages(double lossProbability) {
    cluster.network.setLossProbability(lossProbability);
    cluster.network.setDelay(Duration.ofMillis(5), Duration.ofMillis(50));
    RandomGenerator random = cluster.simulator.createRandom();
    List<CompletableFuture<BlockRef>> writes = startScatteredWrites();

    for (int step = 0; step < 100; step++) {
      cluster.getNode(random.nextInt(SPARE + 1)).isComputing = random.nextBoolean();
      cluster.simulator.runFor(Duration.ofMillis(30));
    }

    for (CompletableFuture<BlockRef> write : writes) {
      int holder = cluster.awaitHolders(write).getLast();
      assertThat(cluster.verifyRead(write.join().getId(), holder)).isTrue();
    }
  }

  private CompletableFuture<BlockRef> startPausedWrite() {
    cluster.network.setDelay(Duration.ofMillis(20), Duration.ofMillis(21));
    cluster.getNode(1).isComputing = true;
    CompletableFuture<BlockRef> write = cluster.startBackgroundWrite(LENGTH, 0, 1, SPARE);
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(write).isNotDone();
    return write;
  }

  private List<CompletableFuture<BlockRef>> startScatteredWrites() {
    return IntStream.range(0, 6)
        .mapToObj(index -> cluster.startBackgroundWrite(LENGTH, 0, 1 + index % 3, SPARE))
        .toList();
  }

  private void assertHoldersWithin(
      Duration timeout, CompletableFuture<BlockRef> write, Integer... expectedHolders) {
    cluster.simulator.runUntil(write::isDone, timeout);
    assertThat(cluster.awaitHolders(write)).containsExactly(expectedHolders);
  }
}
