package io.stagger.worker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.exact.ModelStatus;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.WholeModelJob;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetricNamesTest {
  @Test
  void aMetricReplacesNoCountOfTheImport() {
    var job =
        new HashChainJob(3, false) {
          @Override
          public ModelStatus getStatus(Model model) {
            return new ModelStatus(
                ModelStatus.Phase.ITERATION, 0, 0, Map.of("pointCount", 1.0, "loss", 2.0));
          }
        };

    var summary =
        RoundState.createFirst(WholeModelJob.toShardedJob(job), 0, job.createInitialModel())
            .createSummary();

    assertThat(summary.getMetricsMap()).isEqualTo(Map.of("algorithm.pointCount", 1.0, "loss", 2.0));
  }
}
