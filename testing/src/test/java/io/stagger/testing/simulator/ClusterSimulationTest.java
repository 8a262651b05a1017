package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ClusterSimulationTest {
  static LongStream listSeeds() {
    return Stream.of(
            LongStream.range(0, 400),
            LongStream.range(680, 720),
            LongStream.range(940, 943),
            LongStream.rangeClosed(965, 980))
        .flatMapToLong(seeds -> seeds);
  }

  @ParameterizedTest(name = "bin/simulate {0} 1")
  @MethodSource("listSeeds")
  void keepsEveryInvariantUnderRandomFaults(long seed, @TempDir Path directory) throws IOException {
    assertThat(ClusterSimulation.runSeed(seed, directory).eventCount()).isPositive();
  }

  @Test
  void aSeedReplaysItsHistory(@TempDir Path directory) throws IOException {
    for (long seed = 0; seed < 20; seed++) {
      ClusterSimulation.Outcome first = ClusterSimulation.runSeed(seed, directory);
      assertThat(ClusterSimulation.runSeed(seed, directory)).isEqualTo(first);
    }
  }
}
