package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.fixedpoint.VertexProgram;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What a solve changes in one unit. The solver has followed the far edges of all changed vertices,
 * so the unit publishes none of it.
 *
 * @param valueChanges the change of each of {@code vertices}
 * @param inboundChanges what arrives at each of {@code targets}, which may repeat a vertex
 */
record Correction(int[] vertices, int[] targets, double[] valueChanges, double[] inboundChanges) {
  static Correction decode(ByteBuffer encoded) {
    ArrayCodec input = new ArrayCodec(encoded);
    return new Correction(
        input.readInts(), input.readInts(), input.readDoubles(), input.readDoubles());
  }

  ByteBuffer encode() {
    return ArrayCodec.encodeArrays(
        List.of(vertices, targets), List.of(valueChanges, inboundChanges));
  }

  /** Returns the L1 norm of the changes. */
  double applyTo(VertexState state, VertexProgram program) {
    double[] values = state.getValues();
    for (int index = 0; index < vertices.length; index++) {
      int vertex = vertices[index];
      values[vertex] += valueChanges[index];
      state.getContributions()[vertex] = program.map(vertex, values[vertex]);
    }
    for (int index = 0; index < targets.length; index++) {
      state.getInbound()[targets[index]] += inboundChanges[index];
    }
    return SectionCodec.sumMagnitudes(valueChanges, 0, vertices.length)
        + SectionCodec.sumMagnitudes(inboundChanges, 0, targets.length);
  }
}
