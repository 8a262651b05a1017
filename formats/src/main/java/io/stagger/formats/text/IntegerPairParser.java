package io.stagger.formats.text;

import io.stagger.formats.IdSigns;
import io.stagger.formats.edge.EdgeBatch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Parses lines of the form {@code integer separator integer}, eight bytes at a time in a long. It
 * stops at any other line, and the general parser accepts or rejects that one.
 */
final class IntegerPairParser {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ZEROS = 0x3030303030303030L;
  private static final long ZEROS_AND_LINE_FEED = 0x0A30303030303030L;
  private static final int MAX_LOW_DIGIT_COUNT = 7;

  /** No change of the low digits of such an id can overflow. */
  private static final int MAX_SAFE_DIGIT_COUNT = 18;

  private static final long MAX_UNSIGNED_PREFIX = Long.divideUnsigned(-1, 10_000);
  private static final long[] POWERS_OF_TEN = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };

  private IntegerPairParser() {}

  /** Moves lines from {@code lines} to {@code batch}, and returns whether there was any. */
  static boolean parseLines(
      LineBuffer lines, byte separator, boolean isTargetFirst, EdgeBatch batch) {
    long[] firstIds = isTargetFirst ? batch.targets : batch.sources;
    long[] secondIds = isTargetFirst ? batch.sources : batch.targets;
    IdSigns signs = batch.idSigns;
    byte[] bytes = lines.getBytes();
    int limit = lines.getLimit();
    int position = lines.getPosition();
    int firstRow = batch.count;
    int row = firstRow;
    // The previous line's source and separator: their length, and masked copies of two words.
    int prefixLength = Integer.MAX_VALUE;
    long head = 0;
    long headMask = 0;
    long tail = 0;
    long tailMask = 0;
    for (; row < EdgeBatch.CAPACITY && position < limit; row++) {
      long first = (long) WORDS.get(bytes, position);
      long second = (long) WORDS.get(bytes, position + 8);
      if (prefixLength <= 16 && (((first ^ head) & headMask) | ((second ^ tail) & tailMask)) == 0) {
        firstIds[row] = firstIds[row - 1];
      } else {
        prefixLength = parseId(bytes, position, firstIds, row, signs) - position + 1;
        if (prefixLength == 1 || bytes[position + prefixLength - 1] != separator) {
          break;
        }
        head = first;
        tail = second;
        headMask = prefixLength >= 8 ? -1 : ~(-1L << (8 * prefixLength));
        tailMask = prefixLength <= 8 ? 0 : -1L >>> (128 - 8 * prefixLength);
      }
      int middle = position + prefixLength - 1;
      int end = parseId(bytes, middle + 1, secondIds, row, signs);
      int lineFeed = bytes[end] == '\r' ? end + 1 : end;
      if (end == middle + 1 || bytes[lineFeed] != '\n' || lineFeed >= limit) {
        break;
      }
      int lineLength = lineFeed + 1 - position;
      position = lineFeed + 1;
      // The first digit is part of the common start, so that it is no leading zero.
      int digitCount = Math.min(end - middle - 2, MAX_LOW_DIGIT_COUNT);
      if (row > firstRow
          && firstIds[row] == firstIds[row - 1]
          && lineFeed == end
          && bytes[middle + 1] != '-'
          && end - middle <= MAX_SAFE_DIGIT_COUNT
          && lineLength > Long.BYTES
          && lineLength - 1 - digitCount <= 2 * Long.BYTES) {
        int maxCount = Math.min(EdgeBatch.CAPACITY - 1 - row, (limit - position) / lineLength);
        int count =
            parseSimilarLines(
                bytes, position, lineLength, digitCount, secondIds, row + 1, maxCount);
        for (int endRow = row + count; row != endRow; row++) {
          firstIds[row + 1] = firstIds[row];
        }
        position += count * lineLength;
      }
    }
    lines.setPosition(position);
    batch.count = row;
    return row > firstRow;
  }

  /**
   * Parses the lines from {@code start} that differ from the previous one only in its last {@code
   * digitCount} digits, as the links within a site do. Returns their count.
   */
  private static int parseSimilarLines(
      byte[] bytes, int start, int lineLength, int digitCount, long[] ids, int row, int maxCount) {
    int commonLength = lineLength - 1 - digitCount;
    long headMask = commonLength >= 8 ? -1 : ~(-1L << (8 * commonLength));
    long tailMask = commonLength <= 8 ? 0 : -1L >>> (128 - 8 * commonLength);
    long head = (long) WORDS.get(bytes, start - lineLength);
    long tail = (long) WORDS.get(bytes, start - lineLength + 8);
    // The last word of a line, with its digits as numbers and all other bytes as 0.
    long endMask = -1L << (8 * (MAX_LOW_DIGIT_COUNT - digitCount));
    long previousEnd = ((long) WORDS.get(bytes, start - 8) ^ ZEROS_AND_LINE_FEED) & endMask;
    long highPart = ids[row - 1] - convertDigits(previousEnd << 8, 8);
    int count = 0;
    for (int position = start; count != maxCount; position += lineLength) {
      long end =
          ((long) WORDS.get(bytes, position + lineLength - 8) ^ ZEROS_AND_LINE_FEED) & endMask;
      long mismatch =
          (((long) WORDS.get(bytes, position) ^ head) & headMask)
              | (((long) WORDS.get(bytes, position + 8) ^ tail) & tailMask)
              | (((end + 0x7F76767676767676L) | end) & 0x8080808080808080L);
      if (mismatch != 0) {
        break;
      }
      ids[row + count++] = highPart + convertDigits(end << 8, 8);
    }
    return count;
  }

  /**
   * Returns the index after the id, or {@code start} if {@link Fields#parseInteger} may reject it.
   * The general parser takes the first id that {@code signs} do not cover, and records its sign.
   */
  private static int parseId(byte[] bytes, int start, long[] ids, int row, IdSigns signs) {
    // No branch depends on the random sign of a hash.
    int signLength = signs == IdSigns.NEGATIVE ? (((bytes[start] & 0xFF) ^ '-') - 1) >>> 31 : 0;
    int position = start + signLength;
    long word = (long) WORDS.get(bytes, position) ^ ZEROS;
    int length = countDigits(word);
    if ((word & 0xFF) == 0 ? length + signLength > 1 : length == 0) {
      return start;
    }
    long id;
    if (length < 8) {
      id = convertDigits(word, length);
    } else {
      id = convertDigits(word, 8);
      word = (long) WORDS.get(bytes, position += 8) ^ ZEROS;
      length = countDigits(word);
      if (length == 8) {
        id = id * POWERS_OF_TEN[8] + convertDigits(word, 8);
        word = (long) WORDS.get(bytes, position += 8) ^ ZEROS;
        length = countDigits(word);
        // A 20th digit fits only after a smaller prefix than that of 2^64.
        if (length > 3 + ((id - MAX_UNSIGNED_PREFIX) >>> 63)) {
          return start;
        }
      }
      id = id * POWERS_OF_TEN[length] + convertDigits(word, length);
      if (signs != IdSigns.UNSIGNED && id < 0) {
        return start;
      }
    }
    ids[row] = (id ^ -signLength) + signLength;
    return position + length;
  }

  /** Counts the leading bytes below 10. A carry only reaches bytes after the first other one. */
  private static int countDigits(long word) {
    return Long.numberOfTrailingZeros(((word + 0x7676767676767676L) | word) & 0x8080808080808080L)
        >>> 3;
  }

  /** Returns the number in the first {@code length} bytes, by merging neighbors three times. */
  private static long convertDigits(long word, int length) {
    int halfShift = 32 - 4 * length;
    long digits = word << halfShift << halfShift;
    long pairs = ((digits * (1 + (10 << 8))) >>> 8) & 0x00FF00FF00FF00FFL;
    long quads = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000FFFF0000FFFFL;
    return (quads * (1 + (10_000L << 32))) >>> 32;
  }
}
