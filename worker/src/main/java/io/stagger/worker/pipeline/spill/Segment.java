package io.stagger.worker.pipeline.spill;

import java.io.IOException;
import java.util.zip.CRC32C;

/**
 * Consecutive pieces of one task and output, sorted by partition.
 *
 * @param partitions the partition of each piece
 * @param offsets the offset of each piece, followed by the byte count
 */
record Segment(int[] partitions, int[] offsets, Content content) {
  sealed interface Content {}

  record InMemory(byte[] bytes) implements Content {}

  /** {@code checksums} has the CRC32C of each piece. */
  record Spilled(SpillFile file, long position, int[] checksums) implements Content {}

  static Segment spill(int[] partitions, int[] offsets, byte[] bytes, SpillFile file)
      throws IOException {
    int[] checksums = new int[partitions.length];
    CRC32C checksum = new CRC32C();
    for (int piece = 0; piece < checksums.length; piece++) {
      checksums[piece] =
          computeChecksum(checksum, bytes, offsets[piece], offsets[piece + 1] - offsets[piece]);
    }
    long position = file.appendBytes(bytes, offsets[partitions.length]);
    return new Segment(partitions, offsets, new Spilled(file, position, checksums));
  }

  long getMemoryBytes() {
    return content instanceof InMemory memory ? memory.bytes.length : 0;
  }

  /** Returns the index of the first piece whose partition is at least {@code partition}. */
  int findPiece(int partition) {
    int low = 0;
    for (int high = partitions.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (partitions[middle] < partition) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Copies the pieces from index {@code from} to {@code to}, exclusive, and verifies them. */
  void copyPieces(int from, int to, byte[] target, int offset) throws IOException {
    int length = offsets[to] - offsets[from];
    switch (content) {
      case InMemory memory -> System.arraycopy(memory.bytes, offsets[from], target, offset, length);
      case Spilled spilled -> {
        spilled.file.readBytes(spilled.position + offsets[from], target, offset, length);
        CRC32C checksum = new CRC32C();
        for (int piece = from; piece < to; piece++) {
          int start = offset + offsets[piece] - offsets[from];
          if (computeChecksum(checksum, target, start, offsets[piece + 1] - offsets[piece])
              != spilled.checksums[piece]) {
            throw new IOException(
                "the spilled piece at byte %d has a wrong checksum"
                    .formatted(spilled.position + offsets[piece]));
          }
        }
      }
    }
  }

  private static int computeChecksum(CRC32C checksum, byte[] bytes, int offset, int length) {
    checksum.reset();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
