package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link {@code data} in an output's path has another target on each machine. */
class MachineLinkScenarioTest extends OutputScenario {
  private static final String OUTPUT = "data/out";
  private static final int HOST_COUNT = 3;

  private long firstGeneration;

  @BeforeEach
  void exportThroughLinks(@TempDir Path root) throws IOException {
    startHosts(HOST_COUNT, HOST_COUNT, root);
    for (int host = 0; host < HOST_COUNT; host++) {
      setLink(host, "first-" + host);
    }
    firstGeneration = exportCentroids(OUTPUT);
    simulator.runFor(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anOverwriteWithoutOneMachineReplacesTheRecord(int absentHost) throws IOException {
    stopWorkers(absentHost);

    long generation = exportCentroids(OUTPUT);
    restartOnly(0, 1, 2);

    assertGenerationAtTargets("first", generation);
    assertThat(getPath(absentHost, OUTPUT)).doesNotExist();
  }

  @Test
  void anOutputThatWasMovedToTheNextTargetsKeepsItsRecord() throws IOException {
    for (int host = 0; host < HOST_COUNT; host++) {
      setLink(host, "second-" + host);
      movePath(host, "first-%d/out".formatted(host), OUTPUT);
    }

    long generation = exportCentroids(OUTPUT);

    assertGenerationAtTargets("first", firstGeneration);
    assertGenerationAtTargets("second", generation);
  }

  @Test
  void aDeletionByOneRealPathNamesTheOtherHosts() {
    assertThat(deleteOutput("first-0/out")).containsExactly("host-1", "host-2");
  }

  private void assertGenerationAtTargets(String prefix, long generation) {
    assertThat(IntStream.range(0, HOST_COUNT))
        .allSatisfy(host ->
            assertThat(findRecord("%s-%d/out".formatted(prefix, host)))
                .hasValueSatisfying(
                    output -> assertThat(output.getGeneration()).isEqualTo(generation)));
  }

  private void setLink(int host, String target) throws IOException {
    Files.createDirectory(getPath(host, target));
    Files.deleteIfExists(getPath(host, "data"));
    Files.createSymbolicLink(getPath(host, "data"), Path.of(target));
  }
}
