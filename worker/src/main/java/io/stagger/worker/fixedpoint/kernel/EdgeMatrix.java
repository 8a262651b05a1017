package io.stagger.worker.fixedpoint.kernel;

import static java.util.Objects.requireNonNull;

import io.stagger.api.graph.GraphPartition;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows of in-edges in sliced ELLPACK form, which has no unpredictable branch for each row and no
 * dependency between consecutive additions.
 *
 * <p>A <em>window</em> is a run of consecutive rows, sorted by length. Its short rows form
 * <em>bands</em> of six rows, one in each lane, padded to equal length. Each remaining row is a
 * band of its own that uses all six lanes. A <em>step</em> is one source for each lane, packed into
 * two longs. Padding names the source {@link #paddingSource}, which contributes the identity.
 */
final class EdgeMatrix {
  static final int LANE_COUNT = 6;
  static final int SOURCE_BITS = 21;
  static final int SOURCE_MASK = (1 << SOURCE_BITS) - 1;
  static final int WINDOW_ROWS = 170 * LANE_COUNT;

  /** A long row is combined in chunks of this many steps, which bounds its rounding error. */
  static final int CHUNK_STEPS = 256;

  private static final int MAX_SHORT_LENGTH = 95;
  private static final int INTS_PER_CACHE_LINE = 16;

  final int paddingSource;

  /** The rows of each window in band order, as offsets from the window's first row. */
  final char[] sortedRows;

  /** Each band's first index in {@link #sortedRows}, followed by the row count. */
  final int[] firstRows;

  /** Each band's first step, followed by the step count. */
  final int[] firstSteps;

  final long[] packedSources;
  final double @Nullable [] weights;
  private final int[] shortRowCounts;
  private final int[] firstBands;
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
    firstBands = new int[windowCount + 1];
    for (int window = 0; window < windowCount; window++) {
      sortWindow(partition.rowOffsets(), firstRow, window);
    }
    firstSteps = new int[firstBands[windowCount] + 1];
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

  int getBandCount() {
    return firstSteps.length - 1;
  }

  long getByteCount() {
    return (long) Long.BYTES * packedSources.length
        + (weights == null ? 0 : (long) Double.BYTES * weights.length)
        + (long) Character.BYTES * sortedRows.length
        + 2L * Integer.BYTES * firstSteps.length;
  }

  /** {@code marks} is not 0 at the marked sources. Its length is a power of two. */
  boolean hasMarkedSource(int band, byte[] marks) {
    int mask = marks.length - 1;
    for (int index = 2 * firstSteps[band]; index < 2 * firstSteps[band + 1]; index++) {
      long word = packedSources[index];
      if ((marks[(int) word & mask]
              | marks[(int) (word >>> SOURCE_BITS) & mask]
              | marks[(int) (word >>> (2 * SOURCE_BITS)) & mask])
          != 0) {
        return true;
      }
    }
    return false;
  }

  void forEachRow(int band, IntConsumer action) {
    for (int position = firstRows[band]; position < firstRows[band + 1]; position++) {
      action.accept(position - position % WINDOW_ROWS + sortedRows[position]);
    }
  }

  private int getRowCount(int window) {
    return Math.min(WINDOW_ROWS, sortedRows.length - window * WINDOW_ROWS);
  }

  /** Returns the cost of a pass over a range of bands, in units of the time for one edge. */
  long getWork(int fromBand, int toBand) {
    long stepCount = (long) firstSteps[toBand] - firstSteps[fromBand];
    return LANE_COUNT * (stepCount + firstRows[toBand] - firstRows[fromBand]);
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
    int shortBandCount = positions[MAX_SHORT_LENGTH + 1] / LANE_COUNT;
    shortRowCounts[window] = shortBandCount * LANE_COUNT;
    firstBands[window + 1] =
        firstBands[window] + shortBandCount + rowCount - shortRowCounts[window];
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
    for (int band = firstBands[window]; band < firstBands[window + 1]; band++) {
      boolean isShort = index < shortRowCounts[window];
      index += isShort ? LANE_COUNT : 1;
      int longestRow = firstRow + start + sortedRows[start + index - 1];
      int length = offsets[longestRow + 1] - offsets[longestRow];
      int stepCount = isShort ? length : Math.ceilDiv(length, LANE_COUNT);
      firstSteps[band + 1] = firstSteps[band] + stepCount;
      firstRows[band + 1] = start + index;
      maxStepCount = Math.max(maxStepCount, stepCount);
    }
  }

  private void packWindow(GraphPartition partition, int firstRow, int window) {
    int[] offsets = partition.rowOffsets();
    int windowRow = firstRow + window * WINDOW_ROWS;
    int[] firstEdges = new int[LANE_COUNT];
    int[] endEdges = new int[LANE_COUNT];
    endEdges[0] =
        prefetchEdges(
            partition.sources(), offsets[windowRow], offsets[windowRow + getRowCount(window)]);
    for (int band = firstBands[window]; band < firstBands[window + 1]; band++) {
      boolean isShort = firstRows[band + 1] - firstRows[band] == LANE_COUNT;
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        int row = windowRow + sortedRows[firstRows[band] + (isShort ? lane : 0)];
        firstEdges[lane] = offsets[row] + (isShort ? 0 : lane);
        endEdges[lane] = offsets[row + 1];
      }
      int stride = isShort ? 1 : LANE_COUNT;
      packSources(partition.sources(), band, firstEdges, endEdges, stride);
      if (weights != null) {
        packWeights(
            requireNonNull(partition.weights()), weights, band, firstEdges, endEdges, stride);
      }
    }
  }

  /**
   * Loads edges in ascending order, since the hardware cannot prefetch them in band order. The
   * caller must store the result, or the JIT compiler removes the loads.
   */
  private static int prefetchEdges(int[] sources, int from, int to) {
    int sum = 0;
    for (int edge = from; edge < to; edge += INTS_PER_CACHE_LINE) {
      sum += sources[edge];
    }
    return sum;
  }

  /** A lane has every {@code stride}-th edge of its range. Lane 0 has the shortest row. */
  private void packSources(int[] sources, int band, int[] firstEdges, int[] endEdges, int stride) {
    int word = 2 * firstSteps[band];
    int offset = 0;
    for (int last = endEdges[0] - firstEdges[0] - stride; offset <= last; offset += stride) {
      packedSources[word++] =
          packWord(
              sources[firstEdges[0] + offset],
              sources[firstEdges[1] + offset],
              sources[firstEdges[2] + offset]);
      packedSources[word++] =
          packWord(
              sources[firstEdges[3] + offset],
              sources[firstEdges[4] + offset],
              sources[firstEdges[5] + offset]);
    }
    for (; word < 2 * firstSteps[band + 1]; offset += stride) {
      for (int lane = 0; lane < LANE_COUNT; lane += 3) {
        packedSources[word++] =
            packWord(
                getSource(sources, firstEdges[lane] + offset, endEdges[lane]),
                getSource(sources, firstEdges[lane + 1] + offset, endEdges[lane + 1]),
                getSource(sources, firstEdges[lane + 2] + offset, endEdges[lane + 2]));
      }
    }
  }

  private int getSource(int[] sources, int edge, int endEdge) {
    return edge < endEdge ? sources[edge] : paddingSource;
  }

  private static long packWord(long first, long second, long third) {
    return first | second << SOURCE_BITS | third << (2 * SOURCE_BITS);
  }

  private void packWeights(
      double[] edgeWeights,
      double[] output,
      int band,
      int[] firstEdges,
      int[] endEdges,
      int stride) {
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      int step = firstSteps[band];
      for (int edge = firstEdges[lane]; edge < endEdges[lane]; edge += stride) {
        output[LANE_COUNT * step++ + lane] = edgeWeights[edge];
      }
    }
  }
}
