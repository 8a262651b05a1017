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

  // For each slot of the GroupBounds: a vector of its growth, and its drifts.
  final int[] growthBits = new int[GroupBounds.SLOT_COUNT * LANES];

  final int[][] drifts = new int[GroupBounds.SLOT_COUNT][];

  float maxNorm;
  float maxResidual;

  private final float[] distanceLimits = new float[MAX_GROUP_ROW_COUNT];
  private Panel[] panels = new Panel[0];

  public GroupScreen(int centroidCount, int dimensionCount) {
    rows = new RowBatch(centroidCount, dimensionCount);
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

  /** Sets each threshold from the score of that column's {@link ScoreBatch#labels label}. */
  public void scoreLabels(EncodedCentroids centroids) {
    for (int index = 0; index < panels.length; index++) {
      ScoreBatch batch = batches[index];
      System.arraycopy(batch.labels, 0, rows.selected, 0, WIDTH);
      centroids.multiplier.loadRows(centroids, rows, 0, WIDTH);
      centroids.multiplier.multiplyRows(
          centroids, rows, 0, WIDTH, batch.buffer, rows.productAddress);
      VectorScores.setThresholds(batch, panels[index], centroids);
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

  /** Returns the number of centroids that {@link #screenFailures} would multiply. */
  public int countFailures(EncodedCentroids centroids, NetDrifts netDrifts, GroupBounds bounds) {
    return findFailures(centroids, netDrifts, bounds, GroupBounds.NO_SLOT);
  }

  /**
   * Finds the candidates among the centroids whose bound fails, and renews those bounds. Requires
   * {@link #scoreLabels}. Returns the number of centroids that it multiplied.
   */
  public int screenFailures(EncodedCentroids centroids, NetDrifts netDrifts, GroupBounds bounds) {
    int slot = bounds.chooseSlot(netDrifts);
    int count = findFailures(centroids, netDrifts, bounds, slot);
    VectorBounds.listFailures(this, centroids, 0, Math.ceilDiv(centroids.capacity, LANES));
    multiplySelected(centroids, count);
    VectorBounds.storeGaps(rows, bounds, slot, count);
    // Lower thresholds keep every bound valid.
    computeDistanceLimits(centroids, -1, bounds.references[slot]);
    bounds.modelIds[slot] = netDrifts.getModelId();
    return count;
  }

  private int findFailures(
      EncodedCentroids centroids, NetDrifts netDrifts, GroupBounds bounds, int rebasedSlot) {
    computeDistanceLimits(centroids, 1, distanceLimits);
    for (int slot = 0; slot < GroupBounds.SLOT_COUNT; slot++) {
      int age = netDrifts.findAge(bounds.modelIds[slot]);
      float growth =
          age < 0
              ? Float.POSITIVE_INFINITY
              : VectorScores.computeMaxRise(bounds.references[slot], distanceLimits);
      Arrays.fill(growthBits, slot * LANES, (slot + 1) * LANES, Float.floatToRawIntBits(growth));
      drifts[slot] = netDrifts.getEntries(Math.max(0, age));
    }
    bounds.prefetchLevels();
    return VectorBounds.findFailures(this, bounds, rebasedSlot, centroids.capacity);
  }

  /** Adds |x|^2 to each threshold, rounded up if {@code sign} is 1, and down if it is -1. */
  private void computeDistanceLimits(EncodedCentroids centroids, int sign, float[] limits) {
    for (int index = 0; index < panels.length; index++) {
      VectorScores.addSquaredNorms(
          batches[index], panels[index], sign, centroids.roundingMargin, limits, index * WIDTH);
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
            VectorGaps.lowerLaneMinima(batch, panels[index], fromIndex, rowCount, index == 0);
        if (negativeRows != 0) {
          batch.reserveCandidates();
          VectorScores.addCandidates(batch, panels[index], centroids, fromIndex, negativeRows);
        }
      }
      VectorGaps.reduceRows(rows, fromIndex, rowCount);
    }
  }
}
