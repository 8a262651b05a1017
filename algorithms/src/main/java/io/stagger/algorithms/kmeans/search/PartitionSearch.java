package io.stagger.algorithms.kmeans.search;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.EncodedCentroids;
import io.stagger.algorithms.kmeans.kernel.GroupBounds;
import io.stagger.algorithms.kmeans.kernel.GroupScreen;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.kernel.NetDrifts;
import io.stagger.algorithms.kmeans.kernel.Panel;
import io.stagger.algorithms.kmeans.kernel.PanelBounds;
import io.stagger.algorithms.kmeans.kernel.PanelScreen;
import io.stagger.algorithms.kmeans.kernel.Projection;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nearest centroid of each row of a partition. Its encoded panels and their bounds are
 * caches: it recomputes whichever is missing. Not thread-safe.
 */
public final class PartitionSearch {
  /** Bounds that fail for a larger share of the centroids are given up for a better row order. */
  private static final double MAX_FAILED_SHARE = 0.85;

  /** If a larger share of the products of prefixes needs whole products, a search omits them. */
  private static final double MAX_SURVIVOR_SHARE = 0.5;

  /**
   * After a search with a smaller share of all scores, renewing panels would mostly test bounds.
   */
  private static final double MIN_RENEWED_PANEL_SHARE = 0.1;

  /** An unblocked distance costs as much as computing this many scores in float32, not in int8. */
  private static final int SCORES_PER_DISTANCE = 16;

  /** Up to this many unblocked distances a row cost less than reading float32 panels. */
  private static final int FREE_DISTANCES_PER_ROW = 3;

  /** How a search uses bounds. */
  public enum Pruning {
    /** It multiplies every centroid and keeps no bounds. */
    OFF,
    /** It keeps bounds, but the labels so far say little about the rows. */
    UNSORTED,
    /** It also sorts the rows into coherent groups, if it has no useful bounds. */
    PRESORTED,
    /** The same, but the order is final. */
    SORTED
  }

  private final PointRows rows;
  private final SearchContext context;
  private final int[] labels;
  private final int groupRowCount;
  private final int groupCount;
  private final boolean cachesPanels;

  /** The row of each column of each panel. Repetitions of one row fill whole panels. */
  private final int[] order;

  private Multiplier multiplier;
  private SoftReference<Panel[]> cachedPanels = new SoftReference<>(null);
  private SoftReference<@Nullable GroupBounds[]> cachedBounds = new SoftReference<>(null);
  private SoftReference<@Nullable PanelBounds[]> cachedPanelBounds = new SoftReference<>(null);
  private boolean hasLabels;
  private boolean isSorted;

  /** The share of all scores that the last search computed. */
  private double lastShare;

  public PartitionSearch(PointRows rows, SearchContext context) {
    this(rows, context, true);
  }

  private PartitionSearch(PointRows rows, SearchContext context, boolean cachesPanels) {
    this.cachesPanels = cachesPanels;
    this.rows = rows;
    this.context = context;
    labels = new int[rows.getRowCount()];
    order = new int[Math.ceilDiv(labels.length, Panel.MAX_WIDTH) * Panel.MAX_WIDTH];
    Arrays.setAll(order, index -> Math.min(index, labels.length - 1));
    groupRowCount = context.shape.getGroupRowCount();
    groupCount = Math.ceilDiv(order.length, groupRowCount);
    multiplier = context.fastestMultiplier;
  }

  /** Returns the labels of {@code rows}, as {@link #updateLabels} would, without any cache. */
  public static int[] findLabelsOnce(
      PointRows rows, SearchContext context, long modelId, Centroids centroids) {
    PartitionSearch search = new PartitionSearch(rows, context, false);
    search.updateLabels(modelId, centroids, Pruning.OFF);
    return search.labels;
  }

  /** Returns the labels without copying them. */
  public int[] getLabels() {
    return labels;
  }

  /** Starts the next search from those {@code hints} that are not negative. Bounds stay valid. */
  public void suggestLabels(int[] hints) {
    for (int row = 0; row < labels.length; row++) {
      if (hints[row] >= 0) {
        labels[row] = hints[row];
        hasLabels = true;
      }
    }
  }

