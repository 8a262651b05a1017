package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.graph.GraphPartition;
import org.jspecify.annotations.Nullable;

/**
 * Rows of in-edges in sliced ELLPACK form, which has no unpredictable branch for each row and no
 * dependency between consecutive additions.
 *
 * <p>A <em>window</em> is a run of consecutive rows, sorted by length. Its short rows form
 * <em>slices</em> of six rows, one in each lane, padded to equal length. Each remaining row is a
 * slice of its own that uses all six lanes. A <em>step</em> is one source for each lane, packed
 * into two longs. Padding names the source {@link #paddingSource}, which contributes the identity.
 */
final class EdgeMatrix {
  static final int LANE_COUNT = 6;
  static final int SOURCE_BITS = 21;
  static final int SOURCE_MASK = (1 << SOURCE_BITS) - 1;
  static final int WINDOW_ROWS = 170 * LANE_COUNT;

  /** A long row is combined in chunks of this many steps, which bounds its rounding error. */
  static final int CHUNK_STEPS = 256;

  private static final int MAX_SHORT_LENGTH = 95;

  final int paddingSource;

  /** The rows of each window in slice order, as offsets from the window's first row. */
  final char[] sortedRows;

  /** Each slice's first index in {@link #sortedRows}, followed by the row count. */
  final int[] firstRows;

  /** Each slice's first step, followed by the step count. */
  final int[] firstSteps;

  final long[] packedSources;
  final double @Nullable [] weights;
  private final int[] shortRowCounts;
  private final int[] firstSlices;
  private int maxStepCount;

  /** Packs the rows of {@code partition} from {@code firstRow} inclusive to {@code endRow}. */
  EdgeMatrix(GraphPartition partition, int firstRow, int endRow, boolean usesWeights) {
    paddingSource = partition.getVertexCount();
    if (paddingSource > SOURCE_MASK) {
      throw new IllegalArgumentException(
          "partition %d has %d vertices, but the limit is %d"
              .formatted(partition.index(), paddingSource, SOURCE_MASK));
    }
    sortedRows = new char[endRow - firstRow];
    int windowCount = Math.ceilDiv(sortedRows.length, WINDOW_ROWS);
    shortRowCounts = new int[windowCount];
    firstSlices = new int[windowCount + 1];
    for (int window = 0; window < windowCount; window++) {
      sortWindow(partition.rowOffsets(), firstRow, window);
    }
    firstSteps = new int[firstSlices[windowCount] + 1];
    firstRows = new int[firstSteps.length];
    for (int window = 0; window < windowCount; window++) {
      countSteps(partition.rowOffsets(), firstRow, window);
    }
    int stepCount = firstSteps[firstSteps.length - 1];
    packedSources = new long[2 * stepCount];
    weights =
        usesWeights && partition.weights() != null ? new double[LANE_COUNT * stepCount] : null;
    for (int window = 0; window < windowCount; window++) {
      packWindow(partition, firstRow, window);
    }
  }

  int getSliceCount() {
    return firstSteps.length - 1;
  }

  private int getRowCount(int window) {
    return Math.min(WINDOW_ROWS, sortedRows.length - window * WINDOW_ROWS);
  }

  /** Returns the cost of a pass over a range of slices, in units of the time for one edge. */
  long getWork(int fromSlice, int toSlice) {
    long stepCount = (long) firstSteps[toSlice] - firstSteps[fromSlice];
    return LANE_COUNT * (stepCount + firstRows[toSlice] - firstRows[fromSlice]);
  }

  /** Returns the greatest number of combine calls that one contribution passes through. */
  int getReductionDepth() {
    return Math.min(maxStepCount, CHUNK_STEPS) + LANE_COUNT + maxStepCount / CHUNK_STEPS + 1;
  }

  /** A counting sort by length, in which all long rows compare equal. */
  private void sortWindow(int[] offsets, int firstRow, int window) {
    int start = window * WINDOW_ROWS;
    int rowCount = getRowCount(window);
    int[] positions = new int[MAX_SHORT_LENGTH + 3];
    for (int row = 0; row < rowCount; row++) {
      positions[getSortKey(offsets, firstRow + start + row) + 1]++;
    }
    for (int key = 1; key < positions.length; key++) {
      positions[key] += positions[key - 1];
    }
    int shortSliceCount = positions[MAX_SHORT_LENGTH + 1] / LANE_COUNT;
    shortRowCounts[window] = shortSliceCount * LANE_COUNT;
    firstSlices[window + 1] =
        firstSlices[window] + shortSliceCount + rowCount - shortRowCounts[window];
    for (int row = 0; row < rowCount; row++) {
      sortedRows[start + positions[getSortKey(offsets, firstRow + start + row)]++] = (char) row;
    }
  }

  private static int getSortKey(int[] offsets, int row) {
    return Math.min(offsets[row + 1] - offsets[row], MAX_SHORT_LENGTH + 1);
  }

  private void countSteps(int[] offsets, int firstRow, int window) {
    int start = window * WINDOW_ROWS;
    int index = 0;
    for (int slice = firstSlices[window]; slice < firstSlices[window + 1]; slice++) {
      boolean isShort = index < shortRowCounts[window];
      index += isShort ? LANE_COUNT : 1;
      int longestRow = firstRow + start + sortedRows[start + index - 1];
      int length = offsets[longestRow + 1] - offsets[longestRow];
      int stepCount = isShort ? length : Math.ceilDiv(length, LANE_COUNT);
      firstSteps[slice + 1] = firstSteps[slice] + stepCount;
      firstRows[slice + 1] = start + index;
      maxStepCount = Math.max(maxStepCount, stepCount);
    }
  }

  private void packWindow(GraphPartition partition, int firstRow, int window) {
    int[] offsets = partition.rowOffsets();
    int start = window * WINDOW_ROWS;
    int index = 0;
    for (int slice = firstSlices[window]; slice < firstSlices[window + 1]; slice++) {
      boolean isShort = index < shortRowCounts[window];
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        int row = firstRow + start + sortedRows[start + index + (isShort ? lane : 0)];
        int firstEdge = offsets[row] + (isShort ? 0 : lane);
        packLane(partition, slice, lane, firstEdge, offsets[row + 1], isShort ? 1 : LANE_COUNT);
      }
      index += isShort ? LANE_COUNT : 1;
    }
  }

  private void packLane(
      GraphPartition partition, int slice, int lane, int firstEdge, int endEdge, int stride) {
    int[] sources = partition.sources();
    double[] edgeWeights = partition.weights();
    int word = lane / 3;
    int shift = lane % 3 * SOURCE_BITS;
    int edge = firstEdge;
    for (int step = firstSteps[slice]; step < firstSteps[slice + 1]; step++, edge += stride) {
      long source = edge < endEdge ? sources[edge] : paddingSource;
      packedSources[2 * step + word] |= source << shift;
      if (weights != null && edgeWeights != null && edge < endEdge) {
        weights[LANE_COUNT * step + lane] = edgeWeights[edge];
      }
    }
  }
}
