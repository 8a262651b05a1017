package io.stagger.reference.pagerank;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VertexChecksumTest {
  @ParameterizedTest
  @ValueSource(longs = {0, (1L << 24) - 5000, (1L << 32) - 5000, (1L << 36) - 5000, 1L << 59})
  void theTermsOfARangeAddUpToTheClosedForm(long firstVertex) {
    assertThat(
            LongStream.range(firstVertex, firstVertex + 10_000)
                .map(VertexChecksum::computeTerm)
                .reduce(VertexChecksum.sumRange(firstVertex), VertexChecksum::addResidues))
        .isEqualTo(VertexChecksum.sumRange(firstVertex + 10_000));
  }

  @Test
  void theRootIsPrimitive() {
    BigInteger root = BigInteger.valueOf(VertexChecksum.computeTerm(1));
    long order = (1L << 61) - 2;
    long cofactor = order;
    for (long factor = 2; cofactor > 1; factor++) {
      for (; cofactor % factor == 0; cofactor /= factor) {
        assertThat(root.modPow(BigInteger.valueOf(order / factor), BigInteger.valueOf(order + 1)))
            .isNotEqualTo(BigInteger.ONE);
      }
    }
  }
}
