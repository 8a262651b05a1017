package io.stagger.api.graph;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Describes a whole graph dataset. It is the metadata of the dataset's manifest.
 *
 * @param firstVertices the global index of each partition's first vertex, followed by the vertex
 *     count; strictly ascending, since no partition is empty
 * @param edgeCount the number of stored directed edges
 * @param undirected whether each input edge other than a self-loop is stored in both directions
 */
public record GraphMetadata(
    int[] firstVertices, long edgeCount, boolean textIds, boolean weighted, boolean undirected) {
  private static final int FORMAT_VERSION = 1;

  public int getPartitionCount() {
    return firstVertices.length - 1;
  }

  public int getVertexCount() {
    return firstVertices[getPartitionCount()];
  }

  /** Returns the partition of the vertex with the global index {@code vertex}. */
  public int findPartition(int vertex) {
    int index = Arrays.binarySearch(firstVertices, vertex);
    return index >= 0 ? index : -index - 2;
  }

  public ByteBuffer encode() {
    return new ColumnWriter()
        .writeInt(FORMAT_VERSION)
        .writeInts(firstVertices)
        .writeLong(edgeCount)
        .writeBoolean(textIds)
        .writeBoolean(weighted)
        .writeBoolean(undirected)
        .toBuffer();
  }

  public static GraphMetadata decode(ByteBuffer content) {
    ColumnReader reader = new ColumnReader(content);
    reader.checkVersion("graph metadata", FORMAT_VERSION);
    return new GraphMetadata(
        reader.readInts(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean());
  }
}
