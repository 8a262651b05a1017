package io.stagger.worker.fixedpoint.acceleration;

import com.google.protobuf.ByteString;
import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * The gathered vertices of one partition, with the out-edges that may lead to gathered vertices.
 *
 * @param vertices global indexes, ascending
 * @param factors what each vertex sends along an edge of weight 1, for each unit of its value
 * @param sources each edge's index in {@code vertices}
 * @param targets each edge's global target
 * @param weights each edge's weight, or empty if all are 1
 */
record Subgraph(
    int[] vertices,
    float[] residuals,
    float[] factors,
    int[] sources,
    int[] targets,
    float[] weights) {
  ByteString encode() {
    return ByteString.copyFrom(
        new ColumnWriter()
            .writeInts(vertices)
            .writeInts(toBits(residuals))
            .writeInts(toBits(factors))
            .writeInts(sources)
            .writeInts(targets)
            .writeInts(toBits(weights))
            .toBuffer());
  }

  static Subgraph decode(ByteString content) {
    ColumnReader reader = new ColumnReader(content.asReadOnlyByteBuffer());
    return new Subgraph(
        reader.readInts(),
        toFloats(reader.readInts()),
        toFloats(reader.readInts()),
        reader.readInts(),
        reader.readInts(),
        toFloats(reader.readInts()));
  }

  private static int[] toBits(float[] values) {
    return MemorySegment.ofArray(values).toArray(ValueLayout.JAVA_INT);
  }

  private static float[] toFloats(int[] bits) {
    return MemorySegment.ofArray(bits).toArray(ValueLayout.JAVA_FLOAT);
  }
}
