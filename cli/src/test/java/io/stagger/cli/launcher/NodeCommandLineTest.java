package io.stagger.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.dataset.IterationMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeCommandLineTest {
  @ParameterizedTest
  @CsvSource({"600m, 7, Serial", "1024m, 2, Serial", "1536m, 2, G1", "8g, 1, Serial", "8g, 8, G1"})
  void onlyAWorkerWithRoomForRegionsUsesG1(String memory, int threadCount, String collector) {
    Settings settings = createSettings(memory, threadCount);

    assertThat(listOptions(settings)).contains("-XX:+Use" + collector + "GC");
    assertThat(IterationMemory.hasHeapRegions(settings.getJobMemoryBytes(), threadCount))
        .isEqualTo(collector.equals("G1"));
  }

  @ParameterizedTest
  @CsvSource({"96m, 1", "128m, 8", "256m, 1", "560m, 1", "600m, 7", "1024m, 1", "4g, 4"})
  void oldGenerationHoldsTheMemoryForJobs(String memory, int threadCount) {
    Settings settings = createSettings(memory, threadCount);
    List<String> options = listOptions(settings);

    assertThat(findMebibytes(options, "-Xmx") - findMebibytes(options, "-Xmn"))
        .isGreaterThan(settings.getJobMemoryBytes() >> 20);
    // An idle worker has 12 MiB of live heap.
    assertThat(findMebibytes(options, "-Xmx") - 12)
        .isGreaterThan((settings.getJobMemoryBytes() >> 20) * 21 / 20);
  }

  @ParameterizedTest
  @CsvSource({"96m, 8, 2", "96m, 1, 1", "176m, 8, 8", "600m, 32, 32"})
  void threadsHaveTheMemoryForTheirBuffers(String memory, int threadCount, int expectedCount) {
    assertThat(createSettings(memory, threadCount).getComputeThreadCount())
        .isEqualTo(expectedCount);
  }

  /** Workers of this size have held 90 to 130 MiB beside a full heap. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aSmallWorkerHasRoomForTheJvmBesideItsJobs() {
    assertThat((createSettings("200m", 1).getJobMemoryBytes() >> 20) + 90).isLessThanOrEqualTo(200);
  }

  private static Settings createSettings(String memory, int threadCount) {
    return new Settings(
        Map.of("worker-memory", memory, "worker-threads", Integer.toString(threadCount)));
  }

  private static List<String> listOptions(Settings settings) {
    List<String> options = new ArrayList<>();
    NodeCommandLine.addWorkerOptions(options, new HashMap<>(), settings);
    return options;
  }

  private static long findMebibytes(List<String> options, String prefix) {
    String option =
        options.stream().filter(text -> text.startsWith(prefix)).findAny().orElseThrow();
    return Long.parseLong(option.substring(prefix.length(), option.length() - 1));
  }
}
