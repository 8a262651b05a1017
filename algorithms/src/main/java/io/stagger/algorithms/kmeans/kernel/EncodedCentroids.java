package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Centroids as the rows of a product, with the terms of their scores. Each is encoded once. */
public final class EncodedCentroids {
  final Multiplier multiplier;

  /** The word count of a row. */
  final int rowLength;

  /** The number of centroids, once all are encoded. */
  final int capacity;

  final boolean hasRemainders;

  /** Only the lowest index of identical centroids can be nearest. The others are duplicates. */
  final boolean[] isDuplicate;

  // The rows, in the one form that the multiplier reads.

  /** For int8: aligned native rows of all centroids, and then those of their remainders. */
  final MemorySegment digits;

  final int[] floatWords;
  final double[][] packedRows;

  // These arrays are padded to whole vectors.

  /** Turns a scaled product into -2 x.c. */
  final float[] factors;

  final float[] norms;
  final float[] residuals;
  final float[] remainderFactors;
  final float[] remainderResiduals;

  /** Upper bounds on the norms of the digits of the trailing halves. Empty without halves. */
  final float[] trailingNorms;

  /** Lower bounds, with a spare rounding margin. */
  final float[] squaredNorms;

  final float roundingMargin;

  /** Their squared norms are those of the whole centroids. */
  final @Nullable EncodedCentroids prefixes;

  private final @Nullable Projection projection;

  public EncodedCentroids(
      boolean[] isDuplicate, int dimensionCount, Multiplier multiplier, boolean hasRemainders) {
    this(isDuplicate, dimensionCount, multiplier, hasRemainders, null, null);
  }

  /**
   * Allocates one row for each element of {@code isDuplicate}.
   *
   * @param retired null, or an encoding that nothing will read again. Its native memory is reused,
   *     since only a full garbage collection would free it.
   */
  public EncodedCentroids(
      boolean[] isDuplicate,
      int dimensionCount,
      Multiplier multiplier,
      boolean hasRemainders,
      @Nullable Projection projection,
      @Nullable EncodedCentroids retired) {
    this.multiplier = multiplier;
    this.isDuplicate = isDuplicate;
    this.hasRemainders = hasRemainders;
    this.projection = projection;
    prefixes =
        projection == null
            ? null
            : new EncodedCentroids(
                isDuplicate,
                projection.length,
                projection.multiplier,
                false,
                null,
                retired == null ? null : retired.prefixes);
    roundingMargin = PanelEncoder.computeRoundingMargin(dimensionCount);
    rowLength = getRowLength(multiplier.getWordCount());
    capacity = isDuplicate.length;
    // A kernel reads up to a batch of rows past the last centroid.
    long rowCount = (long) capacity * (hasRemainders ? 2 : 1) + Multiplier.MAX_ROW_COUNT;
    long digitBytes =
        multiplier instanceof VectorInt8Multiplier ? rowCount * rowLength * Integer.BYTES : 0;
    digits =
        retired != null && retired.digits.byteSize() == digitBytes
            ? retired.digits
            : Arena.ofAuto().allocate(digitBytes, 128);
    floatWords = new int[multiplier instanceof VectorFloatMultiplier ? capacity * rowLength : 0];
    packedRows = new double[multiplier instanceof VectorPackedMultiplier ? capacity : 0][];
    remainderFactors = new float[capacity];
    remainderResiduals = new float[capacity];
    factors = new float[VectorShapes.padLength(capacity)];
    norms = new float[factors.length];
    residuals = new float[factors.length];
    squaredNorms = new float[factors.length];
    boolean hasHalves =
        multiplier instanceof VectorInt8Multiplier int8 && int8.getHalfKernels() != null;
    trailingNorms = new float[hasHalves ? factors.length : 0];
  }

  /** Pads {@code wordCount} to pairs of vectors. */
  static int getRowLength(int wordCount) {
    return 2 * VectorShapes.padLength(Math.ceilDiv(wordCount, 2));
  }

  /** Encodes a range of the row-major {@code values}. Threads may encode different ranges. */
  public void encodeRange(float[] values, int fromIndex, int toIndex, PanelEncoder encoder) {
    encodeRows(values, IntStream.range(fromIndex, toIndex).toArray(), encoder);
  }

