package io.stagger.api.graph;

import java.lang.foreign.MemorySegment;

/** Converts graph partitions and their joined vertex values to and from blocks. */
public final class GraphBlockCodec {
  private static final int FORMAT_VERSION = 1;

  private GraphBlockCodec() {}

  public static MemorySegment encodePartition(GraphPartition partition) {
    long expectedBytes = 2L * partition.getEdgeCount() + 6L * partition.rowOffsets().length;
    double[] weights = partition.weights();
    ColumnWriter writer =
        new ColumnWriter(expectedBytes)
            .writeInt(FORMAT_VERSION)
            .writeInt(partition.index())
            .writeInt(partition.firstVertex())
            .writeIds(partition.ids())
            .writeInts(partition.outDegrees())
            .writeInts(partition.remoteTargets())
            .writeInts(partition.rowOffsets())
            .writeInts(partition.sources())
            .writeBoolean(weights != null);
    if (weights != null) {
      writer.writeDoubles(weights);
    }
    return MemorySegment.ofBuffer(writer.toBuffer());
  }

  public static GraphPartition decodePartition(MemorySegment block) {
    ColumnReader reader = new ColumnReader(block.asByteBuffer());
    reader.checkVersion("graph partition", FORMAT_VERSION);
    return new GraphPartition(
        reader.readInt(),
        reader.readInt(),
        reader.readIds(),
        reader.readInts(),
        reader.readInts(),
        reader.readInts(),
        reader.readInts(),
        reader.readBoolean() ? reader.readDoubles() : null);
  }

  /** Encodes one value for each local vertex of a partition. NaN marks a vertex with no value. */
  public static MemorySegment encodeVertexValues(double[] values) {
    return MemorySegment.ofBuffer(
        new ColumnWriter().writeInt(FORMAT_VERSION).writeDoubles(values).toBuffer());
  }

  public static double[] decodeVertexValues(MemorySegment block) {
    ColumnReader reader = new ColumnReader(block.asByteBuffer());
    reader.checkVersion("vertex values", FORMAT_VERSION);
    return reader.readDoubles();
  }
}
