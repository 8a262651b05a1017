package io.stagger.worker.fixedpoint.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionCodecTest {
  private final double[] senderValues = new double[101];
  private final double[] receiverValues = new double[101];

  /** Returns the encoded size, and asserts that both sides hold the same bits. */
  private int sendVersion(double[] values, int passCount) {
    ByteBuffer buffer = ByteBuffer.allocate(VersionCodec.computeMaxBytes(values.length, passCount));
    VersionCodec.encodeVersion(values, senderValues, passCount, buffer);
    VersionCodec.decodeVersion(buffer.flip(), passCount, receiverValues);
    assertThat(buffer.remaining()).isZero();
    assertThat(toBits(receiverValues)).isEqualTo(toBits(senderValues));
    return buffer.limit();
  }

  private static long[] toBits(double[] values) {
    return Arrays.stream(values).mapToLong(Double::doubleToRawLongBits).toArray();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e-290, 1, 1e300})
  void eachLossyPassDividesErrorByOver200(double scale) {
    double[] values = new SplittableRandom(1).doubles(101, -scale, scale).toArray();
    sendVersion(values, 1);
    sendVersion(values, 2);
    for (int index = 0; index < values.length; index++) {
      assertThat(Math.abs(receiverValues[index] - values[index]))
          .isLessThan(scale / (200 * 200 * 200));
    }
  }

  @Test
  void losslessVersionKeepsEveryBitAfterAnyLossyOne() {
    SplittableRandom random = new SplittableRandom(2);
    for (int version = 0; version < 200; version++) {
      double[] values = random.longs(101).mapToDouble(Double::longBitsToDouble).toArray();
      values[random.nextInt(values.length)] = Double.POSITIVE_INFINITY;
      sendVersion(values, 1);
      sendVersion(values, 0);
      assertThat(toBits(receiverValues)).isEqualTo(toBits(values));
      assertThat(sendVersion(values, 0)).isEqualTo(4 * Integer.BYTES);
    }
  }

  @Test
  void losslessVersionOfNearlyHeldValuesTakesUnderSixBytesForEach() {
    SplittableRandom random = new SplittableRandom(3);
    double[] values = random.doubles(101).toArray();
    sendVersion(values, 0);
    Arrays.setAll(values, index -> values[index] * (1 + random.nextDouble(-1e-6, 1e-6)));

    assertThat(sendVersion(values, 0)).isLessThan(6 * values.length);
    assertThat(toBits(receiverValues)).isEqualTo(toBits(values));
  }
}
