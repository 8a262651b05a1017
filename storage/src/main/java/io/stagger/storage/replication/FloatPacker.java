package io.stagger.storage.replication;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Saves an eighth of little-endian float32 values without loss, if nearly all of their exponents
 * lie among 16 consecutive ones.
 *
 * <p>A word's <em>code</em> is its bits, with the sign rotated to the end, minus a base, and has 28
 * bits. A group is 8 runs of words, and the codes of its first run are spread over the free 4 bits
 * of the others, in loops that C2 vectorizes. The packed form is the base, the groups, and the
 * index and bits of each word whose code is too large.
 */
final class FloatPacker {
  private static final int CODE_BITS = 28;
  private static final int CODE_MASK = (1 << CODE_BITS) - 1;
  private static final int FREE_BITS = Integer.SIZE - CODE_BITS;
  private static final int RUN_WORDS = 1024;
  private static final int GROUP_BYTES = 8 * RUN_WORDS * Integer.BYTES;

  private FloatPacker() {}

  /** Returns null if {@code source} is not whole groups, or if too little would be saved. */
  static @Nullable ByteBuffer packBytes(ByteBuffer source) {
    if (!source.hasRemaining() || source.remaining() % GROUP_BYTES != 0) {
      return null;
    }
    IntBuffer input = viewWords(source);
    int[] spread = new int[RUN_WORDS];
    int[] run = new int[RUN_WORDS];
    input.get(input.limit() / 2, run);
    int base = chooseBase(run);
    if (countOutliers(run, base) > 2) {
      return null;
    }
    ByteBuffer packed = ByteBuffer.allocate(source.remaining() / 64 * 57);
    IntBuffer output = viewWords(packed).put(base);
    IntBuffer outliers = viewWords(packed).position(1 + input.limit() / 8 * 7);
    while (input.hasRemaining()) {
      if (!readCodes(input, base, spread, outliers)) {
        return null;
      }
      for (int shift = 0; shift < CODE_BITS; shift += FREE_BITS) {
        if (!readCodes(input, base, run, outliers)) {
          return null;
        }
        spreadRun(spread, shift, run);
        output.put(run);
      }
    }
    return packed.limit(outliers.position() * Integer.BYTES);
  }

  /** Returns the {@code length} bytes from which {@code packed} was made. */
  static ByteBuffer unpackBytes(ByteBuffer packed, int length) {
    IntBuffer input = viewWords(packed);
    int base = input.get();
    ByteBuffer unpacked = ByteBuffer.allocate(length);
    IntBuffer output = viewWords(unpacked);
    int[] spread = new int[RUN_WORDS];
    int[] run = new int[RUN_WORDS];
    while (output.hasRemaining()) {
      int groupStart = output.position();
      output.position(groupStart + RUN_WORDS);
      for (int shift = 0; shift < CODE_BITS; shift += FREE_BITS) {
        input.get(run);
        collectRun(run, spread);
        decodeRun(run, base);
        output.put(run);
      }
      decodeRun(spread, base);
      output.put(groupStart, spread);
    }
    while (input.hasRemaining()) {
      output.put(input.get(), input.get());
    }
    return unpacked;
  }

  private static IntBuffer viewWords(ByteBuffer bytes) {
    return bytes.slice().order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
  }

  /** Leaves room for one exponent above those of {@code sample}. */
  private static int chooseBase(int[] sample) {
    int maxExponent = 0;
    for (int word : sample) {
      maxExponent = Math.max(maxExponent, (word >>> 23) & 0xFF);
    }
    return (maxExponent - 14) << 24;
  }

  private static int countOutliers(int[] words, int base) {
    int count = 0;
    for (int word : words) {
      count += encodeWord(word, base) >>> CODE_BITS == 0 ? 0 : 1;
    }
    return count;
  }

  /** Reads one run into {@code codes}. Returns false if {@code outliers} overflows. */
  private static boolean readCodes(IntBuffer input, int base, int[] codes, IntBuffer outliers) {
    int start = input.position();
    input.get(codes);
    if (encodeRun(codes, base)) {
      return true;
    }
    for (int index = 0; index < codes.length; index++) {
      if (codes[index] >>> CODE_BITS != 0) {
        if (outliers.remaining() < 2) {
          return false;
        }
        outliers.put(start + index).put(input.get(start + index));
      }
    }
    return true;
  }

  private static int encodeWord(int word, int base) {
    return Integer.rotateLeft(word, 1) - base;
  }

  /** Replaces {@code words} with their codes, and returns whether all of those fit. */
  private static boolean encodeRun(int[] words, int base) {
    int usedBits = 0;
    for (int index = 0; index < words.length; index++) {
      words[index] = encodeWord(words[index], base);
      usedBits |= words[index];
    }
    return usedBits >>> CODE_BITS == 0;
  }

  private static void decodeRun(int[] codes, int base) {
    for (int index = 0; index < codes.length; index++) {
      codes[index] = Integer.rotateRight((codes[index] & CODE_MASK) + base, 1);
    }
  }

  private static void spreadRun(int[] spread, int shift, int[] run) {
    for (int index = 0; index < run.length; index++) {
      run[index] = (run[index] & CODE_MASK) | (spread[index] >>> shift) << CODE_BITS;
    }
  }

  /** Shifts the free bits of {@code run} into the codes of {@code spread} from above. */
  private static void collectRun(int[] run, int[] spread) {
    for (int index = 0; index < run.length; index++) {
      spread[index] = ((spread[index] & CODE_MASK) | (run[index] & ~CODE_MASK)) >>> FREE_BITS;
    }
  }
}
