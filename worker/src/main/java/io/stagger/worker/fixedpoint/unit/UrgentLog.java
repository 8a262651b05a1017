package io.stagger.worker.fixedpoint.unit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The unsent urgent changes of one source, by destination unit and in the order of their arrival.
 * Its operations take time in proportion to their entries. Thread-safe; the getters never block.
 */
final class UrgentLog {
  /** An entry is two elements: its accumulator position and local index, then its change. */
  private final @Nullable LongArrayList[] entriesByUnit;

  private final double[] norms;
  private final CachedSum totalNorm;

  UrgentLog(int unitCount) {
    entriesByUnit = new LongArrayList[unitCount];
    norms = new double[unitCount];
    totalNorm = new CachedSum(() -> SectionCodec.sumMagnitudes(norms, 0, unitCount));
  }

  /** Returns the L1 norm of the entries for {@code unit}. */
  double getChange(int unit) {
    return norms[unit];
  }

  double getTotalChange() {
    return totalNorm.getSum();
  }

  /** Appends the first {@code count} of {@code changes}, each for the far row in {@code rows}. */
  synchronized void addChanges(SlowEdges.FarRows farRows, int[] rows, double[] changes, int count) {
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      double change = changes[index];
      if (change != 0) {
        int unit = farRows.units()[row];
        LongArrayList entries = entriesByUnit[unit];
        if (entries == null) {
          entries = new LongArrayList();
          entriesByUnit[unit] = entries;
        }
        entries.add((long) farRows.positions()[row] << Integer.SIZE | farRows.vertices()[row]);
        entries.add(Double.doubleToRawLongBits(change));
        norms[unit] += Math.abs(change);
      }
    }
    totalNorm.invalidate();
  }

  /**
   * Moves the entries for {@code unit} to {@code codec}, with local indexes as their positions.
   * Returns the accumulator position of each.
   */
  synchronized int[] takeChanges(int unit, SectionCodec codec) {
    LongArrayList entries = entriesByUnit[unit];
    if (entries == null) {
      return new int[0];
    }
    int[] positions = new int[entries.size() / 2];
    codec.reserveEntries(positions.length);
    long[] elements = entries.elements();
    for (int entry = 0; entry < positions.length; entry++) {
      positions[entry] = (int) (elements[2 * entry] >>> Integer.SIZE);
      codec.getPositions()[entry] = (int) elements[2 * entry];
      codec.getValues()[entry] = Double.longBitsToDouble(elements[2 * entry + 1]);
    }
    entries.clear();
    norms[unit] = 0;
    totalNorm.invalidate();
    return positions;
  }

  synchronized void clear() {
    Arrays.fill(entriesByUnit, null);
    Arrays.fill(norms, 0);
    totalNorm.invalidate();
  }
}
