package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.RadixSorter;
import io.stagger.worker.graphimport.rows.RowChunk;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Groups the edges of one partition into rows by target. A counting sort orders the local edges,
 * and treats all remote ones as one more row, which is then sorted. Local and remote targets
 * alternate at random, so no loop branches on that.
 */
final class RowBuilder {
  /** The columns of a {@code GraphPartition}. {@code weights} is empty if the graph has none. */
  record Rows(int[] remoteTargets, int[] offsets, int[] sources, double[] weights) {}

  private final int firstVertex;
  private final int vertexCount;
  private final boolean weighted;
  private final RadixSorter sorter;

  RowBuilder(int firstVertex, int vertexCount, boolean weighted, RadixSorter sorter) {
    this.firstVertex = firstVertex;
    this.vertexCount = vertexCount;
    this.weighted = weighted;
    this.sorter = sorter;
  }

  /** Takes {@code edges} from local indexes to global indexes. */
  Rows buildRows(List<RowChunk> edges) {
    int[] cursors = new int[vertexCount + 2];
    for (RowChunk chunk : edges) {
      countEdges(chunk.targets(), cursors);
    }
    IndexArrays.convertCountsToOffsets(cursors);
    int localCount = cursors[vertexCount];
    int[] sources = new int[cursors[vertexCount + 1]];
    int remoteCount = sources.length - localCount;
    double[] weights = weighted ? sortWeights(edges, cursors.clone()) : DoubleArrays.EMPTY_ARRAY;
    long[] keys = sorter.reserveKeys(remoteCount + 1);
    int[] buffer = RowChunk.allocateSourceBuffer();
    int keyCount = 0;
    for (RowChunk chunk : edges) {
      keyCount =
          scatterEdges(
              chunk.targets(), chunk.expandSources(buffer), cursors, sources, keys, keyCount);
    }
    keys = sorter.sortKeys(remoteCount);
    int targetCount = storeRemoteEdges(keys, localCount, sources);
    int[] remoteTargets = new int[targetCount];
    int[] offsets = new int[vertexCount + targetCount + 1];
    System.arraycopy(cursors, 0, offsets, 1, vertexCount);
    splitKeys(keys, remoteTargets, offsets);
    offsets[offsets.length - 1] = sources.length;
    return new Rows(remoteTargets, offsets, sources, weights);
  }

  /** Sorts the ordinals of the edges in the same way as their sources, and gathers the weights. */
  private double[] sortWeights(List<RowChunk> edges, int[] cursors) {
    int localCount = cursors[vertexCount];
    int[] ordinals = new int[cursors[vertexCount + 1]];
    double[] inputWeights = new double[ordinals.length];
    long[] keys = sorter.reserveKeys(ordinals.length - localCount + 1);
    int edgeCount = 0;
    int keyCount = 0;
    for (RowChunk chunk : edges) {
      int[] chunkOrdinals = IndexArrays.fillAscending(new int[chunk.targets().length], edgeCount);
      keyCount = scatterEdges(chunk.targets(), chunkOrdinals, cursors, ordinals, keys, keyCount);
      System.arraycopy(chunk.values(), 0, inputWeights, edgeCount, chunkOrdinals.length);
      edgeCount += chunkOrdinals.length;
    }
    storeRemoteEdges(sorter.sortKeys(keyCount), localCount, ordinals);
    double[] weights = new double[edgeCount];
    Arrays.setAll(weights, edge -> inputWeights[ordinals[edge]]);
    return weights;
  }

  /** Returns the local index of {@code target}, or the vertex count if it is remote. */
  private int getRow(int target) {
    return Math.min((target - firstVertex) & Integer.MAX_VALUE, vertexCount);
  }

  private void countEdges(int[] targets, int[] counts) {
    for (int target : targets) {
      counts[getRow(target)]++;
    }
  }

  /** Moves the value of each local edge to {@code result}, and appends a key for each other. */
  private int scatterEdges(
      int[] targets, int[] values, int[] cursors, int[] result, long[] keys, int firstKey) {
    int keyCount = firstKey;
    for (int i = 0; i < targets.length; i++) {
      int target = targets[i];
      int value = values[i];
      int row = getRow(target);
      result[cursors[row]++] = value;
      keys[keyCount] = ((long) target << Integer.SIZE) | value;
      keyCount += (vertexCount - 1 - row) >>> 31;
    }
    return keyCount;
  }

  /**
   * Copies the values of the sorted {@code keys} to the end of {@code result}, and leaves one key
   * for each target, with the start of its row as the value.
   *
   * @return the number of distinct targets
   */
  private static int storeRemoteEdges(long[] keys, int localCount, int[] result) {
    int targetCount = 0;
    int previousTarget = -1;
    for (int edge = localCount; edge < result.length; edge++) {
      long key = keys[edge - localCount];
      int target = (int) (key >>> Integer.SIZE);
      result[edge] = (int) key;
      keys[targetCount] = ((long) target << Integer.SIZE) | edge;
      targetCount += (previousTarget - target) >>> 31;
      previousTarget = target;
    }
    return targetCount;
  }

  private void splitKeys(long[] keys, int[] remoteTargets, int[] offsets) {
    for (int i = 0; i < remoteTargets.length; i++) {
      remoteTargets[i] = (int) (keys[i] >>> Integer.SIZE);
      offsets[vertexCount + i] = (int) keys[i];
    }
  }
}