  /**
   * Returns the share of all scores that it computed.
   *
   * @param modelId identifies {@code centroids} on every worker, and is greater for a later round
   */
  public double updateLabels(long modelId, Centroids centroids, Pruning pruning) {
    if (labels.length == 0 || centroids.getCount() == 1) {
      return 0;
    }
    boolean isPruned = pruning != Pruning.OFF && context.shape.canPrune();
    CentroidIndex index = context.acquireIndex(modelId, centroids, isPruned, rows);
    SearchScratch scratch = context.acquireScratch(rows);
    Pass pass = new Pass(index, scratch);
    if (isPruned) {
      // Even without bounds, since an index retains its predecessor until then.
      index.getDrifts();
    }
    pass.prepareCaches(isPruned ? pruning : Pruning.OFF);
    for (int group = 0; group < groupCount; ) {
      group += pass.searchGroups(group);
      if (pass.isTooCoarse()) {
        multiplier = context.floatMultiplier;
        cachedPanels.clear();
        cachedPanelBounds.clear();
        context.releaseScratch(scratch);
        context.releaseIndex(index);
        return updateLabels(modelId, centroids, pruning);
      }
    }
    hasLabels = true;
    context.releaseScratch(scratch);
    context.releaseIndex(index);
    lastShare = (double) pass.scoreCount / order.length / centroids.getCount();
    return lastShare;
  }

  /** Encodes the panels before the first search, if the context has sampled enough points. */
  public void cachePanels() {
    if (labels.length == 0 || cachedPanels.get() != null || !context.chooseEncoding(rows)) {
      return;
    }
    boolean encodesRemainders = canEncodeRemainders();
    Panel[] panels = admitPanels(encodesRemainders);
    if (panels != null) {
      SearchScratch scratch = context.acquireScratch(rows);
      for (int index = 0; index < panels.length; index++) {
        panels[index] = createPanel(encodesRemainders);
        scratch.encodePanel(rows, order, index * WIDTH, multiplier, panels[index]);
      }
      context.releaseScratch(scratch);
    }
  }

  /**
   * Renews the bounds that the next model will probably break, so that its search has less to
   * multiply. The arguments must be those of the last search. Returns the share of all scores that
   * it computed.
   */
  public double renewExpiringBounds(long modelId, Centroids centroids) {
    @Nullable GroupBounds[] bounds = cachedBounds.get();
    // Encoding the panels would cost more than the renewal saves.
    if (bounds == null || cachedPanels.get() == null) {
      return 0;
    }
    @Nullable PanelBounds[] panelBounds = cachedPanelBounds.get();
    if (panelBounds != null && lastShare < MIN_RENEWED_PANEL_SHARE) {
      return 0;
    }
    CentroidIndex index = context.acquireIndex(modelId, centroids, true, rows);
    SearchScratch scratch = context.acquireScratch(rows);
    Pass pass = new Pass(index, scratch);
    pass.findPanels();
    pass.bounds = bounds;
    pass.setPanelBounds(panelBounds);
    for (int group = 0; group < groupCount; ) {
      group += pass.renewGroups(group);
    }
    context.releaseScratch(scratch);
    context.releaseIndex(index);
    return (double) pass.scoreCount / order.length / centroids.getCount();
  }

  /** Returns the encoded size of the row order and the bounds. */
  public long computeBoundBytes() {
    return sumBoundBytes(GroupBounds::computeEncodedBytes);
  }

  /** {@code groupBytes} takes the centroid count and the row count of a group. */
  private long sumBoundBytes(IntBinaryOperator groupBytes) {
    long byteCount = 1 + (long) order.length * Integer.BYTES;
    for (int group = 0; group < groupCount; group++) {
      byteCount += groupBytes.applyAsInt(context.shape.centroidCount(), getRowCount(group));
    }
    return byteCount;
  }

