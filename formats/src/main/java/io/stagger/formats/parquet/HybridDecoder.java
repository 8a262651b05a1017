package io.stagger.formats.parquet;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * Decodes Parquet's mix of repeated and bit-packed runs in bulk, which parquet-java does only by
 * value.
 */
final class HybridDecoder {
  private final ByteBuffer input;
  private final int bitWidth;
  private int remainingCount;
  private boolean isPacked;

  /** The value of a repeated run, or the unread bits of a packed one. */
  private long bits;

  private int bitCount;

  HybridDecoder(ByteBuffer input, int bitWidth) {
    this.input = input;
    this.bitWidth = Objects.checkIndex(bitWidth, Integer.SIZE + 1);
    remainingCount = bitWidth == 0 ? Integer.MAX_VALUE : 0;
  }

  void readValues(int[] target, int count) {
    for (int start = 0, end; start < count; start = end) {
      if (remainingCount == 0) {
        startRun();
      }
      end = start + Math.min(remainingCount, count - start);
      remainingCount -= end - start;
      if (isPacked) {
        unpackValues(target, start, end);
      } else {
        Arrays.fill(target, start, end, (int) bits);
      }
    }
  }

  private void unpackValues(int[] target, int start, int end) {
    long mask = (1L << bitWidth) - 1;
    for (int index = start; index < end; index++) {
      fillBits();
      target[index] = (int) (bits & mask);
      bits >>>= bitWidth;
      bitCount -= bitWidth;
    }
  }

  private void fillBits() {
    for (; bitCount < bitWidth; bitCount += Byte.SIZE) {
      bits |= (input.get() & 0xFFL) << bitCount;
    }
  }

  private void startRun() {
    int header = 0;
    for (int shift = 0, next = -1; next < 0; shift += 7) {
      next = input.get();
      header |= (next & 0x7F) << shift;
    }
    isPacked = (header & 1) != 0;
    remainingCount = Math.multiplyExact(header >>> 1, isPacked ? Byte.SIZE : 1);
    bits = 0;
    bitCount = 0;
    if (!isPacked) {
      fillBits();
    }
  }
}
