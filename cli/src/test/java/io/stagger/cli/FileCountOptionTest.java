package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs jobs on {@code links}, which has lost one of the four files that its manifests list. */
class FileCountOptionTest {
  @TempDir static Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    runOnCluster("cluster start --workers 2 --coordinators 1 --worker-memory 256m")
        .requireSuccess();
    for (String shard : new String[] {"0/2", "1/2"}) {
      runCommand("generate graph --edges 400 --parts 4 --output @links --shard " + shard)
          .requireSuccess();
    }
    Files.delete(directory.resolve("links/part-00002.tsv"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    runOnCluster("cluster stop").requireSuccess();
  }

  @ParameterizedTest
  @ValueSource(strings = {"never", "always"})
  void countAcceptsAKnownLoss(String uploadMode) throws IOException {
    String command = "pagerank --input @links --output @%1$s --upload %1$s".formatted(uploadMode);
    runOnCluster(command).requireError(2, "part-00002.tsv");
    runOnCluster(command + " --file-count any").requireError(2, "part-00002.tsv");

    runOnCluster(command + " --file-count 2").requireError(2, "has 3 files");
    runOnCluster(command + " --file-count 4").requireError(2, "has 3 files");

    runOnCluster(command + " --file-count 3").requireSuccess();

    String verification = "verify pagerank --input @links --result @" + uploadMode;
    runCommand(verification + " --file-count 3").requireSuccess();
    runCommand(verification + " --file-count 4").requireError(2, "has 3 files on this machine");
  }

  @Test
  void countIsAKeyOfARunFileAndAnOptionOfASideInput() throws IOException {
    String job = "input = 'links'\nfile-count = 3\n";
    Files.writeString(
        directory.resolve("run.toml"),
        """
        [first]
        command = 'pagerank'
        %1$soutput = 'first'
        [pagerank]
        %1$soutput = 'second'
        rounds = 1
        warm-start = 'first'
        file-option = { warm-start.file-count = 'any' }
        """
            .formatted(job));

    runOnCluster("run @run.toml").requireSuccess();

    assertThat(directory.resolve("second/job.json")).exists();
  }

  @ParameterizedTest
  @CsvSource({
    "pagerank --file-count 0, must be a positive integer",
    "pagerank --vertices @links --file-option vertices.file-count=x, must be a positive integer",
    "kmeans --k 2 --file-option init.file-count=1, --file-option has 'init.file-count'",
    "pagerank --accept-lost-shards host-1, pass --file-count",
  })
  void rejectsBadOptions(String command, String expectedText) throws IOException {
    runOnCluster(command + " --input @links --output @rejected").requireError(2, expectedText);
  }

  @Test
  void runFileWithTheRemovedKeyStartsNoJob() throws IOException {
    Files.writeString(
        directory.resolve("old.toml"),
        """
        [pagerank]
        input = 'links/part-00000.tsv'
        output = 'unreached'
        [wcc]
        input = 'links'
        output = 'components'
        accept-lost-shards = ['host-1']
        """);

    runOnCluster("run @old.toml").requireError(2, "pass --file-count");

    assertThat(directory.resolve("unreached")).doesNotExist();
  }

  private static CommandResult runOnCluster(String commandLine) throws IOException {
    return runCommand(commandLine + " --cluster @cluster");
  }

  private static CommandResult runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine);
  }
}