  /** Appends {@link #computeBoundBytes} to {@code target}, or nothing if there are no bounds. */
  public void writeBounds(ByteBuffer target) {
    @Nullable GroupBounds[] bounds = cachedBounds.get();
    if (bounds == null || Arrays.asList(bounds).contains(null)) {
      return;
    }
    target.put((byte) (isSorted ? 1 : 0)).asIntBuffer().put(order);
    target.position(target.position() + order.length * Integer.BYTES);
    for (GroupBounds groupBounds : bounds) {
      Objects.requireNonNull(groupBounds).writeTo(target);
    }
  }

  /** Continues from the bounds of another search of the same rows, on any worker. */
  public void readBounds(ByteBuffer source) {
    isSorted = source.get() != 0;
    int[] oldOrder = order.clone();
    source.asIntBuffer().get(order);
    source.position(source.position() + order.length * Integer.BYTES);
    if (!Arrays.equals(order, oldOrder)) {
      cachedPanels.clear();
    }
    @Nullable GroupBounds[] bounds = findBounds();
    for (int group = 0; bounds != null && group < groupCount; group++) {
      GroupBounds restored = createBounds(group);
      restored.readFrom(source);
      bounds[group] = restored;
    }
  }

  /** Returns null if the budget has no room for bounds. */
  private @Nullable GroupBounds @Nullable [] findBounds() {
    @Nullable GroupBounds[] bounds = cachedBounds.get();
    if (bounds != null) {
      return bounds;
    }
    cachedBounds =
        context.budget.admitCache(
            new GroupBounds[groupCount], sumBoundBytes(GroupBounds::computeMemoryBytes));
    return cachedBounds.get();
  }

  /** Returns null if they would not pay, or if the budget has no room for them. */
  private @Nullable PanelBounds @Nullable [] findPanelBounds() {
    if (cachedPanelBounds.get() == null
        && multiplier.prefersPanelBounds()
        && context.findProjection(multiplier) != null) {
      cachedPanelBounds =
          context.budget.admitOptionalCache(
              new PanelBounds[groupCount], sumBoundBytes(PanelBounds::computeMemoryBytes));
    }
    return cachedPanelBounds.get();
  }

  /** Returns the array for the cached panels, or null if the budget has no room for them. */
  private Panel @Nullable [] admitPanels(boolean encodesRemainders) {
    int panelCount = order.length / WIDTH;
    long panelBytes =
        Panel.estimateBytes(multiplier, encodesRemainders, context.findProjection(multiplier));
    cachedPanels =
        context.budget.admitEvictableCache(new Panel[panelCount], panelCount * panelBytes);
    return cachedPanels.get();
  }

  private boolean hasRemainders() {
    return context.hasRemainders(multiplier);
  }

  private boolean canEncodeRemainders() {
    return hasRemainders() && context.budget.isAmple();
  }

  private Panel createPanel(boolean encodesRemainders) {
    return new Panel(multiplier, encodesRemainders, context.findProjection(multiplier));
  }

  private GroupBounds createBounds(int group) {
    SearchShape shape = context.shape;
    return new GroupBounds(shape.centroidCount(), getRowCount(group), shape.renewsBounds());
  }

  private int getRowCount(int group) {
    return Math.min(groupRowCount, order.length - group * groupRowCount);
  }

  /** One search, which keeps the caches reachable. */
  private final class Pass {
    private final CentroidIndex index;
    private final SearchScratch scratch;
    private final GroupScreen screen;
    private final EncodedCentroids encoding;
    private final @Nullable Projection projection;
    private final int centroidCount;
    private final boolean encodesRemainders;

    /** Without a cache, all groups share the panels of one. */
    private Panel[] panels = new Panel[groupRowCount / WIDTH];

    private @Nullable GroupBounds @Nullable [] bounds;
    private @Nullable PanelBounds @Nullable [] panelBounds;

    /** Whether each row is read for the float32 distance to its label. */
    private boolean limitsThresholds;

    private boolean isPanelCacheAdmitted;
    private boolean hasPanels;
    private long scoreCount;
    private long distanceCount;

    /** Whether {@link #labels} may have the nearest of some dropped candidates of this group. */
    private boolean hasOverflowed;

    // The pairs of a panel and a centroid whose prefixes were multiplied, and those that survived.
    private long prefixCount;
    private long survivorCount;

