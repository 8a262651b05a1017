package io.stagger.worker.fixedpoint.unit;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One thread's buffer for the entries of a section, with their encoding.
 *
 * <p>A section starts with a byte for its kind and its position encoding, the upper 16 bits of its
 * float64 norm, a varint for the rounding depth of totals, and one for its entry count. The
 * positions follow: nothing if the section is dense, a bitmap up to the last entry, varint gaps, or
 * for urgent changes unordered varints. A bitmap omits its zero bytes: each 64 positions have one
 * byte that marks their other bytes, which follow it.
 *
 * <p>Minima and totals are float64. Compact totals have {@link FloatFormat#COMPACT} values, and
 * their norm bounds their L1 error. Changes come in blocks of 16: a byte for the block's binary
 * exponent below the norm's, then int8 mantissas. Those of urgent changes are int16.
 */
final class SectionCodec {
  static final int CHANGES = 0;
  static final int MINIMA = 1;
  static final int TOTALS = 2;
  static final int URGENT_CHANGES = 3;
  static final int COMPACT_TOTALS = 4;

  private static final int DENSE = 0;
  private static final int BITMAP = 1;
  private static final int GAPS = 2;
  private static final int UNORDERED = 3;

  /** With a greater mean gap, a byte for each gap is smaller than a bitmap. */
  private static final int MAX_BITMAP_GAP = 12;

  private static final int FIXED_HEADER_BYTES = 3;
  private static final int BLOCK_LENGTH = 16;
  private static final int MANTISSA_BITS = 6;
  private static final int URGENT_MANTISSA_BITS = 14;

  /** Keeps a scaled magnitude below 127.5, so that it rounds to an int8. */
  private static final double MANTISSA_MARGIN = 1.005;

  /** Adding it rounds a small number to an integer, which is then in the lowest bits. */
  private static final double ROUNDING_CONSTANT = 0x1.8p52;

  /** A load is faster than the conversion instruction, which has a false dependency. */
  private static final double[] BYTE_VALUES = new double[256];

  private static final ThreadLocal<SectionCodec> INSTANCES =
      ThreadLocal.withInitial(SectionCodec::new);

  static {
    Arrays.setAll(BYTE_VALUES, index -> (byte) index);
  }

  private int[] positions = new int[0];
  private double[] values = new double[0];
  private byte[] bytes = new byte[0];
  private long[] words = new long[0];

  private SectionCodec() {}

  static SectionCodec getThreadInstance() {
    return INSTANCES.get();
  }

  static int readKind(byte[] section) {
    return section[0] >> 2;
  }

  private static boolean isQuantized(int kind) {
    return kind == CHANGES || kind == URGENT_CHANGES;
  }

  static boolean isTotals(int kind) {
    return kind == TOTALS || kind == COMPACT_TOTALS;
  }

  static Rounding readRounding(byte[] section) {
    int kind = readKind(section);
    if (!isTotals(kind)) {
      throw new IllegalArgumentException("a section has kind %d, expected totals".formatted(kind));
    }
    ByteCursor cursor = new ByteCursor(section);
    cursor.skipBytes(FIXED_HEADER_BYTES);
    boolean isCompact = kind == COMPACT_TOTALS;
    return new Rounding(cursor.readVarint(), isCompact ? readNorm(section) : 0, isCompact);
  }

  static double readNorm(byte[] section) {
    return Double.longBitsToDouble((section[1] & 0xFFL) << 56 | (section[2] & 0xFFL) << 48);
  }

  /** Returns the positions of the entries, which ascend unless they are urgent. */
  int[] getPositions() {
    return positions;
  }

  double[] getValues() {
    return values;
  }

  /** Makes room for {@code count} entries, and may discard the present ones. */
  void reserveEntries(int count) {
    if (positions.length <= count) {
      positions = new int[count + count / 4 + 1];
      values = new double[positions.length];
    }
  }

  /**
   * Encodes the first {@code count} entries, whose positions refer to {@code list}. Changes are
   * replaced by their rounding remainders.
   */
  Section encodeSection(TargetList list, int kind, int count) {
    return encodeSection(list, kind, count, new Rounding(0, 0, false));
  }

  /** Encodes the first {@code count} entries as totals that already have {@code rounding}. */
  Section encodeTotals(TargetList list, int count, Rounding rounding) {
    return encodeSection(list, rounding.isCompact() ? COMPACT_TOTALS : TOTALS, count, rounding);
  }

  /** As {@link #encodeSection} for urgent changes, whose positions are local indexes. */
  Section encodeUrgentChanges(int unit, int count) {
    ByteCursor output = writeHeader(URGENT_CHANGES, UNORDERED, count, 0);
    for (int entry = 0; entry < count; entry++) {
      output.writeVarint(positions[entry]);
    }
    int end = writeUrgentChanges(count, output.getOffset());
    return new Section(unit, Section.EXPLICIT, Arrays.copyOf(bytes, end));
  }

  private ByteCursor writeHeader(int kind, int encoding, int count, int depth) {
    int valueBytes = isQuantized(kind) ? 3 : Double.BYTES;
    int maxBytes = Math.multiplyExact(count + 3, ByteCursor.MAX_VARINT_BYTES + valueBytes);
    if (bytes.length < maxBytes) {
      bytes = new byte[maxBytes];
    }
    ByteCursor output = new ByteCursor(bytes);
    bytes[0] = (byte) (kind << 2 | encoding);
    double norm = isQuantized(kind) ? sumMagnitudes(values, 0, count) : count;
    writeNorm(bytes, Double.doubleToRawLongBits(norm));
    output.skipBytes(FIXED_HEADER_BYTES);
    if (isTotals(kind)) {
      output.writeVarint(depth);
    }
    output.writeVarint(count);
    return output;
  }

  private Section encodeSection(TargetList list, int kind, int count, Rounding rounding) {
    int[] addresses = positions;
    if (list.getSource() == Section.EXPLICIT) {
      int[] targets = list.getTargets();
      addresses = new int[count];
      for (int entry = 0; entry < count; entry++) {
        addresses[entry] = targets[positions[entry]];
      }
    }
    int span = addresses[count - 1] + 1;
    int encoding = span == count ? DENSE : span / MAX_BITMAP_GAP < count ? BITMAP : GAPS;
    ByteCursor output = writeHeader(kind, encoding, count, rounding.depth());
    if (encoding == BITMAP) {
      output.skipBytes(writeBitmap(addresses, count, output.getOffset()) - output.getOffset());
    } else if (encoding == GAPS) {
      output.writeGaps(addresses, 0, count, 0, span);
    }
    int end =
        isQuantized(kind)
            ? writeChanges(count, output.getOffset())
            : writeValues(kind, count, output.getOffset(), rounding.error());
    return new Section(list.getUnit(), list.getSource(), Arrays.copyOf(bytes, end));
  }

  /** Uses two sums, because the latency of an addition would limit one. */
  static double sumMagnitudes(double[] terms, int from, int to) {
    double evenSum = 0;
    double oddSum = (to - from) % 2 == 0 ? 0 : Math.abs(terms[to - 1]);
    for (int index = from; index < to - 1; index += 2) {
      evenSum += Math.abs(terms[index]);
      oddSum += Math.abs(terms[index + 1]);
    }
    return evenSum + oddSum;
  }

  /** Returns the end offset. */
  private int writeBitmap(int[] addresses, int count, int firstOffset) {
    int wordCount = (addresses[count - 1] >>> 6) + 1;
    if (words.length < wordCount) {
      words = new long[2 * wordCount];
    }
    long[] bitmap = words;
    Arrays.fill(bitmap, 0, wordCount, 0);
    long bits = 0;
    for (int entry = 0, previousWord = 0; entry < count; entry++) {
      int word = addresses[entry] >>> 6;
      // The word stays in a register, and a mask resets it without a branch.
      bits = (bits & ~(long) ((previousWord - word) >> 31)) | 1L << addresses[entry];
      bitmap[word] = bits;
      previousWord = word;
    }
    byte[] output = bytes;
    int offset = firstOffset;
    for (int word = 0; word < wordCount; word++) {
      int markOffset = offset++;
      int marks = 0;
      for (int index = 0; index < Long.BYTES; index++) {
        int octet = (int) (bitmap[word] >>> (Byte.SIZE * index)) & 0xFF;
        int isStored = -octet >>> 31;
        output[offset] = (byte) octet;
        offset += isStored;
        marks |= isStored << index;
      }
      output[markOffset] = (byte) marks;
    }
    return offset;
  }

  private static void writeNorm(byte[] section, long normBits) {
    section[1] = (byte) (normBits >>> 56);
    section[2] = (byte) (normBits >>> 48);
  }

  private static FloatFormat getFormat(int kind) {
    return kind == COMPACT_TOTALS ? FloatFormat.COMPACT : FloatFormat.EXACT;
  }

  private int writeValues(int kind, int count, int offset, double inputError) {
    double error = inputError + getFormat(kind).writeValues(values, count, bytes, offset);
    if (kind == COMPACT_TOTALS) {
      // The factor covers the rounding of that sum, and the addend rounds its upper 16 bits up.
      writeNorm(bytes, Double.doubleToRawLongBits(error * 1.001) + (1L << 48) - 1);
    }
    return offset + getFormat(kind).computeByteCount(count);
  }

  /** Returns the biased exponent that no block exceeds, given the margin of a mantissa. */
  private static int readMaxExponent(byte[] section) {
    return Math.max(URGENT_MANTISSA_BITS + 1, Math.getExponent(readNorm(section)) + 1024);
  }

  private static double computePowerOfTwo(int biasedExponent) {
    return Double.longBitsToDouble((long) biasedExponent << 52);
  }

  /** Writes the exponent of a block of changes, and returns it. */
  private int writeExponent(int from, int to, int offset, int mantissaBits) {
    int maxExponent = readMaxExponent(bytes);
    int exponent = Math.max(mantissaBits + 1, maxExponent - 255);
    double[] changes = values;
    for (int entry = from; entry != to; entry++) {
      long bits = Double.doubleToRawLongBits(changes[entry] * MANTISSA_MARGIN);
      exponent = Math.max(exponent, (int) (bits >>> 52) & 0x7FF);
    }
    bytes[offset] = (byte) (maxExponent - exponent);
    return exponent;
  }

  private int writeChanges(int count, int firstOffset) {
    double[] changes = values;
    byte[] output = bytes;
    int offset = firstOffset;
    for (int from = 0; from < count; from += BLOCK_LENGTH) {
      int to = Math.min(count, from + BLOCK_LENGTH);
      int exponent = writeExponent(from, to, offset++, MANTISSA_BITS);
      double scale = computePowerOfTwo(exponent - MANTISSA_BITS);
      double inverseScale = computePowerOfTwo(2 * 1023 - exponent + MANTISSA_BITS);
      for (int entry = from; entry != to; entry++) {
        double shifted = changes[entry] * inverseScale + ROUNDING_CONSTANT;
        output[offset++] = (byte) Double.doubleToRawLongBits(shifted);
        changes[entry] -= (shifted - ROUNDING_CONSTANT) * scale;
      }
    }
    return offset;
  }

  /**
   * Rounds toward zero, so a value and its remainder have the norm of the change. In a closed
   * cycle, rounding to the nearest int8 would add more to the residual than a damping of 0.995
   * removes.
   */
  private int writeUrgentChanges(int count, int firstOffset) {
    int offset = firstOffset;
    for (int from = 0; from < count; from += BLOCK_LENGTH) {
      int to = Math.min(count, from + BLOCK_LENGTH);
      int exponent = writeExponent(from, to, offset++, URGENT_MANTISSA_BITS);
      double scale = computePowerOfTwo(exponent - URGENT_MANTISSA_BITS);
      double inverseScale = computePowerOfTwo(2 * 1023 - exponent + URGENT_MANTISSA_BITS);
      for (int entry = from; entry != to; entry++) {
        int mantissa = (int) (values[entry] * inverseScale);
        bytes[offset++] = (byte) mantissa;
        bytes[offset++] = (byte) (mantissa >> Byte.SIZE);
        values[entry] -= mantissa * scale;
      }
    }
    return offset;
  }

  /**
   * Replaces the entries by those of {@code section}, and returns their count.
   *
   * @param positionMap what each position is replaced by, or null to keep the positions
   */
  int decodeEntries(Section section, int @Nullable [] positionMap) {
    byte[] input = section.getBytes();
    ByteCursor cursor = new ByteCursor(input);
    cursor.skipBytes(FIXED_HEADER_BYTES);
    if (isTotals(readKind(input))) {
      int _ = cursor.readVarint();
    }
    int count = cursor.readVarint();
    reserveEntries(count);
    readPositions(input[0] & 3, cursor, count, positionMap);
    int offset = cursor.getOffset();
    switch (readKind(input)) {
      case CHANGES -> readChanges(input, offset, count);
      case URGENT_CHANGES -> readUrgentChanges(input, offset, count);
      default -> getFormat(readKind(input)).readValues(input, offset, values, count);
    }
    return count;
  }

  private void readPositions(
      int encoding, ByteCursor input, int count, int @Nullable [] positionMap) {
    if (encoding == DENSE && positionMap != null) {
      System.arraycopy(positionMap, 0, positions, 0, count);
      return;
    }
    switch (encoding) {
      case DENSE -> listDensePositions(count);
      case BITMAP -> readBitmap(input, count);
      case GAPS -> input.readGaps(positions, count, Integer.MAX_VALUE);
      default -> {
        for (int entry = 0; entry < count; entry++) {
          positions[entry] = input.readVarint();
        }
      }
    }
    if (positionMap != null) {
      mapPositions(count, positionMap);
    }
  }

  private void mapPositions(int count, int[] positionMap) {
    for (int entry = 0; entry < count; entry++) {
      positions[entry] = positionMap[positions[entry]];
    }
  }

  void listDensePositions(int count) {
    for (int entry = 0; entry < count; entry++) {
      positions[entry] = entry;
    }
  }

  private void readBitmap(ByteCursor input, int count) {
    byte[] encoded = input.getBytes();
    int[] decoded = positions;
    int offset = input.getOffset();
    for (int base = 0, entry = 0; entry < count; base += Long.SIZE) {
      long bits = 0;
      for (int marks = encoded[offset++] & 0xFF; marks != 0; marks &= marks - 1) {
        bits |= (encoded[offset++] & 0xFFL) << (Byte.SIZE * Integer.numberOfTrailingZeros(marks));
      }
      for (; bits != 0; bits &= bits - 1) {
        decoded[entry++] = base + Long.numberOfTrailingZeros(bits);
      }
    }
    input.skipBytes(offset - input.getOffset());
  }

  private void readUrgentChanges(byte[] input, int firstOffset, int count) {
    int maxExponent = readMaxExponent(input);
    int offset = firstOffset;
    for (int from = 0; from < count; from += BLOCK_LENGTH) {
      double scale =
          computePowerOfTwo(maxExponent - (input[offset++] & 0xFF) - URGENT_MANTISSA_BITS);
      for (int entry = from, to = Math.min(count, from + BLOCK_LENGTH); entry != to; entry++) {
        values[entry] = scale * ((input[offset] & 0xFF) | (input[offset + 1] << Byte.SIZE));
        offset += 2;
      }
    }
  }

  private void readChanges(byte[] input, int firstOffset, int count) {
    int maxExponent = readMaxExponent(input);
    double[] changes = values;
    int offset = firstOffset;
    for (int from = 0; from < count; from += BLOCK_LENGTH) {
      double scale = computePowerOfTwo(maxExponent - (input[offset++] & 0xFF) - MANTISSA_BITS);
      for (int entry = from, to = Math.min(count, from + BLOCK_LENGTH); entry != to; entry++) {
        changes[entry] = scale * BYTE_VALUES[input[offset++] & 0xFF];
      }
    }
  }
}
