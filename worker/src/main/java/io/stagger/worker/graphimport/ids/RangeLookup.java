package io.stagger.worker.graphimport.ids;

/**
 * Finds the range that contains an index from a table of its high bits, without a binary search.
 */
public final class RangeLookup {
  private static final int ENTRIES_PER_RANGE = 16;

  private final int[] rangeStarts;
  private final int shift;
  private final int[] firstRanges;

  /** Takes the first index of each range, followed by the index count. Ranges may be empty. */
  public RangeLookup(int[] rangeStarts) {
    this.rangeStarts = rangeStarts;
    int lastIndex = rangeStarts[rangeStarts.length - 1] - 1;
    int indexesPerEntry = lastIndex / Math.max(4096, ENTRIES_PER_RANGE * rangeStarts.length);
    shift = Integer.SIZE - Integer.numberOfLeadingZeros(indexesPerEntry);
    firstRanges = new int[(lastIndex >>> shift) + 1];
    for (int entry = 1; entry < firstRanges.length; entry++) {
      firstRanges[entry] = scanRanges(firstRanges[entry - 1], entry << shift);
    }
  }

  public int findRange(int index) {
    return scanRanges(firstRanges[index >>> shift], index);
  }

  public int[] findRanges(int[] indexes) {
    int[] ranges = new int[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      ranges[i] = findRange(indexes[i]);
    }
    return ranges;
  }

  private int scanRanges(int firstRange, int index) {
    int range = firstRange;
    while (index >= rangeStarts[range + 1]) {
      range++;
    }
    return range;
  }
}
