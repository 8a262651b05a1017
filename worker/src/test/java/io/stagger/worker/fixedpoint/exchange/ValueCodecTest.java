package io.stagger.worker.fixedpoint.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueCodecTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 31, 32, 33, 1000})
  void quantizedVersionsConvergeWithEqualBitsAtBothEnds(int length) {
    double[] values = new SplittableRandom(length).doubles(length, -1, 1).toArray();
    double[] sent = new double[length];
    double[] received = new double[length];
    for (int version = 0; version < 7; version++) {
      ValueCodec.decode(ValueCodec.encodeQuantized(values, sent, 0), received);
      assertThat(received).containsExactly(sent);
    }
    assertThat(received).containsExactly(values, within(1e-15));
    assertThat(ValueCodec.encodeQuantized(values, sent, 1e-12).remaining())
        .isEqualTo(1 + 2 * Math.ceilDiv(length, 32));
  }

  @ParameterizedTest
  @ValueSource(doubles = {-0.0, Double.MIN_VALUE, Double.POSITIVE_INFINITY})
  void exactVersionCarriesOnlyChangedValues(double changedValue) {
    double[] values = new double[33];
    values[31] = changedValue;
    double[] sent = new double[values.length];
    double[] received = new double[values.length];
    ValueCodec.decode(ValueCodec.encodeExact(values, sent), received);

    assertThat(Double.doubleToRawLongBits(received[31]))
        .isEqualTo(Double.doubleToRawLongBits(changedValue));
    assertThat(ValueCodec.encodeExact(values, sent).remaining()).isEqualTo(1 + 2 * Integer.BYTES);
  }
}
