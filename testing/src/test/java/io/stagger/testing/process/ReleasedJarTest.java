package io.stagger.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.stagger.formats.npy.NpyArray;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of release 9d369297, as they were compiled against its API. */
class ReleasedJarTest {
  @TempDir Path directory;

  @Test
  void aFixedPointJobKeepsItsResult() throws IOException {
    Files.writeString(directory.resolve("input"), "1\t2\n2\t3\n3\t4\n");

    submitJar("fixed-point", "--parameter alpha=0.5 --parameter tolerance=1e-9");

    Map<String, Double> scores = new TreeMap<>();
    try (Stream<Path> parts = Files.list(directory.resolve("output/scores"))) {
      for (Path part : parts.toList()) {
        for (String line : Files.readAllLines(part)) {
          String[] fields = line.split("\t", -1);
          scores.put(fields[0], Double.parseDouble(fields[1]));
        }
      }
    }
    assertThat(scores).containsOnlyKeys("1", "2", "3", "4");
    assertThat(scores.values().stream().mapToDouble(score -> score).toArray())
        .containsExactly(new double[] {1, 1.5, 1.75, 1.875}, within(1e-9));
  }

  @Test
  void anExactRoundJobKeepsItsResult() throws IOException {
    // y = 2 x + 0.5
    Files.writeString(directory.resolve("input"), "-1.5,-2.5\n-0.5,-0.5\n0.5,1.5\n1.5,3.5\n");

    submitJar("exact-round", "--parameter rounds=50");

    assertThat(NpyArray.read(directory.resolve("output/weights.npy")).values().toDoubleArray())
        .containsExactly(new double[] {2, 0.5}, within(1e-9));
  }

  private void submitJar(String example, String parameters) throws IOException {
    try (InputStream jar =
        getClass().getResourceAsStream("/released-jars/" + example + "-9d369297.jar")) {
      Files.copy(jar, directory.resolve("job.jar"));
    }
    Launcher.runCommand(
            directory,
            "submit --local --workers 2 --jar job.jar --input input --output output " + parameters)
        .requireSuccess();
  }
}
