package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Multiplier.MAX_ROW_COUNT;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Screens the centroids for a <em>group</em> of panels. They share their bounds, and each batch of
 * gathered centroids. Not thread-safe.
 */
public final class GroupScreen {
  public static final int MAX_GROUP_ROW_COUNT = 256;

  /** Survivors that are not deferred lower the thresholds, so they wait for no whole batch. */
  private static final int MIN_IMMEDIATE_COUNT = 12;

  /** Takes the candidates of a panel that has no capacity for more, before they are dropped. */
  public interface OverflowHandler {
    /**
     * The batch is as after {@link ScoreBatch#findAmbiguousColumns}, which gave {@code columns}.
     */
    void handleOverflow(int panelIndex, int columns);
  }

  final RowBatch rows;

  /** Grows for the first block of a {@link PanelScreen}. */
  ScoreBatch[] batches = new ScoreBatch[0];

  // For each slot of the GroupBounds: its growth and its drifts.
  final float[] growths = new float[GroupBounds.SLOT_COUNT];
  final int[][] drifts = new int[GroupBounds.SLOT_COUNT][];

  float maxNorm;

  final float[] distanceLimits = new float[PanelScreen.MAX_BLOCK_ROW_COUNT];
  private final int[] labels = new int[MAX_GROUP_ROW_COUNT + 1];

  /** 1 for the labels that {@link #screenLabels} has seen, and else 0. */
  private final byte[] isLabel;

  private int labelCount;
  private boolean usesPrefixes;
  private boolean findsCandidates;
  private int survivorCount;
  Panel[] panels = new Panel[0];
  private final int dimensionCount;
  private final PanelBuffer remainderBuffer;
  private @Nullable OverflowHandler overflowHandler;
  private @Nullable PanelScreen panelScreen;

  /** During an overflow, the other panels still need the loaded {@link #rows}. */
  private @Nullable RowBatch overflowRows;

  public GroupScreen(int centroidCount, int dimensionCount) {
    rows = new RowBatch(centroidCount, dimensionCount);
    this.dimensionCount = dimensionCount;
    isLabel = new byte[centroidCount];
    remainderBuffer = new PanelBuffer(Math.ceilDiv(dimensionCount, Integer.BYTES));
    reserveBatches(MAX_GROUP_ROW_COUNT / WIDTH);
  }

  /** Makes room for {@code panelCount} panels. */
  public void reserveBatches(int panelCount) {
    for (int index = batches.length; index < panelCount; index++) {
      batches = Arrays.copyOf(batches, index + 1);
      batches[index] = new ScoreBatch(rows, remainderBuffer, dimensionCount);
    }
  }

  public ScoreBatch getBatch(int panelIndex) {
    return batches[panelIndex];
  }

  public boolean hasPanelScreen() {
    return panelScreen != null;
  }

  public void createPanelScreen() {
    panelScreen = new PanelScreen(this, isLabel.length);
  }

  /** Returns the screen for {@link PanelBounds}. Requires {@link #createPanelScreen}. */
  public PanelScreen getPanelScreen() {
    return Objects.requireNonNull(panelScreen);
  }

  /** Without a handler, the caller must check {@link ScoreBatch#hasCapacity} for each screening. */
  public void setOverflowHandler(@Nullable OverflowHandler handler) {
    overflowHandler = handler;
  }

  /** Returns the largest norm of the group. */
  public float getMaxNorm() {
    return maxNorm;
  }

  /** Starts on {@code group}, with infinite thresholds and no candidates. */
  public void loadGroup(Panel[] group, Multiplier multiplier) {
    panels = group;
    maxNorm = 0;
    usesPrefixes = false;
    findsCandidates = true;
    survivorCount = 0;
    multiplier.prepareThread();
    for (int index = 0; index < group.length; index++) {
      multiplier.loadPanel(group[index], batches[index].buffer);
      Arrays.fill(batches[index].thresholds, Float.POSITIVE_INFINITY);
      batches[index].candidateCount = 0;
      maxNorm = Math.max(maxNorm, group[index].maxNorm);
    }
  }

