package io.stagger.worker.dataset;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * The far edges of a unit, in a stable order by target.
 *
 * @param values the value of each edge, with the sign bit set at the end of a row
 * @param targetBytes the section of the rows' targets
 */
record FarRows(int[] values, MemorySegment targetBytes, int rowCount) {
  private static final int MAX_DIGIT_BITS = 12;

  /**
   * Sorts the first {@code count} of the non-negative {@code values} by their {@code targets}. Each
   * pair is packed into one word for a radix sort. Overwrites both arrays.
   */
  static FarRows sortEdges(long[] targets, int[] values, int count) {
    long allTargetBits = 0;
    int allValueBits = 0;
    for (int edge = 0; edge < count; edge++) {
      allTargetBits |= targets[edge];
      allValueBits |= values[edge];
    }
    int targetBits = Long.SIZE - Long.numberOfLeadingZeros(allTargetBits);
    int valueBits = Integer.SIZE - Integer.numberOfLeadingZeros(allValueBits);
    if (targetBits + valueBits >= Long.SIZE) {
      return sortByRanks(targets, values, count);
    }
    for (int edge = 0; edge < count; edge++) {
      targets[edge] = targets[edge] << valueBits | values[edge];
    }
    long[] words = targets;
    long[] spareWords = new long[count];
    int digitBits = Math.ceilDiv(targetBits, Math.max(1, Math.ceilDiv(targetBits, MAX_DIGIT_BITS)));
    for (int shift = valueBits; shift < valueBits + targetBits; shift += digitBits) {
      long[] input = words;
      words = sortByDigit(input, count, shift, digitBits, spareWords);
      spareWords = input;
    }
    return createRows(values, words, unpackWords(words, count, valueBits, values));
  }

  private static FarRows createRows(int[] values, long[] rowTargets, int rowCount) {
    Varints.Writer output = new Varints.Writer();
    for (int row = 0; row < rowCount; row++) {
      output.writeVarint(rowTargets[row] - (row == 0 ? 0 : rowTargets[row - 1]));
    }
    return new FarRows(values, output.toSegment(), rowCount);
  }

  /** A rank has at most 31 bits, so it fits in a word beside any value. */
  private static FarRows sortByRanks(long[] targets, int[] values, int count) {
    long[] distinctTargets = Arrays.stream(targets, 0, count).sorted().distinct().toArray();
    for (int edge = 0; edge < count; edge++) {
      targets[edge] = Arrays.binarySearch(distinctTargets, targets[edge]);
    }
    return createRows(
        sortEdges(targets, values, count).values, distinctTargets, distinctTargets.length);
  }

  private static long[] sortByDigit(long[] words, int count, int shift, int bits, long[] output) {
    int mask = (1 << bits) - 1;
    int[] cursors = new int[mask + 2];
    for (int index = 0; index < count; index++) {
      cursors[((int) (words[index] >>> shift) & mask) + 1]++;
    }
    GraphBlockWriter.accumulateCounts(cursors);
    for (int index = 0; index < count; index++) {
      output[cursors[(int) (words[index] >>> shift) & mask]++] = words[index];
    }
    return output;
  }

  /**
   * Returns the row count, and stores the rows' targets at the start of {@code words}. Has no
   * branch on the end of a row, which is unpredictable.
   */
  private static int unpackWords(long[] words, int count, int valueBits, int[] values) {
    int rowCount = 0;
    for (int edge = 0; edge < count; edge++) {
      long target = words[edge] >>> valueBits;
      long nextTarget = edge + 1 < count ? words[edge + 1] >>> valueBits : target + 1;
      int endsRow = (int) ((target - nextTarget) >>> 63);
      values[edge] = (int) (words[edge] - (target << valueBits)) | endsRow << 31;
      words[rowCount] = target;
      rowCount += endsRow;
    }
    return rowCount;
  }
}
