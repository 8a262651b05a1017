package io.stagger.storage.replication;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Removes the unused high bits of little-endian int16 and int32 values without loss, which saves a
 * third of a graph block.
 *
 * <p>A <em>frame</em> is 16 words of 64 bits, whose codes have the same width. The code of a word
 * is its four int16 values in zigzag form, or its two int32 values XOR those of the previous
 * frame's last word, with the sign rotated to the end. A <em>tile</em> is up to 64 frames. The
 * packed form has for each tile a header byte for each frame and then the codes, and ends with the
 * bytes after the last frame.
 */
final class IntegerPacker {
  private static final int FRAME_WORDS = 16;
  private static final int FRAME_BYTES = FRAME_WORDS * Long.BYTES;
  private static final int TILE_FRAMES = 64;
  private static final int SAMPLED_FRAME_COUNT = 64;

  /** In a header, beside the width of a code divided by 4, which is the frame's packed words. */
  private static final int INT32_FLAG = 32;

  private static final long INT16_ONES = 0x0001_0001_0001_0001L;
  private static final long INT32_ONES = 0x0000_0001_0000_0001L;

  private final byte[] headers = new byte[TILE_FRAMES];
  private final long[] words = new long[TILE_FRAMES * FRAME_WORDS];

  /** A code is read and written as two words. */
  private final long[] codes = new long[words.length + 2];

  private long previousWord;

  private IntegerPacker() {}

  /** Returns null if less than a seventh of {@code source} would be saved. */
  static @Nullable ByteBuffer packBytes(ByteBuffer source) {
    int frameCount = source.remaining() / FRAME_BYTES;
    int maxLength = source.remaining() / 7 * 6;
    if (frameCount < 2 * SAMPLED_FRAME_COUNT
        || estimatePackedBytes(viewWords(source), frameCount) > maxLength) {
      return null;
    }
    IntegerPacker packer = new IntegerPacker();
    LongBuffer input = viewWords(source);
    ByteBuffer packed = ByteBuffer.allocate(maxLength);
    int tailLength = source.remaining() % FRAME_BYTES;
    for (int frame = 0; frame < frameCount; frame += TILE_FRAMES) {
      int count = Math.min(TILE_FRAMES, frameCount - frame);
      input.get(packer.words, 0, count * FRAME_WORDS);
      int codeCount = packer.packTile(count);
      if (count + Long.BYTES * codeCount + tailLength > packed.remaining()) {
        return null;
      }
      viewWords(packed.put(packer.headers, 0, count)).put(packer.codes, 0, codeCount);
      packed.position(packed.position() + Long.BYTES * codeCount);
    }
    return packed.put(source.slice(source.limit() - tailLength, tailLength)).flip();
  }

  /** Returns the {@code length} bytes from which {@code packed} was made. */
  static ByteBuffer unpackBytes(ByteBuffer packed, int length) {
    IntegerPacker packer = new IntegerPacker();
    ByteBuffer input = packed.slice();
    ByteBuffer unpacked = ByteBuffer.allocate(length);
    LongBuffer output = viewWords(unpacked);
    int frameCount = length / FRAME_BYTES;
    for (int frame = 0; frame < frameCount; frame += TILE_FRAMES) {
      int count = Math.min(TILE_FRAMES, frameCount - frame);
      input.get(packer.headers, 0, count);
      int codeCount = packer.countCodeWords(count);
      viewWords(input).get(packer.codes, 0, codeCount);
      input.position(input.position() + Long.BYTES * codeCount);
      packer.unpackTile(count);
      output.put(packer.words, 0, count * FRAME_WORDS);
    }
    return unpacked.position(frameCount * FRAME_BYTES).put(input).clear();
  }

  private static LongBuffer viewWords(ByteBuffer bytes) {
    return bytes.slice().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
  }

  private static long estimatePackedBytes(LongBuffer input, int frameCount) {
    long[] sample = new long[1 + FRAME_WORDS];
    long byteCount = 0;
    for (int index = 0; index < SAMPLED_FRAME_COUNT; index++) {
      int frame = (int) ((2L * index + 1) * frameCount / (2 * SAMPLED_FRAME_COUNT));
      input.get(frame * FRAME_WORDS - 1, sample);
      byteCount += 1 + Long.BYTES * (measureFrame(sample, 1, sample[0]) & ~INT32_FLAG);
    }
    return byteCount * frameCount / SAMPLED_FRAME_COUNT;
  }