    Pass(CentroidIndex index, SearchScratch scratch) {
      this.index = index;
      this.scratch = scratch;
      screen = scratch.screen();
      encodesRemainders = canEncodeRemainders();
      projection = context.findProjection(multiplier);
      centroidCount = index.centroids.getCount();
      encoding = index.getEncoding(multiplier, hasRemainders(), projection, scratch.encoder());
    }

    void prepareCaches(Pruning pruning) {
      bounds = pruning == Pruning.OFF ? null : findBounds();
      findPanels();
      if (bounds != null && isPanelCacheAdmitted) {
        setPanelBounds(findPanelBounds());
      } else {
        cachedPanelBounds.clear();
      }
      limitsThresholds =
          bounds != null && projection != null && multiplier.isCoarse() && rows.isResident();
      boolean isTiled = rows.getDimensionCount() <= RowOrder.MAX_TILED_DIMENSION_COUNT;
      boolean canSort = isTiled || (pruning != Pruning.UNSORTED && hasLabels);
      if (bounds == null || isSorted || !canSort || centroidCount <= 4 * Panel.MAX_WIDTH) {
        return;
      }
      GroupBounds sample = bounds[groupCount / 2];
      if (sample != null
          && countFailures(groupCount / 2, sample) <= MAX_FAILED_SHARE * centroidCount) {
        return;
      }
      for (GroupBounds groupBounds : bounds) {
        if (groupBounds != null) {
          groupBounds.clear();
        }
      }
      isSorted = isTiled || pruning == Pruning.SORTED;
      if (isTiled) {
        RowOrder.sortByPosition(rows, order);
        hasPanels = false;
      } else {
        sortByScore();
      }
    }

    private int countFailures(int group, GroupBounds groupBounds) {
      loadGroups(group, 1);
      if (usesPanelBounds()) {
        return screen
            .getPanelScreen()
            .countFailures(encoding, index.getDrifts(), findBlockBounds(group, 1).getFirst());
      }
      screen.screenLabels(encoding);
      return screen.countFailures(encoding, index.getDrifts(), groupBounds);
    }

    private void sortByScore() {
      float[] scores = new float[order.length];
      float[] norms = new float[order.length];
      for (int group = 0; group < groupCount; group++) {
        loadGroups(group, 1);
        screen.screenLabels(encoding);
        screen.copyThresholds(scores, group * groupRowCount);
        screen.copyNorms(norms, group * groupRowCount);
      }
      int[] newIndexes =
          context.shape.sortsByLabel()
              ? RowOrder.sortByScoreAndLabel(scores, groupRowCount, createBisection())
              : RowOrder.sortByScore(scores);
      if (panelBounds != null) {
        RowOrder.sortGroupsByNorm(newIndexes, norms, groupRowCount);
      }
      int[] oldOrder = order.clone();
      for (int oldIndex = 0; oldIndex < order.length; oldIndex++) {
        order[newIndexes[oldIndex]] = oldOrder[oldIndex];
      }
      hasPanels = isPanelCacheAdmitted;
      if (hasPanels) {
        Panel.permuteColumns(panels, newIndexes, multiplier);
      }
    }

    private CentroidBisection createBisection() {
      int[] columnLabels = Arrays.stream(order).map(row -> labels[row]).toArray();
      return new CentroidBisection(
          index.centroids, context.estimator.scale(), columnLabels, groupRowCount);
    }

    private void findPanels() {
      Panel[] cached = cachedPanels.get();
      hasPanels = cached != null;
      if (cached == null && cachesPanels) {
        cached = admitPanels(encodesRemainders);
      }
      isPanelCacheAdmitted = cached != null;
      panels = cached == null ? panels : cached;
    }

    /** Returns whether int8 leaves so many candidates that float32 would be faster. */
    boolean isTooCoarse() {
      // The allowance is that of all rows, so that a few unusual panels do not decide.
      long freeCount = (long) FREE_DISTANCES_PER_ROW * labels.length;
      return distanceCount > scoreCount / SCORES_PER_DISTANCE + freeCount && multiplier.isCoarse();
    }

