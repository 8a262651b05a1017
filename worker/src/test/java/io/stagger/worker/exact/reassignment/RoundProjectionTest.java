package io.stagger.worker.exact.reassignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.exact.map.Forecast;
import io.stagger.worker.exact.proto.Thief;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundProjectionTest {
  private static final long SLICE_NANOS = 1 << 20;

  /** Otherwise each of its 16 peers would plan to give a recovered straggler half of its slices. */
  @ParameterizedTest
  @CsvSource({"1, 34", "16, 4"})
  void peersWithoutForecastShareTheIdleTimeOfARecoveredStraggler(
      int peerCount, int expectedLagSliceCount) {
    Thief idleThief = Thief.newBuilder().setSliceNanos(SLICE_NANOS).setThreadCount(1).build();
    RoundProjection projection =
        RoundProjection.create(
            List.of(Forecast.fromMessage(5, 7, idleThief, 0)),
            peerCount,
            /* nowNanos= */ 0,
            new RoundProjection.OwnLoad(1, SLICE_NANOS, 0, 68 * SLICE_NANOS));
    assertThat(projection.getLagNanos()).isEqualTo(expectedLagSliceCount * SLICE_NANOS);
  }
}
