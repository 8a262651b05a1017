package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Multiplier.MAX_ROW_COUNT;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;

import java.util.Arrays;

/**
 * Screens the centroids for a <em>group</em> of panels. They share their bounds, and each batch of
 * gathered centroids. Not thread-safe.
 */
public final class GroupScreen {
  public static final int MAX_GROUP_ROW_COUNT = 256;

  final RowBatch rows;
  final ScoreBatch[] batches = new ScoreBatch[MAX_GROUP_ROW_COUNT / WIDTH];

  // For each slot of the GroupBounds: its growth and its drifts.
  final float[] growths = new float[GroupBounds.SLOT_COUNT];
  final int[][] drifts = new int[GroupBounds.SLOT_COUNT][];

  float maxNorm;
  float maxResidual;

  private final float[] distanceLimits = new float[MAX_GROUP_ROW_COUNT];
  private final int[] labels = new int[MAX_GROUP_ROW_COUNT + 1];

  /** 1 for the labels that {@link #screenLabels} has seen, and else 0. */
  private final byte[] isLabel;

  private int labelCount;
  private Panel[] panels = new Panel[0];

  public GroupScreen(int centroidCount, int dimensionCount) {
    rows = new RowBatch(centroidCount, dimensionCount);
    isLabel = new byte[centroidCount];
    PanelBuffer remainderBuffer = new PanelBuffer(Math.ceilDiv(dimensionCount, Integer.BYTES));
    Arrays.setAll(batches, _ -> new ScoreBatch(rows, remainderBuffer, dimensionCount));
  }

  public ScoreBatch getBatch(int panelIndex) {
    return batches[panelIndex];
  }

  /** Returns the largest norm of the group. */
  public float getMaxNorm() {
    return maxNorm;
  }

  /** Starts on {@code group}, with infinite thresholds and no candidates. */
  public void loadGroup(Panel[] group, Multiplier multiplier) {
    panels = group;
    maxNorm = 0;
    maxResidual = 0;
    multiplier.prepareThread();
    for (int index = 0; index < group.length; index++) {
      multiplier.loadPanel(group[index], batches[index].buffer);
      Arrays.fill(batches[index].thresholds, Float.POSITIVE_INFINITY);
      batches[index].candidateCount = 0;
      maxNorm = Math.max(maxNorm, group[index].maxNorm);
      maxResidual = Math.max(maxResidual, group[index].maxResidual);
    }
  }

  /** Screens the group's distinct {@link ScoreBatch#labels}, which gives the first thresholds. */
  public void screenLabels(EncodedCentroids centroids) {
    labelCount = 0;
    for (int index = 0; index < panels.length; index++) {
      for (int label : batches[index].labels) {
        labels[labelCount] = label;
        labelCount += isLabel[label] ^ 1;
        isLabel[label] = 1;
      }
    }
    for (int index = 0; index < labelCount; index++) {
      isLabel[labels[index]] = 0;
    }
    Multiplier multiplier = centroids.multiplier;
    for (int fromIndex = 0; fromIndex < labelCount; fromIndex += MAX_ROW_COUNT) {
      int rowCount = Math.min(MAX_ROW_COUNT, labelCount - fromIndex);
      System.arraycopy(labels, fromIndex, rows.selected, 0, rowCount);
      multiplier.loadRows(centroids, rows, 0, rowCount);
      for (int index = 0; index < panels.length; index++) {
        ScoreBatch batch = batches[index];
        multiplier.multiplyRows(centroids, rows, 0, rowCount, batch.buffer, rows.productAddress);
        batch.reserveCandidates();
        VectorScores.addCandidates(batch, panels[index], centroids, 0, (1L << rowCount) - 1);
      }
    }
  }

  /** Copies the thresholds to {@code scores[offset...]}. */
  public void copyThresholds(float[] scores, int offset) {
    for (int index = 0; index < panels.length; index++) {
      System.arraycopy(batches[index].thresholds, 0, scores, offset + index * WIDTH, WIDTH);
    }
  }

