package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.graphimport.rows.RowChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What one thread contributes to one partition.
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

  ByteBuffer encode(ColumnWriter writer) {
    writer.writeInt(partition).writeLong(getHeader().itemCount());
    writer.writeInts(vertices).writeIds(ids).writeInt(edges.size());
    for (RowChunk chunk : edges) {
      writer.writePackedInts(chunk.sources(), 0, chunk.sources().length).writeInts(chunk.runEnds());
      if (chunk.runEnds().length == 0) {
        writer.writePackedInts(chunk.targets(), 0, chunk.targets().length);
      } else {
        // The targets of a run are mostly near each other, with outliers that would widen a frame.
        writer.writeInts(chunk.targets());
      }
      writer.writeDoubles(chunk.values());
    }
    return writer.drainBuffer();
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
      int[] sources = reader.readPackedInts();
      int[] runEnds = reader.readInts();
      int[] targets = runEnds.length == 0 ? reader.readPackedInts() : reader.readInts();
      fragment.edges.add(new RowChunk(sources, runEnds, targets, reader.readDoubles()));
    }
    return fragment;
  }
}
