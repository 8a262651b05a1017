package io.stagger.worker.graphimport.phases;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.JobParameters;
import io.stagger.worker.graphimport.ImportSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PipelineOptionsTest {
  private static final int WORKER_COUNT = 24;

  @ParameterizedTest
  @CsvSource({"1000000, 4096, 8", "13000000, 4096, 12", "40000000, 4096, 16", "1000000, 96, 16"})
  void smallSharesInAmpleMemoryGetFewerUnits(
      long workPerWorker, long memoryMib, int expectedCountPerWorker) {
    ImportSettings settings =
        new ImportSettings(
            List.of(),
            /* textIds= */ false,
            /* weighted= */ false,
            /* undirected= */ false,
            WORKER_COUNT,
            /* threadCount= */ WORKER_COUNT,
            /* workerMemoryBytes= */ memoryMib << 20,
            /* taskMemoryBytes= */ 1L << 30,
            /* maxBlockBytes= */ 1L << 30,
            /* minUnitCount= */ 0,
            new JobParameters(Map.of(), Map.of()));
    long totalWork = WORKER_COUNT * workPerWorker;

    assertThat(PipelineOptions.parse(settings).chooseUnitCount(totalWork, totalWork / 2))
        .isEqualTo(WORKER_COUNT * expectedCountPerWorker);
  }
}
