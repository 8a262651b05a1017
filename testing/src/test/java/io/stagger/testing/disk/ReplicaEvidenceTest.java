package io.stagger.testing.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.storage.local.BlockFormat;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy counts only while it is readable and matches the manifest. */
class ReplicaEvidenceTest {
  private final StorageCluster cluster = new StorageCluster(1, "abcde");

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void readSkipsACopyWithTheSameIdAndOtherContent(int reader) {
    BlockId id = writeConflictingCopies();

    assertThat(cluster.verifyRead(id, reader, 0, 2)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void referenceOfALayoutHasOnlyAnId(int reader) {
    BlockId id = writeBlock();

    MemorySegment content =
        cluster.awaitResult(startRead(BlockRef.newBuilder().setId(id).build(), reader));

    assertThat(content.mismatch(StorageCluster.generateContent(id))).isEqualTo(-1);
  }

  @Test
  void readerWithAWrongChecksumLosesNoCopy() {
    BlockId id = writeBlock();
    BlockRef wrong = StorageCluster.describeBlock(id).toBuilder().setCrc32C(1).build();

    assertThatThrownBy(() -> cluster.awaitResult(startRead(wrong, 0)))
        .hasMessageContaining("length and checksum");

    assertThat(cluster.verifyRead(id, 0)).isTrue();
    assertThat(cluster.verifyRead(id, 1)).isTrue();
  }

  @Test
  void repairReplacesACopyWithOtherContent() {
    BlockId id = writeConflictingCopies();

    repairBlock(id, 0, 1, 2);

    assertThat(cluster.verifyRead(id, 0)).isTrue();
  }

  @Test
  void repairReplacesADamagedCopyThatNothingHasRead() {
    BlockId id = writeBlock();
    SimulatedDisk disk = cluster.getNode(0).disk;
    disk.corruptFile(disk.listFiles().getFirst(), 3);

    repairBlock(id, 0, 1);

    assertThat(cluster.verifyRead(id, 0)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriedReadsDoNotKeepADamagedMapping(boolean isFileDamaged) {
    // The scrubber spends the next minute on these blocks.
    Stream.generate(this::writeBlock).limit(30).forEach(_ -> {});
    cluster.simulator.runFor(Duration.ofSeconds(3));
    BlockId id = writeBlock();
    cluster.getNode(1).process.kill();
    SimulatedDisk disk = cluster.getNode(0).disk;
    List<MemorySegment> mappings = new ArrayList<>();
    disk.setMappingListener(mappings::add);
    assertThat(cluster.verifyRead(id, 4, 0)).isTrue();

    mappings.getFirst().fill((byte) 0);
    disk.listFiles().stream()
        .filter(name -> isFileDamaged && name.startsWith(BlockFormat.formatId(id)))
        .forEach(name -> disk.corruptFile(name, 3));
    for (int retry = 0; retry < 10; retry++) {
      cluster
          .getNode(4)
          .store
          .read(StorageCluster.describeBlock(id), cluster.listWorkers(0), _ -> {}, _ -> {});
      cluster.simulator.runFor(Duration.ofMillis(500));
    }

    if (isFileDamaged) {
      assertThat(cluster.getNode(0).lostBlocks).containsExactly(id);
    } else {
      assertThat(cluster.verifyRead(id, 4, 0)).isTrue();
    }
  }

  @Test
  void filesThatCannotBeOpenedAreAllReportedLostAndKept() {
    List<BlockId> ids = Stream.generate(this::writeBlock).limit(20).toList();
    cluster.getNode(0).disk.setUnopenableFiles(name -> name.endsWith(".block"));

    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNode(0).lostBlocks).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(cluster.getNode(0).disk.listFiles()).hasSize(21);
  }

  @Test
  void descriptorLimitLosesNoCopy() {
    BlockId id = writeBlock();
    cluster.getNode(0).disk.setUnopenableFiles(_ -> true);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    cluster.getNode(0).disk.setUnopenableFiles(_ -> false);

    assertThat(cluster.verifyRead(id, 0)).isTrue();
  }

  private CompletableFuture<MemorySegment> startRead(BlockRef block, int reader) {
    var read = new CompletableFuture<MemorySegment>();
    cluster
        .getNode(reader)
        .store
        .read(block, cluster.listWorkers(0, 1), read::complete, read::completeExceptionally);
    return read;
  }

  private BlockId writeBlock() {
    return cluster.awaitResult(cluster.startWrite(10, 0, 1)).getId();
  }

  /** Nodes 2 and 3 get the expected content, and nodes 0 and 1 get zeros of the same length. */
  private BlockId writeConflictingCopies() {
    BlockId id = cluster.awaitResult(cluster.startWrite(10, 2, 3)).getId();
    var write = new CompletableFuture<BlockRef>();
    cluster
        .getNode(0)
        .store
        .write(
            id,
            MemorySegment.ofArray(new byte[10]),
            cluster.listWorkers(0, 1),
            write::complete,
            write::completeExceptionally);
    cluster.awaitResult(write);
    return id;
  }

  private void repairBlock(BlockId id, int target, int... holders) {
    var repair = new CompletableFuture<Boolean>();
    cluster
        .getNode(target)
        .store
        .copyBlock(
            StorageCluster.describeBlock(id),
            cluster.listWorkers(holders),
            () -> repair.complete(true),
            repair::completeExceptionally);
    cluster.awaitResult(repair);
  }
}
