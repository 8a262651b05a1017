package io.stagger.worker.dataset;

import static io.stagger.worker.dataset.GraphBlock.INT32;
import static io.stagger.worker.dataset.GraphBlock.INT64;

import io.stagger.api.StaggerException;
import java.lang.foreign.MemorySegment;

/** The header of graph block 2, which determines the position of every section. */
record BlockHeader(
    boolean weighted,
    long firstVertex,
    int vertexCount,
    int nearEdgeCount,
    int farEdgeCount,
    int farRowCount,
    int targetByteCount,
    int idByteCount) {
  static final int FORMAT_VERSION = 2;

  /** The greatest vertex or edge count of a unit: the greatest length of an array. */
  static final int MAX_COUNT = Integer.MAX_VALUE - 8;

  private static final int HEADER_BYTES = 40;

  /** The sections in the order of the block. */
  enum Section {
    NEAR_OFFSETS,
    NEAR_SOURCES,
    FAR_SOURCES,
    WEIGHTS,
    OUT_DEGREES,
    FAR_TARGETS,
    IDS
  }

  /** Returns the version that starts {@code content}, which is 1 or 2. */
  static int readVersion(String formatName, MemorySegment content) {
    checkRange(formatName + "'s byte count", content.byteSize(), Integer.BYTES, Long.MAX_VALUE);
    int version = content.get(INT32, 0);
    if (version < 1 || version > FORMAT_VERSION) {
      throw StaggerException.invalidInput(
          "%s has format version %d, but this release reads versions 1 to %d"
              .formatted(formatName, version, FORMAT_VERSION));
    }
    return version;
  }

  /** Reads the header of a version 2 block, and checks that its sections fill the block. */
  static BlockHeader readHeader(MemorySegment block) {
    checkRange("graph block's byte count", block.byteSize(), HEADER_BYTES, Long.MAX_VALUE);
    checkRange("graph block's weight flag", block.get(INT32, 4), 0, 1);
    BlockHeader header =
        new BlockHeader(
            block.get(INT32, 4) == 1,
            block.get(INT64, 8),
            readCount(block, 16, "vertex count", MAX_COUNT),
            readCount(block, 20, "near edge count", MAX_COUNT),
            readCount(block, 24, "far edge count", MAX_COUNT - block.get(INT32, 20)),
            readCount(block, 28, "far row count", block.get(INT32, 24)),
            readCount(block, 32, "target byte count", MAX_COUNT),
            readCount(block, 36, "id byte count", MAX_COUNT));
    checkEqual("graph block's byte count", block.byteSize(), header.computeBlockBytes());
    return header;
  }

  private static int readCount(MemorySegment block, int offset, String fieldName, int maximum) {
    int count = block.get(INT32, offset);
    checkRange("graph block's " + fieldName, count, 0, maximum);
    return count;
  }

  void writeHeader(MemorySegment block) {
    block.set(INT32, 0, FORMAT_VERSION);
    block.set(INT32, 4, weighted ? 1 : 0);
    block.set(INT64, 8, firstVertex);
    block.set(INT32, 16, vertexCount);
    block.set(INT32, 20, nearEdgeCount);
    block.set(INT32, 24, farEdgeCount);
    block.set(INT32, 28, farRowCount);
    block.set(INT32, 32, targetByteCount);
    block.set(INT32, 36, idByteCount);
  }

  int getEdgeCount() {
    return nearEdgeCount + farEdgeCount;
  }

  long computeBlockBytes() {
    return computeOffset(Section.IDS) + idByteCount;
  }

  MemorySegment sliceSection(MemorySegment block, Section section) {
    return block.asSlice(computeOffset(section), computeByteCount(section));
  }

  private long computeOffset(Section section) {
    long offset = HEADER_BYTES;
    for (Section earlier : Section.values()) {
      if (earlier.compareTo(section) < 0) {
        offset += Math.ceilDiv(computeByteCount(earlier), Long.BYTES) * Long.BYTES;
      }
    }
    return offset;
  }

  private long computeByteCount(Section section) {
    return switch (section) {
      case NEAR_OFFSETS -> Integer.BYTES * (vertexCount + 1L);
      case NEAR_SOURCES -> Short.BYTES * (nearEdgeCount + 4L);
      case FAR_SOURCES -> Integer.BYTES * (long) farEdgeCount;
      case WEIGHTS -> weighted ? Double.BYTES * (long) getEdgeCount() : 0;
      case OUT_DEGREES -> Integer.BYTES * (long) vertexCount;
      case FAR_TARGETS -> targetByteCount;
      case IDS -> idByteCount;
    };
  }

  static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s is %d, expected %d to %d".formatted(name, value, minimum, maximum));
    }
  }

  static void checkEqual(String name, long value, long expected) {
    if (value != expected) {
      throw new IllegalArgumentException("%s is %d, expected %d".formatted(name, value, expected));
    }
  }
}
