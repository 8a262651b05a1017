package io.stagger.storage.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloatPackerTest {
  private static final int WORD_COUNT = 1 << 15;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(floats = {1e-42f, 1e-36f, 0.088f, 1000, 5e37f})
  void floatsWithAFewArbitraryWordsShrinkAndReturnBitForBit(float scale) {
    ByteBuffer values = generateValues(scale);
    int[] specialWords = {0, Integer.MIN_VALUE, -1, 1, 0x7F80_0000, 0x7FC0_0001};
    values.asIntBuffer().put(0, specialWords).put(WORD_COUNT - specialWords.length, specialWords);
    random
        .ints(50, 0, WORD_COUNT / 2)
        .forEach(word -> values.asIntBuffer().put(word, random.nextInt()));

    ByteBuffer packed = FloatPacker.packBytes(values);

    assertThat(packed.remaining()).isLessThan(values.remaining() * 89 / 100);
    assertThat(FloatPacker.unpackBytes(packed, values.remaining())).isEqualTo(values);
  }

  @Test
  void anyNumberOfOutliersIsEitherKeptOrRefused() {
    ByteBuffer values = generateValues(1);
    int outlierCount = 0;
    for (ByteBuffer packed; (packed = FloatPacker.packBytes(values)) != null; outlierCount++) {
      assertThat(FloatPacker.unpackBytes(packed, values.remaining())).isEqualTo(values);
      values.asFloatBuffer().put(37 * outlierCount, 0);
    }

    assertThat(outlierCount).isBetween(200, 256);
  }

  @Test
  void randomBytesAndPartialGroupsAreNotPacked() {
    byte[] bytes = new byte[WORD_COUNT * Float.BYTES];
    random.nextBytes(bytes);

    assertThat(FloatPacker.packBytes(ByteBuffer.wrap(bytes))).isNull();
    assertThat(FloatPacker.packBytes(generateValues(1).position(Float.BYTES))).isNull();
    assertThat(FloatPacker.packBytes(ByteBuffer.allocate(0))).isNull();
  }

  private ByteBuffer generateValues(float scale) {
    ByteBuffer values =
        ByteBuffer.allocate(WORD_COUNT * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    while (values.hasRemaining()) {
      values.putFloat((float) random.nextGaussian() * scale);
    }
    return values.flip();
  }
}
