package io.stagger.api.exact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.points.ExponentRange;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExactSumFormatTest {
  @ParameterizedTest
  @CsvSource({"0, 4, 50", "-40, 0, 500000000", "-70, 0, 50", "-149, 127, 50", "-60, 60, 500000000"})
  void returnsCorrectlyRoundedSum(int minExponent, int maxExponent, long maxTermCount) {
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      float[] terms = new float[1 + random.nextInt(50)];
      BigDecimal expected = BigDecimal.ZERO;
      for (int index = 0; index < terms.length; index++) {
        terms[index] =
            Math.scalb(random.nextFloat(-1, 1), random.nextInt(minExponent, maxExponent));
        expected = expected.add(new BigDecimal(terms[index]));
      }
      var format = new ExactSumFormat(1, ExponentRange.of(terms, 0, terms.length), maxTermCount);
      long[] row = new long[format.getRowLength()];
      for (float term : terms) {
        format.addTerm(row, 0, term);
      }
      assertThat(format.getSum(row, 0)).isEqualTo(expected.doubleValue());
    }
  }

  @ParameterizedTest
  @CsvSource({"-90, 1", "-90, -1", "-140, 1", "-140, -1"})
  void smallestTermBreaksRoundingTie(int minExponent, int sign) {
    var format = new ExactSumFormat(1, new ExponentRange(minExponent, 1), 3);
    long[] row = new long[format.getRowLength()];
    format.addTerm(row, 0, sign);
    format.addTerm(row, 0, sign * 0x1p-53);
    assertThat(format.getSum(row, 0)).isEqualTo(sign);

    format.addTerm(row, 0, Math.scalb((double) sign, minExponent));
    assertThat(format.getSum(row, 0)).isEqualTo(sign * Math.nextUp(1.0));
  }

  @Test
  void maximumTermCountDoesNotOverflow() {
    long termCount = (1L << 29) - 1;
    double term = Math.nextDown(2.0);
    var format = new ExactSumFormat(1, new ExponentRange(-60, 1), termCount);
    long[] row = new long[format.getRowLength()];
    format.addTerm(row, 0, term);
    Arrays.setAll(row, limb -> Math.multiplyExact(row[limb], termCount));
    assertThat(format.getSum(row, 0)).isEqualTo(term * termCount);
  }

  @Test
  void rejectsTermOutsideRange() {
    var format = new ExactSumFormat(1, new ExponentRange(0, 8), 10);
    assertThatThrownBy(() -> format.addTerm(new long[1], 0, 256)).hasMessageContaining("2^8");
    assertThatThrownBy(() -> format.addTerm(new long[1], 0, Double.NaN))
        .hasMessageContaining("NaN");
  }
}
