package io.stagger.api.exact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncrementalMapperTest {
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,true"})
  void totalHoldsTheSumsOfOneRound(boolean hasCache, boolean subtractsPrevious) {
    assertThat(collectTotals(hasCache, subtractsPrevious)).containsExactly(10L, 11L, 12L, 13L);
  }

  @Test
  void rejectsCachingMapperThatRepeatsItsSums() {
    assertThatThrownBy(() -> collectTotals(true, false)).hasMessageContaining("hasCache");
  }

  private static List<Long> collectTotals(boolean hasCache, boolean subtractsPrevious) {
    CountingJob job = new CountingJob(hasCache, subtractsPrevious, new ArrayList<>());
    PointPartition points = new PointPartition(0, 1, 1, MemorySegment.ofArray(new float[1]));
    new SequentialRunner<>(job, List.of(points)).runToCompletion();
    return job.totals();
  }

  /** The model is the round, and the only sum is 10 plus the round. */
  private record CountingJob(boolean hasCache, boolean subtractsPrevious, List<Long> totals)
      implements ExactRoundJob<Integer> {
    @Override
    public Integer createInitialModel() {
      return 0;
    }

    @Override
    public ModelStatus getStatus(Integer round) {
      return new ModelStatus(
          List.of(Phase.ITERATION, Phase.LAST_ROUND, Phase.FINISHED).get(Math.max(0, round - 2)),
          round,
          0,
          Map.of());
    }

    @Override
    public PartitionMapper<Integer> createMapper(PointPartition partition) {
      return new PartitionMapper<>() {
        private long sum;
        private long combinedSum;

        @Override
        public void map(Integer round) {
          sum = 10L + round;
        }

        @Override
        public void combine(RowTable target) {
          target.addRow(0, new long[] {sum - combinedSum}, 1);
          combinedSum = subtractsPrevious ? sum : 0;
        }

        @Override
        public boolean hasCache() {
          return hasCache;
        }
      };
    }

    @Override
    public Integer reduceGlobal(Integer round, RowTable total) {
      totals.add(total.findRow(0)[0]);
      return round + 1;
    }

    @Override
    public ByteBuffer encodeModel(Integer round) {
      return ByteBuffer.allocate(Integer.BYTES).putInt(0, round);
    }

    @Override
    public Integer decodeModel(ByteBuffer encoded) {
      return encoded.slice().getInt();
    }

    @Override
    public List<ResultPart> listResultParts(Integer round) {
      return List.of();
    }
  }
}
