package io.stagger.formats.output;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DecimalEncoderTest {
  private static final int RANDOM_VALUE_COUNT = Integer.getInteger("stagger.fuzz.count", 300_000);

  @Test
  void valuesNearPowersOfTwoAndTenParseBack() {
    DoubleStream powers =
        IntStream.range(-140, 2)
            .boxed()
            .flatMapToDouble(exponent ->
                DoubleStream.of(Math.scalb(1.0, exponent), Double.parseDouble("1e" + exponent)));

    assertRoundTrip(
        powers.flatMap(power ->
            LongStream.rangeClosed(-100, 100)
                .mapToDouble(
                    offset -> Double.longBitsToDouble(Double.doubleToLongBits(power) + offset))));
  }

  @Test
  void randomRanksParseBack() {
    assertRoundTrip(new SplittableRandom(1).doubles(RANDOM_VALUE_COUNT, -95, -6).map(Math::exp));
  }

  private static void assertRoundTrip(DoubleStream values) {
    byte[] text = new byte[DecimalEncoder.MAX_BYTES];

    assertThat(
            values
                .filter(value ->
                    Double.parseDouble(
                            new String(
                                text, 0, DecimalEncoder.encodeDouble(value, text, 0), US_ASCII))
                        != value)
                .findFirst())
        .isEmpty();
  }
}
