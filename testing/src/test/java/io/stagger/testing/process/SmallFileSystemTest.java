package io.stagger.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stagger.coordinator.raft.RaftSettings;
import io.stagger.coordinator.raft.RatisLog;
import io.stagger.storage.disk.DiskProbe;
import io.stagger.storage.disk.FileDisk;
import io.stagger.storage.local.BlockFile;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class SmallFileSystemTest {
  private static final int CAPACITY_BYTES = 20 << 20;
  private static final int CHUNK_BYTES = 256 << 10;

  @TempDir Path directory;

  @BeforeEach
  void mountFileSystem() throws IOException {
    assumeTrue(VirtualNetwork.isIsolated());
    Shell.runScript("mount -t tmpfs -o size=$1 stagger \"$2\"", CAPACITY_BYTES, directory);
  }

  @AfterEach
  void unmountFileSystem() throws IOException {
    if (VirtualNetwork.isIsolated()) {
      Shell.runScript("umount --lazy \"$1\"", directory);
    }
  }

  @Test
  void interleavedBlockWritesLeaveTheReserve() throws IOException {
    BlockRef block = BlockRef.newBuilder().setLength(CAPACITY_BYTES * 3L / 4).build();
    List<MemorySegment> chunk = List.of(MemorySegment.ofArray(new byte[CHUNK_BYTES]));
    try (FileDisk disk = FileDisk.open(directory)) {
      assertThatThrownBy(
              () -> {
                for (long offset = 0; offset < block.getLength(); offset += CHUNK_BYTES) {
                  new BlockFile(disk, "first", block).writeContent(offset, chunk);
                  new BlockFile(disk, "second", block).writeContent(offset, chunk);
                }
              })
          .hasMessageContaining("The disk is full");
    }

    assertThat(Files.getFileStore(directory).getUsableSpace())
        .isGreaterThanOrEqualTo(CAPACITY_BYTES / 20);
  }

  @Test
  void fullDiskIsNotReportedAsADamagedLog(@TempDir Path credentialsDirectory) throws IOException {
    var credentials = ClusterCredentials.generate(credentialsDirectory, List.of());
    var settings =
        new RaftSettings(
            "node-0",
            Map.of("node-0", "127.0.0.1:1"),
            "127.0.0.1",
            directory,
            credentials.createKeyManager(),
            credentials.createTrustManager(),
            /* forceVote= */ false,
            RaftSettings.DEFAULT_ELECTION_TIMEOUT,
            RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
    RatisLog.format(directory, "node-0");
    Files.write(
        directory.resolve("filler"),
        new byte[Math.toIntExact(Files.getFileStore(directory).getUsableSpace())]);

    try (var loop = new NettyEventLoop("test-loop");
        var log = new RatisLog(settings, loop)) {
      // A subclass would make a member with peers rejoin as a replacement.
      assertThatThrownBy(log::start)
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("whose disk is full");
    }
  }

  /** Admission adds the space of surplus copies, whose deletion must first restore the reserve. */
  @Test
  void freeSpaceIsNegativeInsideTheReserve() throws IOException {
    try (FileDisk disk = FileDisk.open(directory)) {
      Files.write(
          directory.resolve("filler"),
          new byte[Math.toIntExact(disk.getFreeBytes() + CHUNK_BYTES)]);

      assertThat(disk.getFreeBytes()).isEqualTo(-CHUNK_BYTES);
    }
  }

  @Test
  void fullDiskPassesTheProbe() throws IOException {
    Files.write(directory.resolve("filler"), new byte[CAPACITY_BYTES]);

    assertThat(new DiskProbe(directory).startProbe()).succeedsWithin(Duration.ofSeconds(30));
  }
}
