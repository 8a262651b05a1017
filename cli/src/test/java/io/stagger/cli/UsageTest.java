package io.stagger.cli;

import static io.stagger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsageTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "pagernk | pagernk",
        "pagerank --local --output @out | --input",
        "pagerank --local --input @in | --output",
        "pagerank --local --input @out/in --output @out --overwrite | contains --input",
        "pagerank --local --input @in --output s3a://bucket/out | unsupported URI scheme",
        "pagerank --local --input @in --detach | --detach",
        "pagerank --local --input= --output @out | must not be empty",
        "pagerank --local --input @in --teleport= --output @out | must not be empty",
        "pagerank --local --cluster @c --input @in --output @out | exclude",
        "pagerank --local --input @in --output @out --deadline soon | 1h30m",
        "pagerank --local --input @in --output @out --rounds 3 --sync partial | barrier",
        "pagerank --cluster @c --dataset d --vertices @v --output @out | dataset import",
        "kmeans --local --input @in --output @out | --k",
        "submit --local --jar @none.jar --input @in --output @out | not a readable jar",
        "submit --local --algorithm kmeans --undirected --input @in --output @out | only to a graph",
        "submit --local --attachment a=x --attachment a=y --input @in | one value for each name",
        "job list --cluster @c | not a cluster directory",
        "cluster start --cluster @c --coordinators 2 | 1, 3 or 5",
        "cluster start --cluster @c --workers 1 | --workers",
        "cluster start --cluster @c --worker-cpus 3-1 | --worker-cpus",
        "cluster start --cluster @c --worker-memory 10m | 96 MiB",
        "generate graph --edges 1k --shard 2/2 --output @out | --shard"
      })
  void rejectsBadUsageAndWritesNothing(String commandLine, String expectedText) throws IOException {
    runCommand(directory, commandLine).requireError(2, expectedText);
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "local = true | no job table",
        "local = true;[pagerank | line 2",
        "[pagerank];tolerence = 1 | tolerence",
        "[submit];vertex-values = { teleport = ['a', 'b'] } | one value for each name",
        "[submit];parameter = { sizes = [1, 2] } | both 'sizes=1' and 'sizes=2'",
        "[pagerank];detach = true | detach",
        "[ranks];input = 1 | command"
      })
  void namesTheMistakeInARunFile(String lines, String expectedText) throws IOException {
    Files.writeString(directory.resolve("run.toml"), lines.replace(';', '\n'));
    runCommand(directory, "run @run.toml").requireError(2, expectedText);
  }

  @ParameterizedTest
  @CsvSource({"--input @*/seeds/rows.tsv", "--input @in --teleport @out/seeds"})
  void rejectsAnOutputThatAGlobOrADirectoryOfTheInputReaches(String options) throws IOException {
    Path seeds = Files.createDirectories(directory.resolve("out/seeds"));
    Files.writeString(seeds.resolve("rows.tsv"), "1\t2\n");
    runCommand(directory, "pagerank --local --output @out --overwrite " + options)
        .requireError(2, "would delete");
  }

  @Test
  void rejectsAnOutputThatContainsTheTeleportFile() throws IOException {
    Files.createFile(Files.createDirectory(directory.resolve("out")).resolve("seeds"));
    runCommand(
            directory,
            "pagerank --local --input @in --teleport @out/seeds --output @out --overwrite")
        .requireError(2, "contains the input file");
  }

  @Test
  void failsIfStandardOutputIsNotWritable() {
    PrintStream original = System.out;
    var closed = new PrintStream(OutputStream.nullOutputStream());
    closed.close();
    System.setOut(closed);
    try {
      assertThat(Main.runCommand("generate", "graph", "--edges=1k", "--output=" + directory))
          .isEqualTo(1);
    } finally {
      System.setOut(original);
    }
  }

  @Test
  void runsALocalJobAndLeavesNoProcess() throws IOException {
    Files.writeString(directory.resolve("edges.csv"), "a,b\nb,c\n");
    runCommand(
            directory,
            "bfs --local --workers 2 --header false --source a --input @edges.csv --output @out")
        .requireSuccess();
    List<String> rows = new ArrayList<>();
    for (InputFile file : FileAccess.createUnrestricted().listFiles(directory + "/out/depths")) {
      rows.addAll(Files.readAllLines(Path.of(file.name())));
    }
    assertThat(rows).containsExactlyInAnyOrder("a\t0", "b\t1", "c\t2");
    assertThat(ProcessHandle.current().children()).isEmpty();
  }
}