  /** Makes this group multiply prefixes first. Its panels and the centroids must have them. */
  public void loadPrefixes(Projection projection) {
    usesPrefixes = true;
    for (int index = 0; index < panels.length; index++) {
      projection.multiplier.loadPanel(getPrefix(index), batches[index].prefixBuffer);
    }
  }

  /** Returns the number of pairs of a panel and a centroid that their prefixes did not exclude. */
  public int getSurvivorCount() {
    return survivorCount;
  }

  /** Screens the group's distinct {@link ScoreBatch#labels}, which gives the first thresholds. */
  public void screenLabels(EncodedCentroids centroids) {
    screenLabels(centroids, 0, panels.length);
  }

  /** Screens the labels of a range of the panels, for those panels. */
  void screenLabels(EncodedCentroids centroids, int fromPanel, int toPanel) {
    labelCount = 0;
    for (int index = fromPanel; index < toPanel; index++) {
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
      for (int index = fromPanel; index < toPanel; index++) {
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

  /** Copies the norms of the points to {@code norms[offset...]}. */
  public void copyNorms(float[] norms, int offset) {
    for (int index = 0; index < panels.length; index++) {
      System.arraycopy(panels[index].norms, 0, norms, offset + index * WIDTH, WIDTH);
    }
  }

  /**
   * Finds the candidates among the centroids from {@code fromCentroid}, a multiple of {@link
   * Panel#MAX_WIDTH}, to before {@code toCentroid}.
   */
  public void screenRange(EncodedCentroids centroids, int fromCentroid, int toCentroid) {
    int toVector = Math.ceilDiv(toCentroid, LANES);
    Arrays.fill(rows.failureMasks, fromCentroid / LANES, toVector, (1 << LANES) - 1);
    if (usesPrefixes && VectorShapes.HAS_COMPRESS) {
      selectFailures(centroids, fromCentroid / LANES, toVector);
      screenWithDeferral(centroids, toCentroid - fromCentroid);
    } else {
      screenSelected(centroids, fromCentroid / LANES, toVector, toCentroid - fromCentroid);
    }
  }

  /**
   * Sets the thresholds so that they exclude only centroids beyond the scaled squared distances
   * {@code limits}, by more than twice the error of a float32 distance. Further columns get none.
   */
  public void limitThresholds(EncodedCentroids centroids, float[] limits) {
    float margin = 4 * centroids.roundingMargin;
    for (int row = 0; row < panels.length * WIDTH; row++) {
      Panel panel = panels[row / WIDTH];
      float norm = panel.norms[row % WIDTH];
      float limit = row < limits.length ? limits[row] : 0;
      batches[row / WIDTH].thresholds[row % WIDTH] =
          limit + margin * (limit + norm * norm) - panel.squaredNorms[row % WIDTH];
    }
  }

  /** Makes each centroid within {@code limits} a candidate, not only the nearest ones. */
  public void screenWithinLimits(EncodedCentroids centroids, float[] limits) {
    limitThresholds(centroids, limits);
    float[] thresholds = new float[panels.length * WIDTH];
    copyThresholds(thresholds, 0);
    // One product chooses all of its candidates before they lower a threshold.
    for (int first = 0; first < centroids.capacity; first += Panel.MAX_WIDTH) {
      screenRange(centroids, first, Math.min(centroids.capacity, first + Panel.MAX_WIDTH));
      for (int index = 0; index < panels.length; index++) {
        System.arraycopy(thresholds, index * WIDTH, batches[index].thresholds, 0, WIDTH);
      }
    }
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
    screenSelected(centroids, 0, Math.ceilDiv(centroids.capacity, LANES), count);
    VectorBounds.storeGaps(rows, bounds, slot, count);
    for (int index = 0; index < labelCount; index++) {
      bounds.entries[labels[index]] = 0;
    }
    if (bounds.renewedMasks.length > 0) {
      recordRenewed(bounds.renewedMasks);
    }
    // Lower thresholds keep every bound valid.
    computeDistanceLimits(centroids, -1, bounds.references, slot * panels.length * WIDTH);
    bounds.modelIds[slot] = netDrifts.getModelId();
    return labelCount + count;
  }

  /**
   * Renews the bounds that will probably fail in the next model, unless {@link #screenFailures} has
   * just done so in this one. Finds no candidates. Returns the number of centroids that it
   * multiplied.
   */
  public int renewExpiringBounds(
      EncodedCentroids centroids, NetDrifts netDrifts, GroupBounds bounds) {
    int slot = bounds.findSlot(netDrifts.getModelId());
    if (slot == GroupBounds.NO_SLOT) {
      return 0;
    }
    int rowCount = panels.length * WIDTH;
    System.arraycopy(bounds.references, slot * rowCount, distanceLimits, 0, rowCount);
    prepareRenewal(centroids);
    loadSlots(netDrifts, bounds, netDrifts::forecastEntries);
    int vectorCount = Math.ceilDiv(centroids.capacity, LANES);
    VectorBounds.findFailures(this, bounds, GroupBounds.NO_SLOT, centroids.capacity);
    int count = 0;
    for (int vector = 0; vector < vectorCount; vector++) {
      if (vector < bounds.renewedMasks.length) {
        rows.failureMasks[vector] &= ~bounds.renewedMasks[vector];
      }
      count += Integer.bitCount(rows.failureMasks[vector]);
    }
    screenSelected(centroids, 0, vectorCount, count);
    VectorBounds.storeGaps(rows, bounds, slot, count);
    return count;
  }

  /** Takes the thresholds from {@link #distanceLimits}, which must be a slot's references. */
  void prepareRenewal(EncodedCentroids centroids) {
    // A gap from a threshold above the reference less |x|^2 is a valid level of this slot.
    limitThresholds(centroids, distanceLimits);
    findsCandidates = false;
  }

  private void recordRenewed(short[] renewedMasks) {
    for (int vector = 0; vector < renewedMasks.length; vector++) {
      renewedMasks[vector] = (short) rows.failureMasks[vector];
    }
    for (int index = 0; index < labelCount; index++) {
      renewedMasks[labels[index] / LANES] |= (short) (1 << (labels[index] % LANES));
    }
  }

  /** Sets the growth of each slot up to the {@link #distanceLimits}, and its drifts. */
  private void loadSlots(NetDrifts netDrifts, GroupBounds bounds, IntFunction<int[]> entriesByAge) {
    int rowCount = panels.length * WIDTH;
    for (int slot = 0; slot < GroupBounds.SLOT_COUNT; slot++) {
      int age = netDrifts.findAge(bounds.modelIds[slot]);
      growths[slot] = computeGrowth(bounds, age, slot * rowCount, 0, rowCount);
      drifts[slot] = entriesByAge.apply(Math.max(0, age));
    }
  }

  /** Returns the growth of a range of the rows, from references of a model that has {@code age}. */
  float computeGrowth(
      GroupBounds bounds, int age, int referenceOffset, int firstRow, int rowCount) {
    return age < 0
        ? Float.POSITIVE_INFINITY
        : VectorScores.computeMaxRise(
            bounds.references, referenceOffset, distanceLimits, firstRow, rowCount);
  }

  private int findFailures(
      EncodedCentroids centroids, NetDrifts netDrifts, GroupBounds bounds, int rebasedSlot) {
    computeDistanceLimits(centroids, 1, distanceLimits, 0);
    loadSlots(netDrifts, bounds, netDrifts::getEntries);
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
  void computeDistanceLimits(EncodedCentroids centroids, int sign, float[] limits, int offset) {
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

  Panel getPrefix(int panelIndex) {
    return Objects.requireNonNull(panels[panelIndex].prefix);
  }

  /** Returns the encoding that is multiplied first. */
  private EncodedCentroids getFirstEncoding(EncodedCentroids centroids) {
    return usesPrefixes ? Objects.requireNonNull(centroids.prefixes) : centroids;
  }

  /** Selects the centroids in a range of the failure masks. */
  private void selectFailures(EncodedCentroids centroids, int fromVector, int toVector) {
    float norm = 0;
    float residual = 0;
    for (int index = 0; index < panels.length; index++) {
      Panel panel = usesPrefixes ? getPrefix(index) : panels[index];
      norm = Math.max(norm, panel.maxNorm);
      residual = Math.max(residual, panel.maxResidual);
    }
    VectorBounds.listFailures(
        rows, getFirstEncoding(centroids), norm, residual, fromVector, toVector);
  }

  /** Screens the {@code count} centroids in a range of the failure masks. */
  private void screenSelected(EncodedCentroids centroids, int fromVector, int toVector, int count) {
    EncodedCentroids first = getFirstEncoding(centroids);
    selectFailures(centroids, fromVector, toVector);
    for (int fromIndex = 0; fromIndex < count; fromIndex += MAX_ROW_COUNT) {
      int rowCount = Math.min(MAX_ROW_COUNT, count - fromIndex);
      first.multiplier.loadRows(first, rows, fromIndex, rowCount);
      if (usesPrefixes) {
        screenPrefixes(first, fromIndex, rowCount);
        screenSurvivors(centroids, fromIndex + rowCount < count ? MAX_ROW_COUNT : 1);
      } else {
        for (int index = 0; index < panels.length; index++) {
          screenPanel(centroids, index, fromIndex, rowCount, index, panels.length);
        }
      }
    }
  }

  /** The loaded rows' gaps cover {@code gapPanelCount} panels, among which this has an index. */
  private void screenPanel(
      EncodedCentroids centroids,
      int panelIndex,
      int fromIndex,
      int rowCount,
      int gapPanelIndex,
      int gapPanelCount) {
    ScoreBatch batch = batches[panelIndex];
    Panel panel = panels[panelIndex];
    centroids.multiplier.multiplyRows(
        centroids, rows, fromIndex, rowCount, batch.buffer, rows.productAddress);
    long negativeRows =
        VectorGaps.computeGaps(batch, panel, fromIndex, rowCount, gapPanelIndex, gapPanelCount);
    if (negativeRows != 0 && findsCandidates) {
      batch.reserveCandidates();
      VectorScores.addCandidates(batch, panel, centroids, fromIndex, negativeRows);
      if (!batch.hasCapacity(0)) {
        flushCandidates(centroids, panelIndex);
      }
    }
  }

  private void flushCandidates(EncodedCentroids centroids, int panelIndex) {
    if (overflowRows == null) {
      overflowRows = new RowBatch(0, dimensionCount);
    }
    ScoreBatch batch = batches[panelIndex];
    int columns = batch.findAmbiguousColumns(panels[panelIndex], centroids, overflowRows);
    Objects.requireNonNull(overflowHandler).handleOverflow(panelIndex, columns);
    batch.candidateCount = 0;
  }

  private void screenPrefixes(EncodedCentroids prefixes, int fromIndex, int rowCount) {
    for (int index = 0; index < panels.length; index++) {
      ScoreBatch batch = batches[index];
      prefixes.multiplier.multiplyRows(
          prefixes, rows, fromIndex, rowCount, batch.prefixBuffer, rows.productAddress);
      batch.addSurvivors(
          fromIndex,
          VectorGaps.computePrefixGaps(
              batch, getPrefix(index), fromIndex, rowCount, index, panels.length));
    }
  }

  /** Screens {@code count} selected centroids by their prefixes, and computes no gaps. */
  private void screenWithDeferral(EncodedCentroids centroids, int count) {
    EncodedCentroids prefixes = getFirstEncoding(centroids);
    for (int index = 0; index < panels.length; index++) {
      Arrays.fill(batches[index].getDeferred().minScores, Float.POSITIVE_INFINITY);
    }
    for (int fromIndex = 0; fromIndex < count; fromIndex += MAX_ROW_COUNT) {
      int rowCount = Math.min(MAX_ROW_COUNT, count - fromIndex);
      prefixes.multiplier.loadRows(prefixes, rows, fromIndex, rowCount);
      boolean isFlushDue = fromIndex + rowCount == count;
      for (int index = 0; index < panels.length; index++) {
        ScoreBatch batch = batches[index];
        prefixes.multiplier.multiplyRows(
            prefixes, rows, fromIndex, rowCount, batch.prefixBuffer, rows.productAddress);
        Panel prefix = getPrefix(index);
        long negativeRows = VectorGaps.findNegativeRows(batch, prefix, fromIndex, rowCount);
        batch.addSurvivors(
            fromIndex, VectorSurvivors.deferRows(batch, prefix, fromIndex, negativeRows));
        isFlushDue |= batch.getDeferred().isFull();
      }
      screenSurvivors(centroids, isFlushDue ? 1 : MIN_IMMEDIATE_COUNT);
      if (isFlushDue) {
        screenDeferred(centroids);
      }
    }
  }

  /** The panels advance together, so that a centroid which several need is still in the cache. */
  private void screenDeferred(EncodedCentroids centroids) {
    for (int index = 0; index < panels.length; index++) {
      VectorSurvivors.filterEntries(batches[index].getDeferred(), batches[index].thresholds);
    }
    int[] positions = new int[panels.length];
    while (true) {
      int nextPanel = -1;
      int minIndex = Integer.MAX_VALUE;
      for (int index = 0; index < panels.length; index++) {
        DeferredSurvivors deferred = batches[index].getDeferred();
        if (positions[index] < deferred.survivorCount
            && deferred.indexes[positions[index]] < minIndex) {
          minIndex = deferred.indexes[positions[index]];
          nextPanel = index;
        }
      }
      if (nextPanel < 0) {
        return;
      }
      DeferredSurvivors deferred = batches[nextPanel].getDeferred();
      int rowCount = Math.min(MAX_ROW_COUNT, deferred.survivorCount - positions[nextPanel]);
      screenWholeVectors(centroids, nextPanel, deferred.indexes, positions[nextPanel], rowCount);
      positions[nextPanel] += rowCount;
    }
  }

  /** Multiplies the whole vectors of each panel's survivors, while it has {@code minCount}. */
  private void screenSurvivors(EncodedCentroids centroids, int minCount) {
    for (int index = 0; index < panels.length; index++) {
      ScoreBatch batch = batches[index];
      while (batch.survivorCount >= minCount) {
        int rowCount = Math.min(MAX_ROW_COUNT, batch.survivorCount);
        screenWholeVectors(centroids, index, batch.survivors, 0, rowCount);
        for (int row = 0; row < rowCount; row++) {
          int survivor = batch.survivors[row];
          rows.gapBits[survivor] =
              Math.min(rows.gapBits[survivor], rows.gapBits[rows.spareIndex + row]);
        }
        batch.survivorCount -= rowCount;
        System.arraycopy(batch.survivors, rowCount, batch.survivors, 0, batch.survivorCount);
      }
    }
  }

  /** Screens the selected centroids {@code indexes[offset...]} as the spare batch. */
  private void screenWholeVectors(
      EncodedCentroids centroids, int panelIndex, int[] indexes, int offset, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      rows.selected[rows.spareIndex + row] = rows.selected[indexes[offset + row]];
    }
    screenSpareBatch(centroids, panelIndex, rowCount);
  }

  /** Multiplies the whole vectors of the ascending centroids from {@link RowBatch#spareIndex}. */
  void screenSpareBatch(EncodedCentroids centroids, int panelIndex, int rowCount) {
    int spareIndex = rows.spareIndex;
    Panel panel = panels[panelIndex];
    for (int row = 0; row < rowCount; row++) {
      int centroid = rows.selected[spareIndex + row];
      rows.factors[spareIndex + row] = centroids.factors[centroid];
      rows.bases[spareIndex + row] =
          centroids.computeBase(centroid, panel.maxNorm, panel.maxResidual);
    }
    centroids.multiplier.loadRows(centroids, rows, spareIndex, rowCount);
    screenPanel(centroids, panelIndex, spareIndex, rowCount, 0, 1);
    survivorCount += rowCount;
  }
}
