package io.stagger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stagger.client.ClientConfig;
import io.stagger.client.StaggerClient;
import io.stagger.files.FileOperations;
import io.stagger.formats.npy.NpyArray;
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

/** Runs the commands against one cluster of real processes. */
class ClusterCommandsTest {
  @TempDir static Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    runOnCluster("cluster start --workers 2 --coordinators 1 --worker-memory 400m")
        .requireSuccess();
    runCommand("generate graph --edges 20k --output @graph").requireSuccess();
    runCommand("generate points --points 2k --dimensions 9 --output @points").requireSuccess();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    runOnCluster("cluster stop").requireSuccess();
  }

  @Test
  void verifiesAResultAndRejectsADamagedOne() throws IOException {
    runOnCluster("pagerank --input @graph --damping 0.7 --output @ranks").requireSuccess();
    runCommand("verify pagerank --input @graph --result @ranks").requireSuccess();
    runOnCluster("pagerank --input @graph --output @ranks").requireError(2, "--overwrite");
    runOnCluster("pagerank --input @graph --warm-start @ranks --output @warm").requireSuccess();
    runCommand("verify pagerank --input @graph --result @warm").requireSuccess();
    Files.writeString(directory.resolve("warm/ranks/part-extra.tsv"), "0\t0.1\n");
    assertThat(runCommand("verify pagerank --input @graph --result @warm").exitCode()).isEqualTo(1);
  }

  @Test
  void rejectsAnUnknownTuningSwitchAndWeightedPoints() throws IOException {
    runOnCluster("pagerank --input @graph --tuning max-stalenes=0 --output @x")
        .requireError(2, "'max-stalenes'");
    runOnCluster("kmeans --input @points --k 2 --weighted --output @x")
        .requireError(2, "weighted does not apply to points");
  }

  @Test
  void reportsTheSchemasAndTheSkippedRows() throws IOException {
    Files.createDirectory(directory.resolve("shards"));
    Files.writeString(directory.resolve("shards/a.csv"), "page,link\n-1,2\n2,3\n3,\n");
    Files.writeString(directory.resolve("shards/b.csv"), "link,page\n3,4\n4,5\n,3\n");
    Files.writeString(directory.resolve("seeds.txt"), "3\n99\n");
    String options =
        " --input @shards --teleport @seeds.txt --file-option teleport.columns=1 --file-option teleport.ignore-unmatched=true --output @seeded --max-bad-rows ";

    runOnCluster("pagerank --tuning split-bytes=1" + options + 1).requireError(2, "bad rows");
    JsonNode job = runOnCluster("pagerank" + options + 2).requireSuccess();

    assertThat(job.get("badRowCount").asInt()).isEqualTo(2);
    assertThat(job.get("inputFileCount").asInt()).isEqualTo(2);
    assertThat(job.at("/schemas/input").asText())
        .isEqualTo("source = column 'page', target = column 'link', integer ids");
    assertThat(job.at("/schemas/teleport").asText()).isEqualTo("id = column 1, integer ids");
    runCommand("verify pagerank" + options + 2).requireSuccess();
    JsonNode warm =
        runOnCluster(
                "submit --algorithm pagerank --input @shards --max-bad-rows 2 --vertex-values warm-start=@seeded --output @rerun")
            .requireSuccess();
    assertThat(warm.get("warm-start.matchedCount").asInt()).isEqualTo(5);
  }

  @Test
  void readsTheTableOfAnOutputWithItsOwnQuotes() throws IOException {
    Files.writeString(directory.resolve("quoted.tsv"), "src\tdst\na\"b\tc\nc\ta\"b\nc\td\n");
    String input = " --input @quoted.tsv --quotes none";
    runOnCluster("pagerank --output @quoted" + input).requireSuccess();
    Files.createSymbolicLink(directory.resolve("quoted-link"), directory.resolve("quoted/ranks"));
    String options =
        input
            + " --teleport @quoted-link --vertices @quoted/ranks/part-*"
            + " --file-option vertices.columns=1 --output @requoted";

    for (String upload : List.of("never", "always")) {
      JsonNode job =
          runOnCluster(
                  "pagerank --overwrite --warm-start @quoted/ranks --upload " + upload + options)
              .requireSuccess();

      assertThat(job.get("warm-start.matchedCount").asInt()).isEqualTo(3);
      assertThat(job.get("vertexCount").asInt()).isEqualTo(3);
    }
    runCommand("verify pagerank" + options).requireSuccess();
  }

  @Test
  void readsACopyOfATableWithItsOwnQuotes() throws IOException {
    Files.writeString(directory.resolve("inches.tsv"), "src\tdst\na\"b\tc\nc\ta\"b\nc\td\n");
    String command = "pagerank --input @inches.tsv --quotes none --rounds 1";
    runOnCluster(command + " --output @inches").requireSuccess();
    Files.move(directory.resolve("inches/ranks"), directory.resolve("inches-ranks"));

    // Without job.json, the table has the bytes of a user's file whose ids have quotes.
    String warmCommand = command + " --warm-start @inches-ranks --output @inches-warm";
    String option = "--file-option warm-start.quotes=double";
    runOnCluster(warmCommand).requireError(2, option);
    JsonNode job = runOnCluster(warmCommand + " " + option).requireSuccess();

    assertThat(job.get("warm-start.matchedCount").asInt()).isEqualTo(3);
  }

  @Test
  void matchesInitialCentroidsByColumnName() throws IOException {
    Files.writeString(directory.resolve("named.csv"), "x,y\n0.5,90.5\n90.5,0.5\n");
    Files.writeString(directory.resolve("init.csv"), "Y,X\n80.5,1.5\n1.5,80.5\n");
    runOnCluster("kmeans --k 2 --input @named.csv --init @init.csv --output @named")
        .requireSuccess();
    assertThat(NpyArray.read(directory.resolve("named/assignments.npy")).values().toIntArray())
        .containsExactly(0, 1);
    runCommand("verify kmeans --input @named.csv --init @init.csv --result @named")
        .requireSuccess();
    Files.writeString(directory.resolve("noted.csv"), "# Scaled: y, x\n1.5,80.5\n80.5,1.5\n");
    runOnCluster("kmeans --k 2 --input @named.csv --init @noted.csv --output @noted")
        .requireError(2, "--file-option init.header=false");
  }

  @Test
  void ignoresTheIdColumnOfInitialCentroids() throws IOException {
    Files.writeString(directory.resolve("keyed.csv"), "h,x,y\n7,0.5,90.5\n9,90.5,0.5\n");
    Files.writeString(directory.resolve("with-id.csv"), "h,y,x\n7,80.5,1.5\n9,1.5,80.5\n");
    Files.writeString(directory.resolve("without-id.csv"), "y,x\n80.5,1.5\n1.5,80.5\n");
    for (String name : List.of("with-id", "without-id")) {
      runOnCluster(
              "kmeans --k 2 --input @keyed.csv --id-column h --init @%s.csv --output @%s"
                  .formatted(name, name))
          .requireSuccess();
      assertThat(
              NpyArray.read(directory.resolve(name + "/initial-centroids.npy"))
                  .values()
                  .toFloatArray())
          .containsExactly(1.5f, 80.5f, 80.5f, 1.5f);
    }
  }

  @Test
  void attachesARepeatedCommandToTheSameJob() throws IOException {
    String command = "kmeans --input @points --k 5 --idempotency-key night-1 ";
    JsonNode id = runOnCluster(command + "--detach").requireSuccess().get("id");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(runOnCluster(command + "--output @keyed").requireSuccess().get("id"))
          .isEqualTo(id);
    }
    runCommand("verify kmeans --input @points --result @keyed").requireSuccess();
    runOnCluster("kmeans --input @points --k 6 --warm-start @keyed --output @x")
        .requireError(2, "5 rows");
  }

  @Test
  void aReusedKeyDoesNotReplaceTheOutputOfAnotherJob() throws IOException {
    String options = " --idempotency-key night-2 --output @earlier";
    JsonNode id = runOnCluster("kmeans --input @points --k 2" + options).requireSuccess().get("id");
    runOnCluster("job delete " + id.asText()).requireSuccess();

    runOnCluster("pagerank --input @graph" + options).requireError(2, "--overwrite");
  }

  @Test
  void aRetryDoesNotDeleteFilesAddedToItsOutput() throws IOException {
    for (String option : new String[] {"", " --output-on-workers"}) {
      String name = "annotated" + option.length();
      String command =
          "kmeans --input @points --k 2 --idempotency-key night-3 --output @" + name + option;
      runOnCluster(command).requireSuccess();
      Path addedFile = Files.writeString(directory.resolve(name).resolve("sizes.npy"), "added");

      runOnCluster(command).requireError(2, "sizes.npy");
      assertThat(addedFile).hasContent("added");

      runOnCluster(command + " --overwrite").requireSuccess();
      assertThat(addedFile).doesNotExist();
    }
  }

  @Test
  void startsFromAnOutputWhoseNameHasGlobCharacters() throws IOException {
    runOnCluster("submit --algorithm kmeans --parameter k=2 --input @points --output @k[1]")
        .requireSuccess();
    runOnCluster("kmeans --input @points --k 2 --init @k[1] --output @k2").requireSuccess();
  }

  @Test
  void workersDoNotReadTheirOwnFileDescriptors() throws IOException {
    runOnCluster("pagerank --input /dev/fd/99999 --output @x").requireError(2, "pipe");
  }

  @Test
  void aRepeatedRunCompletesAnOutputOnTheWorkers() throws IOException {
    Path runFile = Files.createDirectories(directory.resolve("settings")).resolve("run.toml");
    Files.writeString(
        runFile,
        "[kmeans]\nk = 2\ninput = '../points'\noutput = '../sharded'\noutput-on-workers = true");
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("etc")).resolve("link"),
        directory.resolve("settings"));
    runOnCluster("run @etc/link/run.toml --run-id 1").requireSuccess();
    FileOperations.deleteTree(directory.resolve("sharded/assignments"));

    runOnCluster("run @etc/link/run.toml --run-id 1").requireSuccess();

    assertThat(directory.resolve("sharded/assignments")).isNotEmptyDirectory();
  }

  @Test
  void keepsDatasetsAndResultsAcrossARestart() throws IOException {
    runOnCluster("dataset import graph links --input @graph").requireSuccess();
    String id =
        runOnCluster("pagerank --dataset links --detach").requireSuccess().get("id").asText();
    runOnCluster("cluster stop").requireSuccess();
    assertThat(runOnCluster("cluster status").requireSuccess().findValuesAsText("state"))
        .containsExactly("DOWN", "DOWN", "DOWN");
    JsonNode status = runOnCluster("cluster start").requireSuccess();
    assertThat(status.findValuesAsText("state")).containsExactly("UP", "UP", "UP");
    assertThat(runOnCluster("cluster start").requireSuccess().findValues("pid"))
        .isEqualTo(status.findValues("pid"));
    runOnCluster("job wait " + id).requireSuccess();
    runOnCluster("job result " + id + " --output @restarted").requireSuccess();
    runCommand("verify pagerank --input @graph --result @restarted").requireSuccess();
    runOnCluster("job delete " + id).requireSuccess();
    runOnCluster("job status " + id).requireError(2, id);
  }

  @Test
  void repeatsOnlyTheJobsOfARunThatFailedOrWhoseInputChanged() throws IOException {
    Files.writeString(
        directory.resolve("nightly.toml"),
        """
        cluster = "cluster"
        deadline = "1h"
        [kmeans]
        input = "points"
        output = "clusters-{date}"
        warm-start = "clusters-{previous-date}"
        k = 3
        [pagerank]
        input = "night.tsv"
        output = "ranks-{date}"
        overwrite = true
        """);
    CommandResult failed = runNightly("1 2\n3\n");
    assertThat(failed.exitCode()).isEqualTo(2);
    assertThat(directory.resolve("ranks-2030-01-02")).doesNotExist();
    JsonNode retried = runNightly("1 2\n").requireSuccess();
    assertThat(retried.at("/jobs/kmeans/id").asText())
        .isNotEmpty()
        .isEqualTo(failed.json().at("/jobs/kmeans/id").asText());
    assertThat(retried.at("/jobs/pagerank/vertexCount").asInt()).isEqualTo(2);
    assertThat(runNightly("1 1\n").requireSuccess().at("/jobs/pagerank/vertexCount").asInt())
        .isEqualTo(1);
  }

  @Test
  void warmStartsFromTheLatestCompleteNightAndSkipsANightAfterABackfill() throws IOException {
    Files.writeString(
        directory.resolve("dates.toml"),
        "[pagerank]\ninput = 'graph'\noutput = 'dated/{date}'\nwarm-start = 'dated/{previous-date}'\n");
    Files.createDirectories(directory.resolve("dated/2030-02-01"));
    Files.createDirectories(directory.resolve("dated/2030-02-03"));
    Files.writeString(
        Files.createDirectories(directory.resolve("dated/2030-02-04/ranks")).resolve("part-0.tsv"),
        "1");
    String command = "run @dates.toml --date 2030-02-0";
    assertThat(captureStandardError(command + 2)).contains("without a warm start");
    assertThat(captureStandardError(command + 1)).contains("without a warm start");
    assertThat(captureStandardError(command + 2)).contains("already complete");
    assertThat(captureStandardError(command + 5)).containsPattern("Warm start from .*2030-02-02");
    assertThat(
            captureStandardError(
                "kmeans --input @points --k 3 --output @cold --warm-start @dated/2030-02-03"))
        .contains("without a warm start");
  }

  @Test
  void reportsThatARunReusesAnEarlierJob() throws IOException {
    Files.writeString(
        directory.resolve("reuse.toml"), "[pagerank]\ninput = 'graph'\noutput = 'reused'\n");
    JsonNode job = runOnCluster("run @reuse.toml --run-id 1").requireSuccess().at("/jobs/pagerank");
    String[] expected = {
      "earlier job " + job.get("id").asText(), job.get("submitTime").asText(), "--run-id"
    };
    assertThat(captureStandardError("run @reuse.toml --run-id 1")).contains(expected);
    Files.move(directory.resolve("reused"), directory.resolve("moved"));
    assertThat(captureStandardError("run @reuse.toml --run-id 1")).contains(expected);
    assertThat(captureStandardError("run @reuse.toml --run-id 2 --overwrite"))
        .doesNotContain("earlier job");
  }

  @Test
  void digestsTheFilesThatWorkersSeeInAnUnlistedJob() throws IOException {
    var client = new StaggerClient(ClientConfig.read(directory.resolve("cluster")));
    Path shard = directory.resolve("shard.tsv");
    assertThat(client.computeInputDigest(shard.toString())).isEmpty();
    long original =
        client.computeInputDigest(Files.writeString(shard, "1 2").toString()).orElseThrow();
    assertThat(client.computeInputDigest(shard.toString())).hasValue(original);
    assertThat(client.computeInputDigest(Files.writeString(shard, "1 3").toString()).orElseThrow())
        .isNotEqualTo(original);
    assertThat(client.listJobs()).noneMatch(job -> shard.toString().equals(job.input()));
  }

  private static String captureStandardError(String commandLine) throws IOException {
    PrintStream original = System.err;
    var output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      runOnCluster(commandLine).requireSuccess();
    } finally {
      System.setErr(original);
    }
    return output.toString(UTF_8);
  }

  private static CommandResult runNightly(String edges) throws IOException {
    Files.writeString(directory.resolve("night.tsv"), edges);
    return runCommand("run @nightly.toml --date 2030-01-02");
  }

  private static CommandResult runOnCluster(String commandLine) throws IOException {
    return runCommand(commandLine + " --cluster @cluster");
  }

  private static CommandResult runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine);
  }
}
