package io.stagger.storage.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IntegerPackerTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {1 << 14, 100_001, (1 << 17) + 127, 1 << 20})
  void sectionsOfEveryWidthReturnBitForBit(int length) {
    ByteBuffer values = ByteBuffer.allocate(3 + length + 1024).order(ByteOrder.LITTLE_ENDIAN);
    for (values.position(3); values.position() < 3 + length; ) {
      int kind = random.nextInt(4);
      int width = random.nextInt(1 + (kind == 0 ? Short.SIZE : Integer.SIZE));
      int base = kind == 1 ? random.nextInt() : 0;
      for (int count = 2 * random.nextInt(120); count > 0; count--) {
        long bits = width == 0 ? 0 : random.nextLong() >> (Long.SIZE - width);
        switch (kind) {
          case 0 -> values.putShort((short) bits);
          case 1 -> values.putInt(base ^ (int) (bits & ((1L << width) - 1)));
          case 2 -> values.putInt(random.nextInt(1 << 19) | random.nextInt(2) << 31);
          default -> values.putShort((short) random.nextInt(-9, 9));
        }
      }
    }
    values.limit(3 + length).position(3);

    ByteBuffer packed = IntegerPacker.packBytes(values);

    assertThat(packed.remaining()).isLessThan(length * 4 / 5);
    assertThat(IntegerPacker.unpackBytes(packed, length)).isEqualTo(values);
    assertThat(values.remaining()).isEqualTo(length);
  }

  @Test
  void anyNumberOfRandomBytesIsEitherKeptOrRefused() {
    ByteBuffer values = ByteBuffer.allocate(40_077);
    int randomCount = 0;
    for (ByteBuffer packed; (packed = IntegerPacker.packBytes(values)) != null; ) {
      assertThat(IntegerPacker.unpackBytes(packed, values.remaining())).isEqualTo(values);
      for (int end = randomCount + 97; randomCount < end; randomCount++) {
        values.put(values.limit() - 1 - randomCount, (byte) random.nextInt());
      }
    }
    assertThat(randomCount).isGreaterThan(values.limit() * 3 / 4);
  }

  @Test
  void shortChunksAreRefused() {
    assertThat(IntegerPacker.packBytes(ByteBuffer.allocate(0))).isNull();
    assertThat(IntegerPacker.packBytes(ByteBuffer.allocate(10_000))).isNull();
  }
}
