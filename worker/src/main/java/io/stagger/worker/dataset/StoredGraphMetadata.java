package io.stagger.worker.dataset;

import io.stagger.api.graph.GraphMetadata;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Describes a whole graph in its dataset's manifest, in about three bytes a unit. Callers must not
 * modify the array.
 *
 * @param firstVertices the global index of each unit's first vertex, followed by the vertex count
 * @param edgeCount the number of stored directed edges
 * @param undirected whether each input edge other than a self-loop is stored in both directions
 */
public record StoredGraphMetadata(
    long[] firstVertices, long edgeCount, boolean textIds, boolean weighted, boolean undirected) {
  private static final int TEXT_IDS_FLAG = 1;
  private static final int WEIGHTED_FLAG = 2;
  private static final int UNDIRECTED_FLAG = 4;

  public StoredGraphMetadata {
    if (firstVertices.length == 0 || firstVertices[0] != 0) {
      throw new IllegalArgumentException("firstVertices must start with 0");
    }
    for (int unit = 0; unit + 1 < firstVertices.length; unit++) {
      long vertexCount = firstVertices[unit + 1] - firstVertices[unit];
      if (vertexCount < 1 || vertexCount > BlockHeader.MAX_COUNT) {
        throw new IllegalArgumentException(
            "unit %d has %d vertices, expected 1 to %d"
                .formatted(unit, vertexCount, BlockHeader.MAX_COUNT));
      }
    }
  }

  public int getUnitCount() {
    return firstVertices.length - 1;
  }

  public long getVertexCount() {
    return firstVertices[getUnitCount()];
  }

  public int getUnitVertexCount(int unit) {
    return (int) (firstVertices[unit + 1] - firstVertices[unit]);
  }

  /** Returns the unit of the vertex with the global index {@code vertex}. */
  public int findUnit(long vertex) {
    int index = Arrays.binarySearch(firstVertices, vertex);
    return index >= 0 ? index : -index - 2;
  }

  public ByteBuffer encode() {
    Varints.Writer fields = new Varints.Writer();
    fields.writeVarint(
        (textIds ? TEXT_IDS_FLAG : 0)
            | (weighted ? WEIGHTED_FLAG : 0)
            | (undirected ? UNDIRECTED_FLAG : 0));
    fields.writeVarint(edgeCount);
    fields.writeVarint(getUnitCount());
    for (int unit = 0; unit < getUnitCount(); unit++) {
      fields.writeVarint(getUnitVertexCount(unit));
    }
    ByteBuffer body = fields.toSegment().asByteBuffer();
    return ByteBuffer.allocate(Integer.BYTES + body.remaining())
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(BlockHeader.FORMAT_VERSION)
        .put(body)
        .flip();
  }

  /** Reads version 1 or 2 from the remaining bytes of {@code content}. */
  public static StoredGraphMetadata decode(ByteBuffer content) {
    MemorySegment segment = MemorySegment.ofBuffer(content);
    if (BlockHeader.readVersion("graph metadata", segment) == 1) {
      return Version1Converter.convertMetadata(GraphMetadata.decode(content));
    }
    Varints.Reader reader = new Varints.Reader("graph metadata", segment.asSlice(Integer.BYTES));
    long flags =
        reader.readBounded("the flag byte", 0, TEXT_IDS_FLAG | WEIGHTED_FLAG | UNDIRECTED_FLAG);
    long edgeCount = reader.readBounded("the edge count", 0, Long.MAX_VALUE);
    int unitCount = (int) reader.readBounded("the unit count", 0, content.remaining());
    long[] firstVertices = new long[unitCount + 1];
    for (int unit = 0; unit < unitCount; unit++) {
      firstVertices[unit + 1] = firstVertices[unit] + reader.readVarint();
    }
    reader.checkEnd();
    return new StoredGraphMetadata(
        firstVertices,
        edgeCount,
        (flags & TEXT_IDS_FLAG) != 0,
        (flags & WEIGHTED_FLAG) != 0,
        (flags & UNDIRECTED_FLAG) != 0);
  }
}
