package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.graphimport.rows.RowChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What one lane contributes to one partition.
 *
 * @param vertices the global index of each of {@code ids}
 * @param edges edges between global indexes
 */
record PartitionFragment(int partition, int[] vertices, VertexIds ids, List<RowChunk> edges) {
  /** {@code itemCount} is the number of vertices plus the number of edges. */
  record Header(int partition, long itemCount) {}

  Header getHeader() {
    long itemCount = vertices.length;
    for (RowChunk chunk : edges) {
      itemCount += chunk.targets().length;
    }
    return new Header(partition, itemCount);
  }

  ByteBuffer encode() {
    long expectedBytes = 64 + 12L * vertices.length;
    for (RowChunk chunk : edges) {
      expectedBytes += 3L * (chunk.sources().length + chunk.targets().length);
    }
    ColumnWriter writer = new ColumnWriter(expectedBytes);
    writer.writeInt(partition).writeLong(getHeader().itemCount());
    writer.writeInts(vertices).writeIds(ids).writeInt(edges.size());
    for (RowChunk chunk : edges) {
      writer.writeInts(chunk.sources()).writeInts(chunk.runEnds());
      writer.writeInts(chunk.targets()).writeDoubles(chunk.values());
    }
    return writer.toBuffer();
  }

  static Header decodeHeader(ByteBuffer content) {
    return readHeader(new ColumnReader(content));
  }

  private static Header readHeader(ColumnReader reader) {
    return new Header(reader.readInt(), reader.readLong());
  }

  static PartitionFragment decode(ByteBuffer content) {
    ColumnReader reader = new ColumnReader(content);
    PartitionFragment fragment =
        new PartitionFragment(
            readHeader(reader).partition(), reader.readInts(), reader.readIds(), new ArrayList<>());
    for (int chunkCount = reader.readInt(); chunkCount > 0; chunkCount--) {
      fragment.edges.add(
          new RowChunk(
              reader.readInts(), reader.readInts(), reader.readInts(), reader.readDoubles()));
    }
    return fragment;
  }
}
