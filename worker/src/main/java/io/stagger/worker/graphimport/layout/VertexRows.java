package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.graphimport.ids.IdDictionary;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.SortedIdCodec;
import io.stagger.worker.runtime.shuffle.Packet;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Vertices with their sort keys, ids and out-edges.
 *
 * @param offsets the start of each vertex in {@code targets}, followed by their count
 * @param weights empty if the graph has none
 */
record VertexRows(int[] keys, VertexIds ids, int[] offsets, int[] targets, double[] weights) {
  /** Returns the rows of {@code vertices}, in that order. */
  VertexRows selectRows(int[] vertices) {
    int[] starts = new int[vertices.length + 1];
    for (int i = 0; i < vertices.length; i++) {
      starts[i + 1] = starts[i] + getDegree(vertices[i]);
    }
    int[] selectedTargets = new int[starts[vertices.length]];
    double[] selectedWeights = new double[weights.length == 0 ? 0 : selectedTargets.length];
    for (int i = 0; i < vertices.length; i++) {
      int degree = starts[i + 1] - starts[i];
      System.arraycopy(targets, offsets[vertices[i]], selectedTargets, starts[i], degree);
      if (weights.length > 0) {
        System.arraycopy(weights, offsets[vertices[i]], selectedWeights, starts[i], degree);
      }
    }
    return new VertexRows(
        IndexArrays.gatherValues(keys, vertices, new int[vertices.length]),
        ids.selectIds(vertices),
        starts,
        selectedTargets,
        selectedWeights);
  }

  int getDegree(int vertex) {
    return offsets[vertex + 1] - offsets[vertex];
  }

  /** Encodes rows whose ids ascend. */
  ByteBuffer encode(ColumnWriter writer) {
    writer.writeInt(keys.length).writeInt(targets.length);
    SortedIdCodec.writeIds(ids, 0, keys.length, writer);
    return writer
        .writePackedInts(keys, 0, keys.length)
        .writePackedInts(offsets, 0, offsets.length)
        .writePackedInts(targets, 0, targets.length)
        .writeDoubles(weights)
        .drainBuffer();
  }

  /** Returns the rows of all {@code packets}, in that order. */
  static VertexRows decode(List<Packet> packets, GraphOptions options) {
    List<ColumnReader> readers = new ArrayList<>();
    int[] firstVertices = new int[packets.size() + 1];
    int[] firstEdges = new int[packets.size() + 1];
    for (int i = 0; i < packets.size(); i++) {
      readers.add(new ColumnReader(packets.get(i).content()));
      firstVertices[i + 1] = firstVertices[i] + readers.get(i).readInt();
      firstEdges[i + 1] = Math.addExact(firstEdges[i], readers.get(i).readInt());
    }
    int[] keys = new int[firstVertices[packets.size()]];
    int[] offsets = new int[keys.length + 1];
    int[] targets = new int[firstEdges[packets.size()]];
    DoubleBuffer weights = DoubleBuffer.allocate(options.weighted() ? targets.length : 0);
    List<VertexIds> ids =
        new ArrayList<>(List.of(IdDictionary.create(options.textIds()).sortIds()));
    for (int i = 0; i < readers.size(); i++) {
      ColumnReader reader = readers.get(i);
      ids.add(SortedIdCodec.readIds(reader, options.textIds()));
      reader.readPackedInts(keys, firstVertices[i]);
      reader.readPackedInts(offsets, firstVertices[i]);
      IndexArrays.addOffset(offsets, firstVertices[i], firstVertices[i + 1] + 1, firstEdges[i]);
      reader.readPackedInts(targets, firstEdges[i]);
      weights.put(reader.readDoubles());
    }
    return new VertexRows(keys, VertexIds.concatenate(ids), offsets, targets, weights.array());
  }

  static int countVertices(Packet packet) {
    return new ColumnReader(packet.content()).readInt();
  }
}
