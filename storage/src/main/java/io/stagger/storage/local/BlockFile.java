package io.stagger.storage.local;

import io.stagger.storage.disk.Disk;
import io.stagger.transport.proto.BlockRef;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * One copy of a block on a disk. Each attempt to store a block has its own file name, so the late
 * deletion of an earlier copy can never remove an acknowledged one.
 */
public record BlockFile(Disk disk, String name, BlockRef block) {
  static final String SUFFIX = ".block";

  /** Reads and syncs the whole file. It blocks. */
  static BlockFile openVerified(Disk disk, String name) throws IOException {
    BlockRef block = BlockFormat.verifyFile(disk, name);
    // The previous process may have crashed between the last write and the sync.
    disk.syncFile(name);
    return new BlockFile(disk, name, block);
  }

  /**
   * Writes content from {@code offset}, in order. The last call adds the trailer and syncs the
   * file; the others write a multiple of {@link Disk#ALIGNMENT} bytes. It blocks.
   */
  public void writeContent(long offset, List<MemorySegment> parts) throws IOException {
    disk.writeFile(name, offset, prepareWrite(offset, parts));
    if (isLastWrite(offset, parts)) {
      disk.syncFile(name);
    }
  }

  /** Checks the free space before the first write, and appends the trailer to the last. */
  private List<MemorySegment> prepareWrite(long offset, List<MemorySegment> parts)
      throws IOException {
    if (offset == 0 && disk.getFreeBytes() < BlockFormat.getFileSize(block.getLength())) {
      throw new IOException(
          "The disk is full: the block has %d bytes and %d are free"
              .formatted(block.getLength(), Math.max(0, disk.getFreeBytes())));
    }
    var allParts = new ArrayList<>(parts);
    if (isLastWrite(offset, parts)) {
      allParts.add(BlockFormat.encodeSuffix(block));
    }
    return allParts;
  }

  private boolean isLastWrite(long offset, List<MemorySegment> parts) {
    return offset + parts.stream().mapToLong(MemorySegment::byteSize).sum() == block.getLength();
  }
}
