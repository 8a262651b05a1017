package io.stagger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repeats commands whose outputs another command or another job has written. */
class RepeatedExportTest {
  @TempDir static Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    runOnCluster("cluster start --workers 2 --coordinators 1 --worker-memory 256m")
        .requireSuccess();
    Files.writeString(directory.resolve("edges.csv"), "src,dst\n1,2\n2,3\n3,1\n4,1\n");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    runOnCluster("cluster stop").requireSuccess();
  }

  @Test
  void runAcceptsAnOverlappingPublicationOnlyOfItsOwnJob() throws IOException {
    Files.writeString(
        directory.resolve("overlap.toml"), "[wcc]\ninput = 'edges.csv'\noutput = 'overlap'");
    String command = "run @overlap.toml --run-id 1";
    String jobId = runOnCluster(command).requireSuccess().findValue("id").asText();
    Path jobFile = directory.resolve("overlap/job.json");
    String publishedJson = Files.readString(jobFile);

    repeatDuringPublication(command, jobId, "overlap").requireSuccess();
    assertThat(jobFile).hasContent(publishedJson);
    runOnCluster("wcc --input @edges.csv --output @overlap --overwrite").requireSuccess();
    repeatDuringPublication(command, jobId, "overlap").requireError(2, "already exists");
  }

  /** Hides the output until {@code command} prints {@code jobId}, which is after its check. */
  private static CommandResult repeatDuringPublication(
      String command, String jobId, String outputName) throws IOException {
    Path output = directory.resolve(outputName);
    Path hidden = Files.move(output, directory.resolve(outputName + "-hidden"));
    PrintStream original = System.err;
    var messages =
        new ByteArrayOutputStream() {
          @Override
          public void flush() throws IOException {
            if (toString(UTF_8).contains(jobId) && Files.exists(hidden)) {
              Files.move(hidden, output);
            }
          }
        };
    System.setErr(new PrintStream(messages, true, UTF_8));
    try {
      CommandResult result = runOnCluster(command);
      assertThat(hidden).doesNotExist();
      return result;
    } finally {
      System.setErr(original);
    }
  }

  @Test
  void aChainedJobChangesOnlyWithTheResultThatItReads() throws IOException {
    Path ranks = Files.writeString(directory.resolve("start-2027-01-01.csv"), "id,rank\n4,1.0\n");
    Files.writeString(
        directory.resolve("chain.toml"),
        """
        [writer]
        command = 'pagerank'
        input = 'edges.csv'
        warm-start = 'start-{previous-date}.csv'
        rounds = 1
        output = 'writer'
        output-on-workers = true
        [reader]
        command = 'pagerank'
        input = 'edges.csv'
        teleport = 'writer/ranks'
        output = 'reader'
        """);
    String command = "run @chain.toml --date 2027-01-02";
    JsonNode readerId = runAndDeleteWriter(command, "writer");

    assertThat(runAndDeleteWriter(command, "writer")).isEqualTo(readerId);
    Files.writeString(ranks, "id,rank\n2,1.0\n");
    assertThat(runAndDeleteWriter(command + " --overwrite", "writer")).isNotEqualTo(readerId);
  }

  @Test
  void aChainOfWarmStartsIsRecomputedWithoutOverwrite() throws IOException {
    String table =
        """
        [%1$s]
        command = 'pagerank'
        input = 'edges.csv'
        rounds = 1
        output = '%1$s'
        output-on-workers = true
        %2$s
        """;
    Files.writeString(
        directory.resolve("warm.toml"),
        table.formatted("first", "")
            + table.formatted("second", "warm-start = 'first'")
            + table.formatted("third", "warm-start = 'second'"));
    String command = "run @warm.toml --run-id 1";
    for (JsonNode job : runOnCluster(command).requireSuccess().get("jobs")) {
      runOnCluster("job delete " + job.get("id").asText()).requireSuccess();
    }
    for (String output : List.of("first", "second", "third")) {
      OutputFaults.deletePart(directory.resolve(output));
    }

    runOnCluster(command).requireSuccess();
  }

  @ParameterizedTest
  @CsvSource({"top.tsv"})
  void anOutputOnTheWorkersIsKeptOnlyWithAllItsFiles(String fileName) throws IOException {
    Files.writeString(
        directory.resolve("files.toml"),
        """
        [pagerank]
        input = 'edges.csv'
        top = 2
        output = 'without-%s'
        output-on-workers = true
        """
            .formatted(fileName));
    String command = "run @files.toml --run-id 1";
    JsonNode jobId = runOnCluster(command).requireSuccess().findValue("id");
    runOnCluster("job delete " + jobId.asText()).requireSuccess();
    assertThat(runOnCluster(command).requireSuccess().findValue("id")).isEqualTo(jobId);
    Path file = directory.resolve("without-" + fileName).resolve(fileName);
    Files.delete(file);

    runOnCluster(command).requireSuccess();
    assertThat(file).exists();
  }

  @Test
  void chainedNightsAreKeptAfterTheirJobsAreDeleted() throws IOException {
    Files.writeString(
        directory.resolve("nights.toml"),
        """
        [pagerank]
        input = 'edges.csv'
        rounds = 1
        warm-start = 'nights/{previous-date}'
        output = 'nights/{date}'
        output-on-workers = true
        """);
    List<String> commands =
        List.of("run @nights.toml --date 2027-01-01", "run @nights.toml --date 2027-01-02");
    for (String command : commands) {
      JsonNode jobId = runOnCluster(command).requireSuccess().findValue("id");
      runOnCluster("job delete " + jobId.asText()).requireSuccess();
    }

    for (String command : commands) {
      runOnCluster(command).requireSuccess();
    }
  }

  @ParameterizedTest
  @CsvSource({"page, string, true", "9223372036854775808, integer, true", "7, integer, false"})
  void recomputedComponentsChangeTheirReaderOnlyIfLabelsAreArbitrary(
      String id, String idType, boolean hasArbitraryLabels) throws IOException {
    Files.writeString(directory.resolve("labels.csv"), "src,dst\n1,2\n3," + id + "\n");
    Files.writeString(
        directory.resolve("labels.toml"),
        """
        [writer]
        command = 'wcc'
        input = 'labels.csv'
        ids = '%2$s'
        output = 'labels-%1$s'
        output-on-workers = true
        [reader]
        command = 'pagerank'
        input = 'labels-%1$s/components'
        ids = '%2$s'
        output = 'label-ranks-%1$s'
        """
            .formatted(id, idType));
    String command = "run @labels.toml --run-id 1";
    JsonNode readerId = runAndDeleteWriter(command, "labels-" + id);

    if (hasArbitraryLabels) {
      runOnCluster(command).requireError(2, "label-ranks-" + id + " already exists");
      assertThat(runAndDeleteWriter(command + " --overwrite", "labels-" + id))
          .isNotEqualTo(readerId);
    } else {
      assertThat(runAndDeleteWriter(command, "labels-" + id)).isEqualTo(readerId);
    }
  }

  @Test
  void recomputedRanksChangeAReaderThatDependsOnTheirRowOrder() throws IOException {
    Files.writeString(
        directory.resolve("order.toml"),
        """
        [writer]
        command = 'pagerank'
        input = 'edges.csv'
        output = 'ordered'
        output-on-workers = true
        [reader]
        command = 'kmeans'
        input = 'ordered/ranks'
        columns = '2'
        k = 2
        output = 'row-labels'
        """);
    String command = "run @order.toml --run-id 1";
    JsonNode readerId = runOnCluster(command).requireSuccess().requiredAt("/jobs/reader/id");
    assertThat(runAndDeleteWriter(command, "ordered")).isEqualTo(readerId);

    runOnCluster(command).requireError(2, "row-labels already exists");
    assertThat(runAndDeleteWriter(command + " --overwrite", "ordered")).isNotEqualTo(readerId);
  }

  @Test
  void clusteredRanksAreKeptAfterTheirJobIsDeleted() throws IOException {
    StringBuilder edges = new StringBuilder("src,dst\n");
    for (int id = 0; id < 1000; id++) {
      edges.append("%1$d,%2$d\n%1$d,%3$d\n".formatted(id, (id + 1) % 1000, id * id % 997));
    }
    Files.writeString(directory.resolve("cycles.csv"), edges);
    Path start = Files.writeString(directory.resolve("initial-ranks.csv"), "id,rank\n4,1.0\n");
    Files.writeString(
        directory.resolve("clusters.toml"),
        """
        [pagerank]
        input = 'cycles.csv'
        warm-start = 'initial-ranks.csv'
        tolerance = 0.01
        sync = 'barrier'
        output = 'clustered'
        output-on-workers = true
        [kmeans]
        input = 'clustered/ranks'
        id-column = '1'
        k = 1
        output = 'clusters'
        output-on-workers = true
        """);
    String command = "run @clusters.toml --run-id 1";
    JsonNode jobs = runOnCluster(command).requireSuccess().get("jobs");
    for (JsonNode job : jobs) {
      runOnCluster("job delete " + job.get("id").asText()).requireSuccess();
    }
    // The key omits this warm start. It changes the ranks within the tolerance, as timing does.
    Files.writeString(start, "id,rank\n2,1.0\n");

    assertThat(runOnCluster(command).requireSuccess().at("/jobs/pagerank/id"))
        .isEqualTo(jobs.requiredAt("/pagerank/id"));
  }

  /** Makes the next run compute the job "writer" again. Returns the id of the job "reader". */
  private static JsonNode runAndDeleteWriter(String command, String output) throws IOException {
    JsonNode report = runOnCluster(command).requireSuccess();
    OutputFaults.deletePart(directory.resolve(output));
    runOnCluster("job delete " + report.at("/jobs/writer/id").asText()).requireSuccess();
    return report.requiredAt("/jobs/reader/id");
  }

  private static CommandResult runOnCluster(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine + " --cluster @cluster");
  }
}
