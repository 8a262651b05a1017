package io.stagger.worker.fixedpoint.kernel;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Divides the bands of a matrix into hot ones, which still change much, and cold ones. */
final class BandActivity {
  /** A residual circulates in a cycle, so a band stays hot for this many full rounds. */
  private static final byte HOT_PASS_COUNT = 3;

  private final BandSet allBands;
  private final byte[] remainingHotPasses;
  private BandSet hotBands;
  private @Nullable BitSet hotRows;

  private double coldChange = Double.POSITIVE_INFINITY;

  BandActivity(BandSet allBands) {
    this.allBands = allBands;
    hotBands = allBands;
    remainingHotPasses = new byte[allBands.bands().length];
  }

  BandSet getAll() {
    return allBands;
  }

  BandSet getHot() {
    return hotBands;
  }

  boolean isHotRow(int row) {
    if (hotRows == null) {
      hotRows = new BitSet();
      hotBands.forEachRow(hotRows::set);
    }
    return hotRows.get(row);
  }

  /** Returns the total change of the cold bands in the last full pass. */
  double getColdChange() {
    return coldChange;
  }

  /** Follows a full pass. A band becomes hot if its change per work exceeds the threshold. */
  void classifyBands(double threshold) {
    EdgeMatrix matrix = allBands.matrix();
    float[] changes = allBands.changes();
    IntArrayList hot = new IntArrayList();
    long hotWork = 0;
    double change = 0;
    for (int band = 0; band < changes.length; band++) {
      long work = matrix.getWork(band, band + 1);
      if (changes[band] > threshold * (double) work) {
        remainingHotPasses[band] = HOT_PASS_COUNT;
      }
      if (remainingHotPasses[band] > 0) {
        remainingHotPasses[band]--;
        hot.add(band);
        hotWork += work;
      } else {
        change += changes[band];
      }
    }
    coldChange = change;
    hotRows = null;

    hotBands = new BandSet(matrix, hot.toIntArray(), new float[hot.size()], hotWork);
  }
}
