package io.stagger.benchmarks.labels;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.result.ResultValues;
import io.stagger.cli.console.CommandRunner;
import io.stagger.cli.console.ExitCodes;
import io.stagger.formats.npy.NpyArray;
import io.stagger.generator.points.PointSampler;
import io.stagger.generator.points.PointShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Each of three rows is its own cluster, so the result is also the next round's. */
class LabelCommandsTest {
  @TempDir Path directory;

  @BeforeEach
  void writeResult() throws IOException {
    float[] rows = new PointSampler(PointShape.EMBEDDINGS, 8, 1).sampleRows(0, 3);
    writeArray("centroids.npy", ResultValues.of(rows), 3, 8);
    writeArray("assignments.npy", ResultValues.of(new int[] {0, 1, 2}), 3);
    writeArray("cluster-sizes.npy", ResultValues.of(new long[] {1, 1, 1}), 3);
    Files.writeString(directory.resolve("job.json"), "{\"inertia\": 0.0}");
  }

  @Test
  void passesCorrectResultAndFailsWrongLabels() throws IOException {
    assertThat(checkLabels()).isEqualTo(ExitCodes.SUCCESS);
    assertThat(mergeReports()).isEqualTo(ExitCodes.SUCCESS);

    writeArray("assignments.npy", ResultValues.of(new int[] {0, 2, 1}), 3);
    assertThat(checkLabels()).isEqualTo(ExitCodes.SUCCESS);
    assertThat(mergeReports()).isEqualTo(ExitCodes.FAILED);
  }

  @Test
  void failedCheckDeletesEarlierReport() throws IOException {
    checkLabels();
    assertThat(directory.resolve("report.json")).exists();

    Files.delete(directory.resolve("centroids.npy"));
    assertThat(checkLabels()).isNotEqualTo(ExitCodes.SUCCESS);
    assertThat(directory.resolve("report.json")).doesNotExist();
  }

  @Test
  void refusesJsonThatIsNoReport() throws IOException {
    Files.writeString(directory.resolve("report.json"), "{}");

    assertThat(mergeReports()).isEqualTo(ExitCodes.INVALID_INPUT);
  }

  private int checkLabels() {
    return runCommand(new CheckLabelsCommand(), "--report=" + directory.resolve("report.json"));
  }

  private int mergeReports() {
    return runCommand(
        new MergeLabelReportsCommand(),
        "--job=" + directory.resolve("job.json"),
        "--next=" + directory,
        directory.resolve("report.json").toString());
  }

  private int runCommand(Object command, String... arguments) {
    return CommandRunner.runCommand(
        new CommandLine(command),
        Stream.concat(
                Stream.of("--points=3", "--dimensions=8", "--result=" + directory),
                Arrays.stream(arguments))
            .toArray(String[]::new));
  }

  private void writeArray(String name, ResultValues values, long... shape) throws IOException {
    new NpyArray(shape, values).write(directory.resolve(name));
  }
}
