package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.graphimport.rows.RowChunk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * What one lane contributes to one partition.
 *
 * @param vertices the local index of each of {@code ids}
 * @param edges edges from local indexes to global indexes
 */
record PartitionFragment(int partition, int[] vertices, VertexIds ids, RowChunk edges) {
  ByteBuffer encode() {
    return new ColumnWriter(6L * edges.sources().length + 64)
        .writeInt(partition)
        .writeInts(vertices)
        .writeIds(ids)
        .writeInts(edges.sources())
        .writeInts(edges.targets())
        .writeDoubles(edges.values())
        .toBuffer();
  }

  static int decodePartitionIndex(ByteBuffer content) {
    return content.slice().order(ByteOrder.LITTLE_ENDIAN).getInt();
  }

  static PartitionFragment decode(ByteBuffer content) {
    ColumnReader reader = new ColumnReader(content);
    return new PartitionFragment(
        reader.readInt(),
        reader.readInts(),
        reader.readIds(),
        new RowChunk(reader.readInts(), reader.readInts(), reader.readDoubles()));
  }
}
