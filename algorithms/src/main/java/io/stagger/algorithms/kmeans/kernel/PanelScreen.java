package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.GroupBounds.SLOT_COUNT;
import static io.stagger.algorithms.kmeans.kernel.Multiplier.MAX_ROW_COUNT;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Screens with a bound for each panel, which multiplies only the centroids that fail for its own
 * points. In late rounds, those are under half of its group's failures.
 *
 * <p>Each panel must then gather its own centroids, which would be limited by the memory bandwidth.
 * So the {@link GroupScreen} loads a <em>block</em> of several groups, and all of its panels take
 * turns on one {@link BoundTile} of centroids in the L2 cache. Whole vectors would evict that tile,
 * so the survivors of the prefixes wait for a full batch.
 *
 * <p>Requires a multiplier that {@link Multiplier#prefersPanelBounds}, and loaded prefixes. Not
 * thread-safe.
 */
public final class PanelScreen {
  public static final int MAX_BLOCK_ROW_COUNT = 512;
  static final int MAX_PANEL_COUNT = MAX_BLOCK_ROW_COUNT / WIDTH;

  /** A leading half must give a gap of this many units, since a smaller one soon fails again. */
  private static final int MIN_GAP_UNIT_COUNT = 48;

  private final GroupScreen screen;
  private final RowBatch rows;
  private final BoundTile tile = new BoundTile();
  private final HalfScreen halves;

  /** For each panel, the growth of each slot, repeated to fill a vector. */
  private final float[][] growths = new float[MAX_PANEL_COUNT][LANES];

  /** For each group and slot, the entries of {@link NetDrifts}. */
  private final int[][][] drifts = new int[MAX_PANEL_COUNT][SLOT_COUNT][];

  /** The labels of the block's rows. An overflow changes those of a batch. */
  private final int[] labels = new int[MAX_BLOCK_ROW_COUNT];

  /** For each centroid, a bit for each panel that has screened it among its {@link #labels}. */
  private final int[] labelMasks;

  /** For each panel, the ascending centroids that their prefixes have not excluded. */
  private final int[][] survivors = new int[MAX_PANEL_COUNT][BoundTile.MAX_LENGTH + MAX_ROW_COUNT];

  private final int[] survivorCounts = new int[MAX_PANEL_COUNT];

  PanelScreen(GroupScreen screen, int centroidCount) {
    this.screen = screen;
    rows = screen.rows;
    halves = new HalfScreen(screen, tile);
    labelMasks = new int[centroidCount];
  }

  /**
   * Returns an upper bound on what this adds to a {@link GroupScreen}: the buffers and candidates
   * of a block's further panels, the labels' masks, and a tile.
   */
  public static long computeMemoryBytes(int centroidCount, int dimensionCount) {
    long rowCount = MAX_BLOCK_ROW_COUNT - GroupScreen.MAX_GROUP_ROW_COUNT;
    long wordsPerRow = 2L * (dimensionCount + ScoreBatch.MAX_CANDIDATE_COUNT);
    return (rowCount * wordsPerRow + centroidCount) * Integer.BYTES;
  }

  /** Returns the mean number of a panel's bounds that fail. The block must be one group. */
  public int countFailures(EncodedCentroids centroids, NetDrifts netDrifts, PanelBounds bounds) {
    screenLabels(centroids);
    loadSlots(netDrifts, List.of(bounds));
    int count = 0;
    for (int first = 0; first < centroids.capacity; first += BoundTile.MAX_LENGTH) {
      tile.setRange(first, centroids.capacity);
      VectorPanelBounds.loadEntries(tile, bounds.group, drifts[0]);
      for (int panel = 0; panel < bounds.panelCount; panel++) {
        count += findFailures(bounds, panel, panel, false);
      }
    }
    return count / screen.panels.length;
  }

  /**
   * Finds the candidates among the labels and the centroids whose bound fails, and renews those
   * bounds. Returns the mean number of centroids that a panel multiplied.
   */
  public int screenFailures(
      EncodedCentroids centroids, NetDrifts netDrifts, List<PanelBounds> block) {
    screenLabels(centroids);
    loadSlots(netDrifts, block);
    int[] slots = block.stream().mapToInt(bounds -> bounds.group.chooseSlot(netDrifts)).toArray();
    int count = screenTiles(centroids, netDrifts, block, slots, false);
    // Lower thresholds keep every bound valid.
    screen.computeDistanceLimits(centroids, -1, screen.distanceLimits, 0);
    for (int group = 0, firstRow = 0; group < slots.length; group++) {
      GroupBounds bounds = block.get(group).group;
      int rowCount = block.get(group).panelCount * WIDTH;
      System.arraycopy(
          screen.distanceLimits, firstRow, bounds.references, slots[group] * rowCount, rowCount);
      bounds.modelIds[slots[group]] = netDrifts.getModelId();
      firstRow += rowCount;
    }
    return count;
  }

  /** Is {@link GroupScreen#renewExpiringBounds}, and returns the mean count of a panel. */
  public int renewExpiringBounds(
      EncodedCentroids centroids, NetDrifts netDrifts, List<PanelBounds> block) {
    int[] slots = new int[block.size()];
    for (int group = 0, firstRow = 0; group < slots.length; group++) {
      GroupBounds bounds = block.get(group).group;
      slots[group] = bounds.findSlot(netDrifts.getModelId());
      if (slots[group] == GroupBounds.NO_SLOT) {
        return 0;
      }
      int rowCount = block.get(group).panelCount * WIDTH;
      System.arraycopy(
          bounds.references, slots[group] * rowCount, screen.distanceLimits, firstRow, rowCount);
      firstRow += rowCount;
    }
    screen.prepareRenewal(centroids);
    clearLabelMasks();
    loadSlots(netDrifts, block);
    return screenTiles(centroids, netDrifts, block, slots, true);
  }

  /** Gives each panel its first thresholds and distance limits. */
  private void screenLabels(EncodedCentroids centroids) {
    clearLabelMasks();
    for (int panel = 0; panel < screen.panels.length; panel++) {
      System.arraycopy(screen.batches[panel].labels, 0, labels, panel * WIDTH, WIDTH);
      for (int label : screen.batches[panel].labels) {
        labelMasks[label] |= 1 << panel;
      }
      screen.screenLabels(centroids, panel, panel + 1);
    }
    screen.computeDistanceLimits(centroids, 1, screen.distanceLimits, 0);
  }

  private void clearLabelMasks() {
    for (int label : labels) {
      labelMasks[label] = 0;
    }
  }

  /** Sets the growths up to the screen's distance limits, and the drifts. */
  private void loadSlots(NetDrifts netDrifts, List<PanelBounds> block) {
    for (int group = 0, firstPanel = 0; group < block.size(); group++) {
      PanelBounds bounds = block.get(group);
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        int age = netDrifts.findAge(bounds.group.modelIds[slot]);
        drifts[group][slot] = netDrifts.getEntries(Math.max(0, age));
        for (int panel = 0; panel < bounds.panelCount; panel++) {
          int offset = (slot * bounds.panelCount + panel) * WIDTH;
          float growth =
              screen.computeGrowth(bounds.group, age, offset, (firstPanel + panel) * WIDTH, WIDTH);
          for (int lane = slot; lane < LANES; lane += SLOT_COUNT) {
            growths[firstPanel + panel][lane] = growth;
          }
        }
      }
      firstPanel += bounds.panelCount;
    }
  }

  /** Multiplies the failures, and stores their bounds in the {@code slots} of the groups. */
  private int screenTiles(
      EncodedCentroids centroids,
      NetDrifts netDrifts,
      List<PanelBounds> block,
      int[] slots,
      boolean isRenewal) {
    EncodedCentroids prefixes = Objects.requireNonNull(centroids.prefixes);
    PanelBounds firstBounds = block.getFirst();
    // First bounds mostly meet the largest steps of a job, which no gap would outlast.
    halves.loadBlock(
        prefixes, firstBounds.group.isEmpty() ? 0 : MIN_GAP_UNIT_COUNT * firstBounds.getUnit());
    Arrays.fill(survivorCounts, 0);
    long count = 0;
    for (int first = 0; first < centroids.capacity; first += BoundTile.MAX_LENGTH) {
      tile.setRange(first, centroids.capacity);
      halves.loadTile(prefixes);
      if (isRenewal) {
        VectorPanelBounds.loadForecast(tile, netDrifts.forecastEntries(0));
      }
      boolean isLastTile = first + BoundTile.MAX_LENGTH >= centroids.capacity;
      for (int group = 0, firstPanel = 0; group < block.size(); group++) {
        PanelBounds bounds = block.get(group);
        VectorPanelBounds.loadEntries(tile, bounds.group, drifts[group]);
        for (int panel = 0; panel < bounds.panelCount; panel++) {
          int failureCount = findFailures(bounds, panel, firstPanel + panel, isRenewal);
          count += failureCount;
          addSurvivors(
              firstPanel + panel,
              halves.screenFailures(
                  prefixes, firstPanel + panel, tile.gapBits[panel], failureCount));
        }
        // A renewal's slot is the newest, so its other bounds need no rebase.
        VectorPanelBounds.storeEntries(
            tile, bounds, slots[group], isRenewal ? SLOT_COUNT : slots[group]);
        for (int panel = 0; panel < bounds.panelCount; panel++) {
          VectorPanelBounds.storeSurpluses(tile, bounds, panel);
          screenSurvivors(
              centroids, bounds, panel, firstPanel + panel, isLastTile ? 1 : MAX_ROW_COUNT);
        }
        firstPanel += bounds.panelCount;
      }
    }
    return (int) (count / screen.panels.length);
  }

  /**
   * Lists the failures of one panel in the tile, and returns their count. It has {@code panel} as
   * its index in its group, and {@code blockPanel} in the block.
   */
  private int findFailures(PanelBounds bounds, int panel, int blockPanel, boolean isRenewal) {
    float maxNorm = screen.panels[blockPanel].maxNorm;
    int count =
        VectorPanelBounds.testPanel(tile, bounds, panel, maxNorm, growths[blockPanel], isRenewal);
    while (count > 0 && tile.failures[count - 1] >= tile.centroidCount) {
      count--;
    }
    return count;
  }

  /** Appends the first {@code count} failures of the tile, apart from the panel's labels. */
  private void addSurvivors(int blockPanel, int count) {
    for (int index = 0; index < count; index++) {
      int centroid = tile.firstCentroid + tile.failures[index];
      survivors[blockPanel][survivorCounts[blockPanel]] = centroid;
      survivorCounts[blockPanel] += 1 - (labelMasks[centroid] >>> blockPanel & 1);
    }
  }

  /**
   * Multiplies the whole vectors of a panel's survivors, while it has {@code minCount}. Their
   * prefixes had no positive gap, so their entries have level 0 and their surpluses are 0.
   */
  private void screenSurvivors(
      EncodedCentroids centroids, PanelBounds bounds, int panel, int blockPanel, int minCount) {
    int[] pending = survivors[blockPanel];
    while (survivorCounts[blockPanel] >= minCount) {
      int rowCount = Math.min(MAX_ROW_COUNT, survivorCounts[blockPanel]);
      System.arraycopy(pending, 0, rows.selected, rows.spareIndex, rowCount);
      screen.screenSpareBatch(centroids, blockPanel, rowCount);
      for (int row = 0; row < rowCount; row++) {
        bounds.setSurplusAboveLevelZero(panel, pending[row], rows.gapBits[rows.spareIndex + row]);
      }
      survivorCounts[blockPanel] -= rowCount;
      System.arraycopy(pending, rowCount, pending, 0, survivorCounts[blockPanel]);
    }
  }
}