  /**
   * Is {@link #encodeRange}, but copies the centroids that equal their {@code previousValues} from
   * {@code previous}: a complete encoding with the same multiplier, projection and origin.
   */
  public void updateRange(
      float[] values,
      float[] previousValues,
      EncodedCentroids previous,
      int fromIndex,
      int toIndex,
      PanelEncoder encoder) {
    int dimensionCount = values.length / capacity;
    int[] changed = new int[toIndex - fromIndex];
    int changedCount = 0;
    for (int centroid = fromIndex; centroid < toIndex; centroid++) {
      int start = centroid * dimensionCount;
      int end = start + dimensionCount;
      if (Arrays.equals(values, start, end, previousValues, start, end)) {
        copyCentroid(previous, centroid);
      } else {
        changed[changedCount++] = centroid;
      }
    }
    encodeRows(values, Arrays.copyOf(changed, changedCount), encoder);
  }

  /** Returns |c|^2 less the error of its scores, which {@link VectorScores} derives. */
  float computeBase(int centroid, float maxNorm, float maxResidual) {
    return squaredNorms[centroid]
        - 2 * (maxResidual * norms[centroid] + maxNorm * residuals[centroid]);
  }

  private void encodeRows(float[] values, int[] centroids, PanelEncoder encoder) {
    Panel panel = new Panel(multiplier, hasRemainders, projection);
    for (int index = 0; index < centroids.length; index += WIDTH) {
      int first = index;
      int count = Math.min(WIDTH, centroids.length - first);
      encoder.setColumns(values, column -> centroids[first + Math.min(column, count - 1)]);
      encoder.encodePanel(multiplier, true, panel);
      for (int column = 0; column < count; column++) {
        copyColumn(panel, column, centroids[first + column]);
      }
      if (prefixes != null && panel.prefix != null && prefixes.trailingNorms.length > 0) {
        prefixes.copyTrailingNorms(panel.prefix, centroids, first, count);
      }
    }
  }

  private void copyTrailingNorms(Panel panel, int[] centroids, int fromIndex, int count) {
    float[] columnNorms = new float[WIDTH];
    VectorHalves.measureHalves(
        panel, ((VectorInt8Multiplier) multiplier).getRowOffset(), new float[WIDTH], columnNorms);
    for (int column = 0; column < count; column++) {
      trailingNorms[centroids[fromIndex + column]] = columnNorms[column];
    }
  }

  private void copyCentroid(EncodedCentroids source, int centroid) {
    if (multiplier instanceof VectorInt8Multiplier) {
      long rowBytes = (long) rowLength * Integer.BYTES;
      for (int row = centroid; row < capacity * (hasRemainders ? 2 : 1); row += capacity) {
        MemorySegment.copy(source.digits, row * rowBytes, digits, row * rowBytes, rowBytes);
      }
    } else if (multiplier instanceof VectorPackedMultiplier) {
      packedRows[centroid] = source.packedRows[centroid];
    } else {
      int offset = centroid * rowLength;
      System.arraycopy(source.floatWords, offset, floatWords, offset, rowLength);
    }
    remainderFactors[centroid] = source.remainderFactors[centroid];
    remainderResiduals[centroid] = source.remainderResiduals[centroid];
    squaredNorms[centroid] = source.squaredNorms[centroid];
    factors[centroid] = source.factors[centroid];
    norms[centroid] = source.norms[centroid];
    residuals[centroid] = source.residuals[centroid];
    if (trailingNorms.length > 0) {
      trailingNorms[centroid] = source.trailingNorms[centroid];
    }
    if (prefixes != null) {
      prefixes.copyCentroid(Objects.requireNonNull(source.prefixes), centroid);
    }
  }

  private void copyColumn(Panel panel, int column, int centroid) {
    multiplier.storeRow(panel, column, this, centroid);
    if (panel.remainder != null) {
      multiplier.storeRow(panel.remainder, column, this, capacity + centroid);
      remainderFactors[centroid] = -2 * panel.remainder.scales[column];
      remainderResiduals[centroid] = panel.remainder.residuals[column];
    }
    float norm = panel.norms[column];
    squaredNorms[centroid] = panel.squaredNorms[column] - 2 * roundingMargin * norm * norm;
    factors[centroid] = -2 * panel.scales[column];
    norms[centroid] = norm;
    residuals[centroid] = panel.residuals[column];
    if (prefixes != null && panel.prefix != null) {
      prefixes.copyColumn(panel.prefix, column, centroid);
      prefixes.squaredNorms[centroid] = squaredNorms[centroid];
    }
  }
}
