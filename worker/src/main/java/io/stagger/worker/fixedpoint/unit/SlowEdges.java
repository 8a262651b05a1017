package io.stagger.worker.fixedpoint.unit;

import io.stagger.worker.dataset.GraphBlock;
import io.stagger.worker.dataset.StoredGraphMetadata;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The out-edges of a unit's slow vertices: the near ones among them, and all far ones. A target
 * below the count of slow vertices is one of them, and any other is that count plus an index into
 * {@code rows}.
 *
 * @param candidates the vertices from which the slow ones were selected
 * @param offsets the first edge of each slow vertex, followed by the edge count
 * @param weights the weight of each edge, or no elements
 * @param leakShares the share of each slow vertex's out-edges that lead to other near vertices
 * @param rows the far rows that have an edge from a slow vertex
 */
record SlowEdges(
    VertexSet candidates,
    VertexSet vertices,
    int[] offsets,
    int[] targets,
    double[] weights,
    float[] leakShares,
    FarRows rows) {
  /** For each far row: its target's unit and local index, and its position in its stripe. */
  record FarRows(int[] units, int[] vertices, int[] positions) {}

  static final SlowEdges EMPTY =
      new SlowEdges(
          VertexSet.EMPTY,
          VertexSet.EMPTY,
          new int[1],
          new int[0],
          new double[0],
          new float[0],
          new FarRows(new int[0], new int[0], new int[0]));

  /**
   * A candidate with a lower share of its edges to candidates or far rows is dropped, unless only
   * one edge differs. A push would only move its residual to vertices that wait for a sweep.
   */
  private static final double MIN_INSIDE_SHARE = 0.8;

  /** Two ints of this class and a float, and five doubles of its {@link SlowSubgraph}. */
  private static final int BYTES_PER_VERTEX = 52;

  /** Three ints, a change, and an entry of two longs in the {@link UrgentLog}. */
  private static final int BYTES_PER_FAR_ROW = 36;

  /** A list of the builder has this many elements for each edge while it grows. */
  private static final double LIST_GROWTH = 2.5;

  /** Returns the heap of these edges and of their {@link SlowSubgraph}. */
  long estimateRetainedBytes() {
    return (long) Integer.BYTES * (candidates.getCount() + targets.length)
        + (long) Double.BYTES * weights.length
        + (long) BYTES_PER_VERTEX * vertices.getCount()
        + (long) BYTES_PER_FAR_ROW * rows.units().length;
  }

  /** Bounds the heap of {@link #extractEdges} and the result's {@link #estimateRetainedBytes}. */
  static long estimateExtractionBytes(GraphBlock block, VertexSet candidates) {
    long edgeCount = 0;
    for (int index = 0; index < candidates.getCount(); index++) {
      edgeCount += block.getOutDegree(candidates.getVertex(index));
    }
    int edgeBytes = 2 * Integer.BYTES + (block.isWeighted() ? Double.BYTES : 0);
    return (long) (LIST_GROWTH * edgeBytes * (double) edgeCount)
        + (BYTES_PER_VERTEX + 4L * Integer.BYTES) * candidates.getCount()
        + BYTES_PER_FAR_ROW * Math.min(edgeCount, block.getFarRowCount());
  }

  /** {@code unitRows} are all far rows of the unit. */
  static SlowEdges extractEdges(
      GraphBlock block,
      VertexState state,
      VertexSet candidates,
      SourceIndex.Rows unitRows,
      StoredGraphMetadata graph) {
    Builder builder = new Builder(block, state.createBuffer(0), candidates);
    for (int index = 0; index < candidates.getCount(); index++) {
      builder.addNearRow(index);
    }
    builder.addFarRows();
    return builder.build(unitRows, graph);
  }

  /** Collects the edges of some candidates by target, and then sorts them by source. */
  static final class Builder {
    private final GraphBlock block;
    private final EdgeBuffer buffer;
    private final VertexSet candidates;

    /** Its length is a power of two, so a mask replaces the bounds check. */
    private final long[] candidateBits;

    private final int[] edgeCounts;
    private final IntArrayList sources = new IntArrayList();

    /** A candidate, or the complement of a far row. */
    private final IntArrayList targets = new IntArrayList();

    private final DoubleArrayList weights = new DoubleArrayList();

    Builder(GraphBlock block, EdgeBuffer buffer, VertexSet candidates) {
      this.block = block;
      this.buffer = buffer;
      this.candidates = candidates;
      candidateBits = new long[2 * Integer.highestOneBit(block.getVertexCount() / Long.SIZE + 1)];
      for (int index = 0; index < candidates.getCount(); index++) {
        candidateBits[candidates.getVertex(index) >>> 6] |= 1L << candidates.getVertex(index);
      }
      edgeCounts = new int[candidates.getCount()];
    }

    private void addEdge(int source, int target, int bufferedEdge) {
      sources.add(source);
      targets.add(target);
      edgeCounts[source]++;
      if (buffer.isWeighted) {
        weights.add(buffer.weights[bufferedEdge]);
      }
    }

    /** Adds the edges from candidates in the row of {@code candidate}. */
    void addNearRow(int candidate) {
      int vertex = candidates.getVertex(candidate);
      buffer.includeVertex(vertex);
      int row = vertex - buffer.firstVertex;
      short[] differences = buffer.nearSources;
      for (int edge = buffer.nearOffsets[row], end = buffer.nearOffsets[row + 1];
          edge != end;
          edge++) {
        if (isCandidate(vertex + differences[edge])) {
          addEdge(candidates.findIndex(vertex + differences[edge]), candidate, edge);
        }
      }
    }

    private boolean isCandidate(int vertex) {
      return (candidateBits[(vertex >>> 6) & (candidateBits.length - 1)] >>> vertex & 1) != 0;
    }

    void addFarRows() {
      int row = 0;
      for (int edge = 0, count; edge < block.getFarEdgeCount(); edge += count) {
        count = Math.min(EdgeBuffer.MAX_FAR_EDGES, block.getFarEdgeCount() - edge);
        buffer.loadFarEdges(edge, count);
        row = addFarEdges(row, count);
      }
    }

    private int addFarEdges(int firstRow, int edgeCount) {
      int[] farSources = buffer.farSources;
      int row = firstRow;
      for (int edge = 0; edge < edgeCount; edge++) {
        if (isCandidate(farSources[edge] & Integer.MAX_VALUE)) {
          addEdge(candidates.findIndex(farSources[edge] & Integer.MAX_VALUE), ~row, edge);
        }
        row += farSources[edge] >>> 31;
      }
      return row;
    }

    SlowEdges build(SourceIndex.Rows unitRows, StoredGraphMetadata graph) {
      IntArrayList slowVertices = new IntArrayList();
      int[] slowIndexes = new int[candidates.getCount()];
      for (int candidate = 0; candidate < slowIndexes.length; candidate++) {
        int degree = block.getOutDegree(candidates.getVertex(candidate));
        boolean isSlow =
            edgeCounts[candidate]
                >= Math.clamp(MIN_INSIDE_SHARE * degree, 1, Math.max(1, degree - 1));
        slowIndexes[candidate] = isSlow ? slowVertices.size() : -1;
        if (isSlow) {
          slowVertices.add(candidates.getVertex(candidate));
        }
      }
      int[] offsets = new int[slowVertices.size() + 1];
      int[] rows = renumberEdges(slowIndexes, offsets);
      float[] leakShares = new float[slowVertices.size()];
      for (int index = 0; index < leakShares.length; index++) {
        int degree = block.getOutDegree(slowVertices.getInt(index));
        leakShares[index] = 1 - offsets[index + 1] / (float) degree;
        offsets[index + 1] += offsets[index];
      }
      int[] sortedTargets = new int[offsets[leakShares.length]];
      double[] sortedWeights = new double[buffer.isWeighted ? sortedTargets.length : 0];
      sortEdges(offsets.clone(), sortedTargets, sortedWeights);
      return new SlowEdges(
          candidates,
          new VertexSet(slowVertices.toIntArray()),
          offsets,
          sortedTargets,
          sortedWeights,
          leakShares,
          selectRows(unitRows, rows, graph));
    }

    /**
     * Gives each edge its final source and target, or the source -1, and counts it in the element
     * of {@code counts} after its source. Returns the far rows that remain.
     */
    private int[] renumberEdges(int[] slowIndexes, int[] counts) {
      IntArrayList rows = new IntArrayList();
      int[] edgeSources = sources.elements();
      int[] edgeTargets = targets.elements();
      for (int edge = 0, lastRow = -1; edge < sources.size(); edge++) {
        int target = edgeTargets[edge];
        int source = target >= 0 && slowIndexes[target] < 0 ? -1 : slowIndexes[edgeSources[edge]];
        edgeSources[edge] = source;
        if (source >= 0) {
          counts[source + 1]++;
          if (target < 0 && ~target != lastRow) {
            lastRow = ~target;
            rows.add(lastRow);
          }
          edgeTargets[edge] = target >= 0 ? slowIndexes[target] : counts.length + rows.size() - 2;
        }
      }
      return rows.toIntArray();
    }

    private void sortEdges(int[] cursors, int[] sortedTargets, double[] sortedWeights) {
      for (int edge = 0; edge < sources.size(); edge++) {
        if (sources.getInt(edge) >= 0) {
          int position = cursors[sources.getInt(edge)]++;
          sortedTargets[position] = targets.getInt(edge);
          if (buffer.isWeighted) {
            sortedWeights[position] = weights.getDouble(edge);
          }
        }
      }
    }

    private FarRows selectRows(SourceIndex.Rows unitRows, int[] rows, StoredGraphMetadata graph) {
      FarRows selected =
          new FarRows(new int[rows.length], new int[rows.length], new int[rows.length]);
      long[] farTargets = block.readFarTargets(rows);
      long[] firstVertices = graph.firstVertices();
      for (int index = 0, unit = 0; index < rows.length; index++) {
        while (firstVertices[unit + 1] <= farTargets[index]) {
          unit++;
        }
        selected.units[index] = unit;
        selected.vertices[index] = (int) (farTargets[index] - firstVertices[unit]);
        selected.positions[index] = unitRows.positions()[rows[index]];
      }
      return selected;
    }
  }
}
