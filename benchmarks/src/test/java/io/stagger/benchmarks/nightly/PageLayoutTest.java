package io.stagger.benchmarks.nightly;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class PageLayoutTest {
  @ParameterizedTest
  @CsvSource({
    "1, 16, 6g, '38,39', pool-0",
    "0.25, 4, 6g, '14,15', pool-3",
    "0.125, 4, 3g, 11, pool-3"
  })
  void keepsTheMemoryOfEachCore(
      double scale, int workerCount, String memory, String lastCpus, String lastPool)
      throws IOException {
    PageLayout layout = PageLayout.createLayout(scale, Map.of("worker-cpus", "8-39"));

    assertThat(layout.settings().getWorkerCount()).isEqualTo(workerCount);
    assertThat(layout.settings().values()).containsEntry("worker-memory", memory);
    assertThat(layout.getSlotSettings(workerCount - 1))
        .isEqualTo(Map.of("worker-cpus", lastCpus, "failure-domain", lastPool));
  }
}