    /** Searches one group or one block from {@code firstGroup}. Returns the number of groups. */
    int searchGroups(int firstGroup) {
      int loadedCount = countLoadedGroups(firstGroup);
      Panel[] loadedPanels = loadGroups(firstGroup, loadedCount);
      boolean usesPrefixes = loadPrefixesIfUseful();
      int count = centroidCount;
      int firstIndex = firstGroup * groupRowCount;
      hasOverflowed = false;
      screen.setOverflowHandler((panel, columns) -> {
        hasOverflowed = true;
        chooseLabels(screen.getBatch(panel), columns, firstIndex + panel * WIDTH);
      });
      if (limitsThresholds && usesPrefixes) {
        limitThresholdsToLabels(firstIndex, loadedPanels.length * WIDTH);
      }
      if (bounds == null) {
        screen.screenRange(encoding, 0, centroidCount);
      } else if (usesPanelBounds()) {
        List<PanelBounds> block = findBlockBounds(firstGroup, loadedCount);
        count = screen.getPanelScreen().screenFailures(encoding, index.getDrifts(), block);
      } else {
        screen.screenLabels(encoding);
        count = screen.screenFailures(encoding, index.getDrifts(), findUnrefinedBounds(firstGroup));
      }
      // The screen outlives this search, and must not keep its caches reachable.
      screen.setOverflowHandler(null);
      recordProducts(loadedPanels.length, count, usesPrefixes);
      for (int panel = 0; panel < loadedPanels.length; panel++) {
        ScoreBatch batch = screen.getBatch(panel);
        int columns = batch.findAmbiguousColumns(loadedPanels[panel], encoding);
        chooseLabels(batch, columns, firstIndex + panel * WIDTH);
      }
      return loadedCount;
    }

    /** Renews one group or one block from {@code firstGroup}. Returns the number of groups. */
    int renewGroups(int firstGroup) {
      int loadedCount = countLoadedGroups(firstGroup);
      int panelCount = loadGroups(firstGroup, loadedCount).length;
      boolean usesPrefixes = loadPrefixesIfUseful();
      NetDrifts drifts = index.getDrifts();
      int count =
          usesPanelBounds()
              ? screen
                  .getPanelScreen()
                  .renewExpiringBounds(encoding, drifts, findBlockBounds(firstGroup, loadedCount))
              : screen.renewExpiringBounds(encoding, drifts, findUnrefinedBounds(firstGroup));
      recordProducts(panelCount, count, usesPrefixes);
      return loadedCount;
    }

    /** Float32 distances spare each gap the int8 error of its threshold. */
    private void limitThresholdsToLabels(int firstIndex, int rowCount) {
      DistanceEstimator estimator = context.estimator;
      float[] limits = new float[rowCount];
      for (int column = 0; column < rowCount; column++) {
        int row = order[firstIndex + column];
        rows.copyRow(row, scratch.point(), 0);
        limits[column] =
            estimator.computeUpperBound(
                estimator.estimateDistance(
                    scratch.point(), 0, index.centroids.getValues(), labels[row]));
      }
      screen.limitThresholds(encoding, limits);
    }

    private int countLoadedGroups(int firstGroup) {
      return usesPanelBounds()
          ? Math.min(groupCount - firstGroup, PanelScreen.MAX_BLOCK_ROW_COUNT / groupRowCount)
          : 1;
    }

    private boolean usesPanelBounds() {
      return panelBounds != null && screen.hasPanelScreen() && arePrefixesUseful();
    }

    /** Admission does not count a thread's memory for blocks, so it comes from the budget. */
    void setPanelBounds(@Nullable PanelBounds @Nullable [] newBounds) {
      panelBounds = newBounds;
      long byteCount = PanelScreen.computeMemoryBytes(centroidCount, rows.getDimensionCount());
      if (newBounds != null
          && !screen.hasPanelScreen()
          && context.budget.reserveBytesFor(screen, byteCount)) {
        screen.createPanelScreen();
      }
    }

