package io.stagger.worker.graphimport.rows;

import io.stagger.formats.edge.EdgeBatch;
import io.stagger.worker.graphimport.ids.IndexArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Rows in columns. A column that the rows do not have is empty. A <em>run</em> of consecutive edges
 * with one source stores it once, which halves the memory and the work for a sorted input.
 *
 * @param sources the source of each run
 * @param runEnds the index after the last row of each run, or empty if each row is a run
 * @param values edge weights or vertex values
 */
public record RowChunk(int[] sources, int[] runEnds, int[] targets, double[] values) {
  /** Creates a chunk with one source for each row. */
  public RowChunk(int[] sources, int[] targets, double[] values) {
    this(sources, IntArrays.EMPTY_ARRAY, targets, values);
  }

  public static RowChunk allocateEdges(int edgeCount, boolean weighted) {
    return new RowChunk(
        new int[edgeCount], new int[edgeCount], new double[weighted ? edgeCount : 0]);
  }

  /** Sets {@code row} to an edge from {@code source} with the target and weight of another row. */
  public void setRow(int row, int source, RowChunk other, int otherRow) {
    sources[row] = source;
    targets[row] = other.targets[otherRow];
    if (other.values.length > 0) {
      values[row] = other.values[otherRow];
    }
  }

  public static long countEdges(List<RowChunk> chunks) {
    return chunks.stream().mapToLong(chunk -> chunk.targets.length).sum();
  }

  /** Returns a buffer for {@link #expandSources}. Only chunks of one batch have runs. */
  public static int[] allocateSourceBuffer() {
    return new int[EdgeBatch.CAPACITY];
  }

  /** Returns an array that starts with the source of each row. It may be {@code buffer}. */
  public int[] expandSources(int[] buffer) {
    for (int run = 0, start = 0; run < runEnds.length; start = runEnds[run++]) {
      Arrays.fill(buffer, start, runEnds[run], sources[run]);
    }
    return runEnds.length == 0 ? sources : buffer;
  }

  public int findSource(int row) {
    return sources[findRun(runEnds, row)];
  }

  static int findRun(int[] runEnds, int row) {
    if (runEnds.length == 0) {
      return row;
    }
    int run = Arrays.binarySearch(runEnds, row + 1);
    return run >= 0 ? run : -run - 1;
  }

  /** Adds the number of rows of each source to {@code counts}. */
  public void countSources(int[] counts) {
    if (runEnds.length == 0) {
      IndexArrays.countIndexes(sources, counts);
    }
    for (int run = 0, start = 0; run < runEnds.length; start = runEnds[run++]) {
      counts[sources[run]] += runEnds[run] - start;
    }
  }

  /** Returns the reverse of each edge that is not a self-loop. */
  public RowChunk reverseEdges() {
    int[] rowSources = expandSources(new int[runEnds.length == 0 ? 0 : targets.length]);
    int[] newSources = new int[targets.length];
    int[] newTargets = new int[targets.length];
    double[] newValues = new double[values.length];
    int count = 0;
    for (int i = 0; i < targets.length; i++) {
      newSources[count] = targets[i];
      newTargets[count] = rowSources[i];
      if (values.length > 0) {
        newValues[count] = values[i];
      }
      count += rowSources[i] == targets[i] ? 0 : 1;
    }
    return new RowChunk(
        Arrays.copyOf(newSources, count),
        Arrays.copyOf(newTargets, count),
        Arrays.copyOf(newValues, Math.min(count, values.length)));
  }
}
