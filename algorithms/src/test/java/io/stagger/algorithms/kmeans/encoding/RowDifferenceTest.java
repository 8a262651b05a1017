package io.stagger.algorithms.kmeans.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowDifferenceTest {
  private static final float[] EXTREME_VALUES = {
    0f, -0f, Float.MIN_VALUE, -Float.MIN_VALUE, Float.MIN_NORMAL, Float.MAX_VALUE, -Float.MAX_VALUE
  };

  @Test
  void restoresEveryBitOfAnyChange() {
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      float[] previous = new float[1 + random.nextInt(9)];
      float[] row = new float[previous.length];
      for (int index = 0; index < row.length; index++) {
        previous[index] = sampleValue(random);
        row[index] = trial % 2 == 0 ? sampleValue(random) : Math.nextAfter(previous[index], 0);
      }

      assertRoundTrip(previous, row);
    }
  }

  @Test
  void storesASmallMoveInFewerBits() {
    Random random = new Random(2);
    float[] previous = new float[768];
    float[] row = new float[previous.length];
    for (int index = 0; index < row.length; index++) {
      previous[index] = (float) random.nextGaussian(0, 0.036);
      row[index] = previous[index] + (float) random.nextGaussian(0, 1e-4);
    }

    assertThat(assertRoundTrip(previous, row) * Integer.SIZE).isLessThan(21 * row.length);
  }

  /** Returns the word count of the encoding. */
  private static int assertRoundTrip(float[] previous, float[] row) {
    ByteBuffer encoded = ByteBuffer.allocate(RowDifference.getMaxBytes(row.length));
    RowDifference.encodeRow(row, previous, 0, encoded);
    int wordCount = encoded.position() / Integer.BYTES;
    int[] words = new int[wordCount + 2];
    encoded.flip().asIntBuffer().get(words, 0, wordCount);
    float[] decoded = previous.clone();

    assertThat(RowDifference.decodeRow(words, 0, decoded, 0, row.length)).isEqualTo(wordCount);
    assertThat(decoded).isEqualTo(row);
    return wordCount;
  }

  private static float sampleValue(Random random) {
    return random.nextBoolean()
        ? EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)]
        : (float) Math.scalb(random.nextDouble(-1, 1), random.nextInt(-150, 128));
  }
}