    /** Requires a loaded group, whose norms give new bounds their range. */
    private GroupBounds findGroupBounds(int group) {
      GroupBounds groupBounds = Objects.requireNonNull(bounds)[group];
      if (groupBounds == null) {
        groupBounds = createBounds(group);
        bounds[group] = groupBounds;
      }
      groupBounds.chooseRangeIfEmpty(
          screen.getMaxNorm() * screen.getMaxNorm() + index.medianSquaredNorm);
      return groupBounds;
    }

    /** Returns bounds that the caller may change without regard to surpluses. */
    private GroupBounds findUnrefinedBounds(int group) {
      if (panelBounds != null) {
        panelBounds[group] = null;
      }
      return findGroupBounds(group);
    }

    private List<PanelBounds> findBlockBounds(int firstGroup, int count) {
      List<PanelBounds> block = new ArrayList<>();
      for (int group = firstGroup; group < firstGroup + count; group++) {
        GroupBounds groupBounds = findGroupBounds(group);
        PanelBounds refined = Objects.requireNonNull(panelBounds)[group];
        if (refined == null) {
          refined = new PanelBounds(groupBounds, getRowCount(group));
          panelBounds[group] = refined;
        }
        refined.attachTo(groupBounds);
        block.add(refined);
      }
      return block;
    }

    private boolean arePrefixesUseful() {
      return projection != null && survivorCount <= MAX_SURVIVOR_SHARE * prefixCount;
    }

    private boolean loadPrefixesIfUseful() {
      if (!arePrefixesUseful()) {
        return false;
      }
      screen.loadPrefixes(Objects.requireNonNull(projection));
      return true;
    }

    private void recordProducts(int panelCount, int multipliedCount, boolean usesPrefixes) {
      prefixCount += usesPrefixes ? (long) multipliedCount * panelCount : 0;
      survivorCount += screen.getSurvivorCount();
      scoreCount += (long) multipliedCount * panelCount * WIDTH;
    }

    private void chooseLabels(ScoreBatch batch, int columns, int firstIndex) {
      distanceCount +=
          scratch.nearest().chooseLabels(batch, columns, index.centroids, rows, order, firstIndex);
      for (int column = 0; column < WIDTH; column++) {
        int row = order[firstIndex + column];
        labels[row] =
            hasOverflowed ? chooseNearer(row, batch.labels[column]) : batch.labels[column];
      }
    }

    /** Applies the reference rule to the label of {@code row} and to {@code centroid}. */
    private int chooseNearer(int row, int centroid) {
      rows.copyRow(row, scratch.point(), 0);
      double distance = index.centroids.computeSquaredDistance(centroid, scratch.point());
      double labelDistance = index.centroids.computeSquaredDistance(labels[row], scratch.point());
      if (distance == labelDistance) {
        return Math.min(centroid, labels[row]);
      }
      return distance < labelDistance ? centroid : labels[row];
    }

    /** Puts the panels and labels of {@code count} groups in the screen, and returns the panels. */
    private Panel[] loadGroups(int firstGroup, int count) {
      int rowCount = Math.min(count * groupRowCount, order.length - firstGroup * groupRowCount);
      Panel[] groupPanels = new Panel[rowCount / WIDTH];
      screen.reserveBatches(groupPanels.length);
      for (int panel = 0; panel < groupPanels.length; panel++) {
        int firstIndex = firstGroup * groupRowCount + panel * WIDTH;
        groupPanels[panel] = loadPanel(firstIndex);
        int[] batchLabels = screen.getBatch(panel).labels;
        for (int column = 0; column < WIDTH; column++) {
          batchLabels[column] = labels[order[firstIndex + column]];
        }
      }
      screen.loadGroup(groupPanels, multiplier);
      return groupPanels;
    }

    private Panel loadPanel(int firstIndex) {
      int panelIndex = firstIndex / WIDTH % panels.length;
      if (panels[panelIndex] == null) {
        panels[panelIndex] = createPanel(encodesRemainders);
      }
      if (!hasPanels) {
        scratch.encodePanel(rows, order, firstIndex, multiplier, panels[panelIndex]);
      }
      return panels[panelIndex];
    }
  }
}
