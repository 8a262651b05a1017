package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Multiplier.MAX_ROW_COUNT;
import static io.stagger.algorithms.kmeans.kernel.Panel.ROW_BYTES;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import java.util.Arrays;
import java.util.Objects;

/**
 * Multiplies the prefixes of a {@link PanelScreen} in two halves, which are rotated separately. The
 * <em>leading</em> half has most of the variance, and excludes most centroids by itself.
 *
 * <p>By Cauchy-Schwarz, the product of the <em>trailing</em> digits is at most the product of their
 * norms. With that in its place, a score is a lower bound on that of the encoded prefixes, so it
 * has the same error terms. It takes two more roundings, which the margin of a {@link Projection}
 * covers many times over. Not thread-safe.
 */
final class HalfScreen {
  /** The terms of the scores of one panel's columns. */
  static final class PanelTerms {
    /** Is {@link Panel#offsets} for the leading half. */
    final float[] leadingOffsets = new float[WIDTH];

    /** Upper bounds on the norms of the encoded trailing halves. */
    final float[] trailingNorms = new float[WIDTH];

    // The arrays of the prefix and of the batch.
    float[] offsets = new float[0];
    float[] scales = new float[0];
    float[] thresholds = new float[0];
  }

  private final GroupScreen screen;
  private final BoundTile tile;
  private final PanelTerms[] panelTerms = new PanelTerms[PanelScreen.MAX_PANEL_COUNT];

  // The largest values of the block's prefixes.
  private float maxNorm;
  private float maxResidual;

  private int minGapBits;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing prefetches.
  private int checksum;

  HalfScreen(GroupScreen screen, BoundTile tile) {
    this.screen = screen;
    this.tile = tile;
    Arrays.setAll(panelTerms, _ -> new PanelTerms());
  }

  /** Starts on the screen's block. A leading half must give a gap above {@code minGap}. */
  void loadBlock(EncodedCentroids prefixes, float minGap) {
    minGapBits = Float.floatToRawIntBits(minGap) + 1;
    int rowOffset = getMultiplier(prefixes).getRowOffset();
    maxNorm = 0;
    maxResidual = 0;
    for (int panel = 0; panel < screen.panels.length; panel++) {
      Panel prefix = screen.getPrefix(panel);
      maxNorm = Math.max(maxNorm, prefix.maxNorm);
      maxResidual = Math.max(maxResidual, prefix.maxResidual);
      PanelTerms terms = panelTerms[panel];
      terms.offsets = prefix.offsets;
      terms.scales = prefix.scales;
      terms.thresholds = screen.batches[panel].thresholds;
      VectorHalves.measureHalves(prefix, 0, terms.leadingOffsets, terms.trailingNorms);
      for (int column = 0; column < WIDTH; column++) {
        terms.leadingOffsets[column] *= -rowOffset * prefix.scales[column];
        terms.trailingNorms[column] *= prefix.scales[column];
      }
    }
  }

  /** A sequential read is several times faster than the gathers' own cache misses. */
  void loadTile(EncodedCentroids prefixes) {
    VectorHalves.computeBases(tile, prefixes, maxNorm, maxResidual);
    int rowBytes = prefixes.rowLength * Integer.BYTES;
    checksum =
        VectorHalves.prefetchRange(
            prefixes.digits.address() + (long) tile.firstCentroid * rowBytes,
            tile.centroidCount * rowBytes);
  }

  /**
   * Sets one panel's gaps for the first {@code count} failures of the tile. Keeps the failures that
   * their prefixes do not exclude, and returns their count.
   */
  int screenFailures(EncodedCentroids prefixes, int panelIndex, int[] gapBits, int count) {
    PanelTerms terms = panelTerms[panelIndex];
    multiplyHalves(prefixes, panelIndex, 0, count, tile.leadingProductAddress);
    int retainedCount = VectorHalves.testLeadingHalves(tile, gapBits, count, terms, minGapBits);
    multiplyHalves(prefixes, panelIndex, 1, retainedCount, tile.trailingProductAddress);
    return VectorHalves.testPrefixes(tile, gapBits, retainedCount, terms);
  }

  /** {@code half} is 0 for the leading halves, and 1 for the trailing ones. */
  private void multiplyHalves(
      EncodedCentroids prefixes, int panelIndex, int half, int count, long productAddress) {
    Int8Kernels kernels = Objects.requireNonNull(getMultiplier(prefixes).getHalfKernels());
    RowBatch rows = screen.rows;
    int[] failures = tile.failures;
    long rowBytes = (long) prefixes.rowLength * Integer.BYTES;
    long halfBytes = (long) prefixes.multiplier.getWordCount() / 2 * Integer.BYTES;
    long tileAddress = prefixes.digits.address() + tile.firstCentroid * rowBytes + half * halfBytes;
    long panelAddress = screen.batches[panelIndex].prefixBuffer.address + half * halfBytes * WIDTH;
    for (int first = 0; first < count; first += MAX_ROW_COUNT) {
      int rowCount = Math.min(MAX_ROW_COUNT, count - first);
      long rowAddress = rows.rowAddress;
      if (failures[first + rowCount - 1] - failures[first] < rowCount) {
        rowAddress = tileAddress + failures[first] * rowBytes;
      } else {
        VectorHalves.gatherHalves(
            tileAddress, rowBytes, halfBytes, failures, first, rowCount, rowAddress);
      }
      kernels.multiplyRows(
          rowCount, rows, rowAddress, panelAddress, productAddress + first * ROW_BYTES);
    }
  }

  private static VectorInt8Multiplier getMultiplier(EncodedCentroids prefixes) {
    return (VectorInt8Multiplier) prefixes.multiplier;
  }
}