  /** Returns the number of words that {@link #codes} then has. */
  private int packTile(int frameCount) {
    int codeCount = 0;
    for (int frame = 0; frame < frameCount; frame++) {
      int header = measureFrame(words, frame * FRAME_WORDS, previousWord);
      headers[frame] = (byte) header;
      packFrame(frame * FRAME_WORDS, header, codeCount);
      codeCount += header & ~INT32_FLAG;
    }
    return codeCount;
  }

  private int countCodeWords(int frameCount) {
    int codeCount = 0;
    for (int frame = 0; frame < frameCount; frame++) {
      codeCount += headers[frame] & ~INT32_FLAG;
    }
    return codeCount;
  }

  private void unpackTile(int frameCount) {
    for (int frame = 0, codeCount = 0; frame < frameCount; frame++) {
      unpackFrame(frame * FRAME_WORDS, headers[frame], codeCount);
      codeCount += headers[frame] & ~INT32_FLAG;
    }
  }

  /** Returns the header of the frame at {@code start}. */
  private static int measureFrame(long[] values, int start, long previous) {
    long int16Bits = 0;
    long int32Bits = 0;
    for (int index = start; index < start + FRAME_WORDS; index++) {
      int16Bits |= encodeInt16s(values[index]);
      int32Bits |= values[index] ^ previous;
    }
    int16Bits |= int16Bits >>> Integer.SIZE;
    int32Bits = encodeInt32s(int32Bits);
    int int16Width = countBits((char) (int16Bits | int16Bits >>> Short.SIZE));
    int halfInt32Width = (countBits((int) (int32Bits | int32Bits >>> Integer.SIZE)) + 1) / 2;
    return halfInt32Width < int16Width ? halfInt32Width | INT32_FLAG : int16Width;
  }

  private void packFrame(int start, int header, int firstCodeWord) {
    int width = header & ~INT32_FLAG;
    long pendingBits = 0;
    for (int index = 0, bit = 0; index < FRAME_WORDS; index++, bit += 4 * width) {
      long halves;
      if (header >= INT32_FLAG) {
        halves = encodeInt32s(words[start + index] ^ previousWord);
      } else {
        long values = encodeInt16s(words[start + index]);
        long lowValues = values & 0xFFFF * INT32_ONES;
        halves = lowValues | (values ^ lowValues) >>> (Short.SIZE - width);
      }
      long code = (halves & 0xFFFF_FFFFL) | halves >>> Integer.SIZE << (2 * width);
      pendingBits |= code << bit;
      codes[firstCodeWord + (bit >>> 6)] = pendingBits;
      int fullMask = (63 - (bit & 63) - 4 * width) >> 31;
      pendingBits = (pendingBits & ~fullMask) | code >>> 1 >>> ~bit;
    }
    previousWord = words[start + FRAME_WORDS - 1];
  }

  private void unpackFrame(int start, int header, int firstCodeWord) {
    int width = header & ~INT32_FLAG;
    long halfMask = (1L << (2 * width)) - 1;
    long valueMask = ((1L << width) - 1) * INT32_ONES;
    for (int index = 0, bit = 0; index < FRAME_WORDS; index++, bit += 4 * width) {
      int word = firstCodeWord + (bit >>> 6);
      long code = codes[word] >>> bit | codes[word + 1] << 1 << ~bit;
      long halves = (code & halfMask) | (code >>> (2 * width) & halfMask) << Integer.SIZE;
      words[start + index] =
          header >= INT32_FLAG
              ? decodeInt32s(halves) ^ previousWord
              : decodeInt16s((halves & valueMask) | (halves >>> width & valueMask) << Short.SIZE);
    }
    previousWord = words[start + FRAME_WORDS - 1];
  }

  private static int countBits(int value) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(value);
  }

  private static long encodeInt16s(long word) {
    return (word << 1 & ~INT16_ONES) ^ (word >>> 15 & INT16_ONES) * 0xFFFF;
  }

  private static long decodeInt16s(long code) {
    return (code & ~INT16_ONES) >>> 1 ^ (code & INT16_ONES) * 0xFFFF;
  }

  private static long encodeInt32s(long word) {
    return (word << 1 & ~INT32_ONES) | (word >>> 31 & INT32_ONES);
  }

  private static long decodeInt32s(long code) {
    return (code & ~INT32_ONES) >>> 1 | (code & INT32_ONES) << 31;
  }
}
