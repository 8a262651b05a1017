package io.stagger.worker.graphimport.phases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SizeLimitsTest {
  @Test
  void refusesAUnitWhoseResultExceedsABlock() {
    VertexIds ids = new VertexIds.Numeric(LongStream.range(0, 10_000).toArray());
    long resultBytes =
        ResultCodec.encode(
                List.of(new ResultPart.Table("ranks", ids, ResultValues.of(new double[10_000]))))
            .byteSize();
    long blockBytes = resultBytes - 2;

    new SizeLimits(6400, resultBytes + 1_000).checkBlockBytes(blockBytes, ids, 0);
    assertThatThrownBy(
            () -> new SizeLimits(6400, resultBytes - 1).checkBlockBytes(blockBytes, ids, 0))
        .isInstanceOf(StaggerException.class)
        .hasMessageContainingAll("10000 vertices", "partitions-per-worker");
  }

  @Test
  void advisesNoMoreMemoryForAnOutDegreeAboveTheIntegerRange() {
    assertThat(new SizeLimits(6400, 832).createDegreeFailure("7", 3_000_000_000L, false))
        .hasMessageContainingAll("vertex 7 has 3000000000 out-edges", "is 100;", "more than 104");
  }

  /**
   * Seed 202 of LeastMemoryTest has a weighted hub of this degree, which exhausts such a worker.
   */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void theLimitOfTheSmallestWorkerExcludesAHubThatExhaustsIt() {
    assertThat(new SizeLimits(30 << 20, 1 << 30).getMaxOutDegree()).isLessThan(400_000);
  }
}
