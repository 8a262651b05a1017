package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.GraphMetadata;
import io.stagger.api.graph.GraphPartition;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.RadixSorter;
import io.stagger.worker.graphimport.rows.RowChunk;
import java.util.ArrayList;
import java.util.List;

/** Turns the fragments of a partition into rows by target. Reuses its buffers between calls. */
final class PartitionBuilder {
  private final GraphMetadata metadata;
  private final RadixSorter sorter;

  PartitionBuilder(GraphMetadata metadata) {
    this.metadata = metadata;
    sorter =
        new RadixSorter(Integer.SIZE - Integer.numberOfLeadingZeros(metadata.getVertexCount()));
  }

  /** Builds partition {@code index}, and overwrites the indexes in {@code fragments}. */
  GraphPartition buildPartition(int index, List<PartitionFragment> fragments) {
    int firstVertex = metadata.firstVertices()[index];
    int vertexCount = metadata.firstVertices()[index + 1] - firstVertex;
    List<RowChunk> edges = new ArrayList<>();
    for (PartitionFragment fragment : fragments) {
      edges.addAll(fragment.edges());
      IndexArrays.addOffset(fragment.vertices(), 0, fragment.vertices().length, -firstVertex);
    }
    int[] outDegrees = new int[vertexCount];
    for (RowChunk chunk : edges) {
      IndexArrays.addOffset(chunk.sources(), 0, chunk.sources().length, -firstVertex);
      chunk.countSources(outDegrees);
    }
    RowBuilder.Rows rows =
        new RowBuilder(firstVertex, vertexCount, metadata.weighted(), sorter).buildRows(edges);
    return new GraphPartition(
        index,
        firstVertex,
        metadata.textIds()
            ? mergeTextIds(fragments, vertexCount)
            : mergeNumericIds(fragments, vertexCount),
        outDegrees,
        rows.remoteTargets(),
        rows.offsets(),
        rows.sources(),
        metadata.weighted() ? rows.weights() : null);
  }

  private static VertexIds mergeNumericIds(List<PartitionFragment> fragments, int vertexCount) {
    long[] ids = new long[vertexCount];
    for (PartitionFragment fragment : fragments) {
      long[] values = ((VertexIds.Numeric) fragment.ids()).values();
      for (int i = 0; i < values.length; i++) {
        ids[fragment.vertices()[i]] = values[i];
      }
    }
    return new VertexIds.Numeric(ids);
  }

  private static VertexIds mergeTextIds(List<PartitionFragment> fragments, int vertexCount) {
    int[] offsets = new int[vertexCount + 1];
    int byteCount = 0;
    for (PartitionFragment fragment : fragments) {
      VertexIds.Text text = (VertexIds.Text) fragment.ids();
      byteCount = Math.addExact(byteCount, text.utf8().length);
      for (int i = 0; i < text.getCount(); i++) {
        offsets[fragment.vertices()[i]] = text.offsets()[i + 1] - text.offsets()[i];
      }
    }
    IndexArrays.convertCountsToOffsets(offsets);
    byte[] utf8 = new byte[byteCount];
    for (PartitionFragment fragment : fragments) {
      VertexIds.Text text = (VertexIds.Text) fragment.ids();
      for (int i = 0; i < text.getCount(); i++) {
        int vertex = fragment.vertices()[i];
        int length = offsets[vertex + 1] - offsets[vertex];
        System.arraycopy(text.utf8(), text.offsets()[i], utf8, offsets[vertex], length);
      }
    }
    return new VertexIds.Text(utf8, offsets);
  }
}