  /**
   * Finds the candidates among the centroids from {@code fromCentroid}, a multiple of {@link
   * Panel#MAX_WIDTH}, to before {@code toCentroid}.
   */
  public void screenRange(EncodedCentroids centroids, int fromCentroid, int toCentroid) {
    int toVector = Math.ceilDiv(toCentroid, LANES);
    Arrays.fill(rows.failureMasks, fromCentroid / LANES, toVector, (1 << LANES) - 1);
    VectorBounds.listFailures(this, centroids, fromCentroid / LANES, toVector);
    multiplySelected(centroids, toCentroid - fromCentroid);
  }

  /** Returns the number of bounds that fail, apart from those of the labels. */
  public int countFailures(EncodedCentroids centroids, NetDrifts netDrifts, GroupBounds bounds) {
    return findFailures(centroids, netDrifts, bounds, GroupBounds.NO_SLOT);
  }

  /**
   * Finds the candidates among the centroids whose bound fails, and renews those bounds. Requires
   * {@link #screenLabels}. Returns the number of centroids that it multiplied.
   */
  public int screenFailures(EncodedCentroids centroids, NetDrifts netDrifts, GroupBounds bounds) {
    bounds.prefetchBounds();
    int slot = bounds.chooseSlot(netDrifts);
    int count = findFailures(centroids, netDrifts, bounds, slot);
    VectorBounds.listFailures(this, centroids, 0, Math.ceilDiv(centroids.capacity, LANES));
    multiplySelected(centroids, count);
    VectorBounds.storeGaps(rows, bounds, slot, count);
    for (int index = 0; index < labelCount; index++) {
      bounds.entries[labels[index]] = 0;
    }
    // Lower thresholds keep every bound valid.
    computeDistanceLimits(centroids, -1, bounds.references, slot * panels.length * WIDTH);
    bounds.modelIds[slot] = netDrifts.getModelId();
    return labelCount + count;
  }

  private int findFailures(
      EncodedCentroids centroids, NetDrifts netDrifts, GroupBounds bounds, int rebasedSlot) {
    int rowCount = panels.length * WIDTH;
    computeDistanceLimits(centroids, 1, distanceLimits, 0);
    for (int slot = 0; slot < GroupBounds.SLOT_COUNT; slot++) {
      int age = netDrifts.findAge(bounds.modelIds[slot]);
      growths[slot] =
          age < 0
              ? Float.POSITIVE_INFINITY
              : VectorScores.computeMaxRise(
                  bounds.references, slot * rowCount, distanceLimits, rowCount);
      drifts[slot] = netDrifts.getEntries(Math.max(0, age));
    }
    int count = VectorBounds.findFailures(this, bounds, rebasedSlot, centroids.capacity);
    for (int index = 0; index < labelCount; index++) {
      int vector = labels[index] / LANES;
      int labelBit = rows.failureMasks[vector] & (1 << (labels[index] & (LANES - 1)));
      rows.failureMasks[vector] ^= labelBit;
      count -= Integer.bitCount(labelBit);
    }
    return count;
  }

  /** Adds |x|^2 to each threshold, rounded up if {@code sign} is 1, and down if it is -1. */
  private void computeDistanceLimits(
      EncodedCentroids centroids, int sign, float[] limits, int offset) {
    for (int index = 0; index < panels.length; index++) {
      VectorScores.addSquaredNorms(
          batches[index],
          panels[index],
          sign,
          centroids.roundingMargin,
          limits,
          offset + index * WIDTH);
    }
  }

  private void multiplySelected(EncodedCentroids centroids, int count) {
    Multiplier multiplier = centroids.multiplier;
    for (int fromIndex = 0; fromIndex < count; fromIndex += MAX_ROW_COUNT) {
      int rowCount = Math.min(MAX_ROW_COUNT, count - fromIndex);
      multiplier.loadRows(centroids, rows, fromIndex, rowCount);
      for (int index = 0; index < panels.length; index++) {
        ScoreBatch batch = batches[index];
        multiplier.multiplyRows(
            centroids, rows, fromIndex, rowCount, batch.buffer, rows.productAddress);
        long negativeRows =
            VectorGaps.computeGaps(batch, panels[index], fromIndex, rowCount, index, panels.length);
        if (negativeRows != 0) {
          batch.reserveCandidates();
          VectorScores.addCandidates(batch, panels[index], centroids, fromIndex, negativeRows);
        }
      }
    }
  }
}
