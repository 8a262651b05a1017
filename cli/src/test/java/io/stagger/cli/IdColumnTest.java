package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs k-means with {@code --id-column} on real worker processes. */
class IdColumnTest {
  private static final int ROW_COUNT = 9000;

  @TempDir static Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    runCommand("cluster start --cluster @cluster --workers 2 --coordinators 1").requireSuccess();
    Files.writeString(directory.resolve("init.csv"), "0.5,0.5\n100.5,0.5\n200.5,0.5\n");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    runCommand("cluster stop --cluster @cluster").requireSuccess();
  }

  /** Only the last partition has the id that decides between signed and unsigned. */
  @ParameterizedTest
  @CsvSource({
    "signed, '', -9223372036854775808",
    "unsigned, '', 18446744073709551615",
    "string, doc-, naïve id"
  })
  void everyOutputLabelsEachIdAsGiven(String name, String prefix, String lastId)
      throws IOException {
    List<String> rows = new ArrayList<>(List.of("x,key,y"));
    List<String> expected = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row++) {
      String id = row == ROW_COUNT - 1 ? lastId : prefix + (9_007_199_254_740_993L - 7L * row);
      rows.add("%d.25,%s,0.%d".formatted(row % 3 * 100, id, row % 10));
      expected.add(id + "\t" + row % 3);
    }
    Files.write(directory.resolve(name + ".csv"), rows);
    String input = " --input @%s.csv --id-column key".formatted(name);
    String kmeans = "kmeans --cluster @cluster --k 3 --output @" + name;
    runCommand("dataset import points " + name + " --cluster @cluster" + input).requireSuccess();

    runCommand(kmeans + "-stored --init @init.csv --dataset " + name).requireSuccess();
    runCommand(kmeans + "-workers --init @init.csv --output-on-workers --dataset " + name)
        .requireSuccess();
    runCommand(kmeans + "-tsv" + input).requireSuccess();
    runCommand(kmeans + "-parquet --output-format parquet" + input).requireSuccess();

    expected.sort(null);
    assertThat(readSortedAssignments(name + "-stored")).isEqualTo(expected);
    assertThat(readSortedAssignments(name + "-workers")).isEqualTo(expected);
    runCommand("verify kmeans --result @" + name + "-parquet" + input).requireSuccess();
    String verify = "verify kmeans --result @" + name + "-tsv" + input;
    runCommand(verify).requireSuccess();
    Files.writeString(directory.resolve(name + "-tsv/assignments/extra.tsv"), lastId + "\t0\n");
    assertThat(runCommand(verify).json().at("/wrongLabelCount").asInt()).isOne();
  }

  private static List<String> readSortedAssignments(String output) throws IOException {
    List<String> lines = new ArrayList<>();
    try (var files = Files.newDirectoryStream(directory.resolve(output).resolve("assignments"))) {
      for (Path file : files) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    lines.sort(null);
    return lines;
  }

  private static CommandResult runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine);
  }
}
