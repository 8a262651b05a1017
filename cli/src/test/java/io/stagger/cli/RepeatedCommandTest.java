package io.stagger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stagger.client.ClientConfig;
import io.stagger.client.StaggerClient;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats commands after their jobs, outputs or datasets have changed. */
class RepeatedCommandTest {
  private static final int RETAINED_RESULT_COUNT = 20;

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
  void runRecomputesAnExpiredResultWhoseOutputIsDamaged() throws IOException {
    Files.writeString(
        directory.resolve("run.toml"),
        """
        [pagerank]
        input = 'edges.csv'
        output = 'on-workers'
        output-on-workers = true
        [wcc]
        input = 'edges.csv'
        output = 'shared'
        """);
    runOnCluster("run @run.toml --run-id 1").requireSuccess();
    String keyedCommand = "pagerank --input @edges.csv --output @keyed --idempotency-key expired";
    runOnCluster(keyedCommand).requireSuccess();
    for (int index = 0; index < RETAINED_RESULT_COUNT; index++) {
      runOnCluster("wcc --input @edges.csv --output @later --overwrite").requireSuccess();
    }
    File table = directory.resolve("on-workers/ranks").toFile();
    for (File part : table.listFiles()) {
      Files.delete(part.toPath());
    }
    Files.move(directory.resolve("shared"), directory.resolve("moved"));

    runOnCluster("run @run.toml --run-id 1").requireSuccess();

    int rowCount = 0;
    for (File part : table.listFiles()) {
      rowCount += Files.readAllLines(part.toPath()).size();
    }
    assertThat(rowCount).isEqualTo(4);
    assertThat(directory.resolve("shared/job.json")).exists();

    JsonNode keyedJob = runOnCluster(keyedCommand).requireSuccess();
    assertThat(keyedJob.get("idempotencyKey").asText()).isEqualTo("expired/2");
    assertThat(runOnCluster(keyedCommand).requireSuccess().get("id")).isEqualTo(keyedJob.get("id"));
  }

  @Test
  void aRecomputedNightKeepsItsInitialCentroids() throws IOException {
    Files.writeString(
        directory.resolve("nights.toml"),
        """
        [kmeans]
        input = 'points-{date}.csv'
        output = 'clusters/{date}'
        warm-start = 'clusters/{previous-date}'
        output-on-workers = true
        k = 4
        max-rounds = 1
        """);
    for (int day = 1; day <= 3; day++) {
      writePoints("points-2027-01-0%d.csv".formatted(day), day);
    }
    String command = "run @nights.toml --date 2027-01-0";
    JsonNode coldReport = runOnCluster(command + 2).requireSuccess();
    JsonNode warmReport = runOnCluster(command + 3).requireSuccess();

    runOnCluster(command + 1).requireSuccess();
    assertRecomputesInertia(command + 2, coldReport);
    writePoints("points-2027-01-02.csv", 4);
    runOnCluster(command + "2 --overwrite").requireSuccess();
    assertRecomputesInertia(command + 3, warmReport);
  }

  private static void assertRecomputesInertia(String command, JsonNode report) throws IOException {
    runOnCluster("job delete " + report.findValue("id").asText()).requireSuccess();
    assertThat(runOnCluster(command).requireSuccess().findValue("inertia"))
        .isEqualTo(report.findValue("inertia"));
  }

  private static void writePoints(String fileName, int seed) throws IOException {
    Files.write(
        directory.resolve(fileName),
        new Random(seed).ints(50, 100, 1000).mapToObj(value -> value + ".5,1.5").toList());
  }

  @Test
  void aRecomputedNightNeedsOverwriteIfItsInitialRanksHaveChanged() throws IOException {
    Path ranks = Files.writeString(directory.resolve("start-2027-01-01.csv"), "id,rank\n4,1.0\n");
    Files.writeString(
        directory.resolve("rounds.toml"),
        """
        [pagerank]
        input = 'edges.csv'
        output = 'one-round'
        warm-start = 'start-{previous-date}.csv'
        output-on-workers = true
        rounds = 1
        """);
    String command = "run @rounds.toml --date 2027-01-03";
    runAndDeleteJob(command);
    OutputFaults.deletePart(directory.resolve("one-round"));
    Files.writeString(directory.resolve("start-2027-01-02.csv"), "id,rank\n3,1.0\n");
    assertThat(runAndDeleteJob(command).findValue("sideInputs").get(0).asText())
        .isEqualTo(ranks.toString());
    OutputFaults.deletePart(directory.resolve("one-round"));
    Files.writeString(ranks, "id,rank\n2,1.0\n");

    assertNeedsOverwrite(command);
  }

  @Test
  void aRefusedNightIsRecomputedOnceItsWarmStartIsRestored() throws IOException {
    Path ranks = Files.writeString(directory.resolve("moved-2027-01-01.csv"), "id,rank\n4,1.0\n");
    Files.writeString(
        directory.resolve("restored.toml"),
        """
        [pagerank]
        input = 'edges.csv'
        output = 'restored'
        warm-start = 'moved-{previous-date}.csv'
        output-on-workers = true
        rounds = 1
        """);
    String command = "run @restored.toml --date 2027-01-02";
    runAndDeleteJob(command);
    OutputFaults.deletePart(directory.resolve("restored"));
    Path archivedRanks = Files.move(ranks, directory.resolve("archived.csv"));
    runOnCluster(command).requireError(2, "already exists");
    Files.move(archivedRanks, ranks);

    JsonNode report = runOnCluster(command).requireSuccess();

    assertThat(report.findValue("sideInputs").get(0).asText()).isEqualTo(ranks.toString());
    assertThat(runOnCluster(command).requireSuccess().findValue("id"))
        .isEqualTo(report.findValue("id"));
  }

  @Test
  void runSkipsAJobWhoseUploadedInputTheWorkersNowSee() throws IOException {
    // The workers are other processes, in which this path does not exist.
    Path clientOnlyPath =
        Path.of("/proc/self/task/" + ProcessHandle.current().pid() + "/root" + directory);
    Path link = Files.createSymbolicLink(directory.resolve("mount"), clientOnlyPath);
    Files.writeString(
        directory.resolve("mount.toml"), "[wcc]\ninput = 'mount/edges.csv'\noutput = 'uploaded'\n");
    String command = "run @mount.toml --run-id 1";
    JsonNode jobId = runOnCluster(command).requireSuccess().findValue("id");
    Files.delete(link);
    Files.createSymbolicLink(link, directory);

    assertThat(runOnCluster(command).requireSuccess().findValue("id")).isEqualTo(jobId);
    // The workers see the same name, size and samples with another modification time.
    Path otherMount = Files.createDirectory(directory.resolve("other-mount"));
    Files.copy(directory.resolve("edges.csv"), otherMount.resolve("edges.csv"));
    Files.delete(link);
    Files.createSymbolicLink(link, otherMount);
    runOnCluster(command).requireError(2, "uploaded already exists");
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "always"})
  void runSkipsAJobThatReadsARewrittenOutputByAGlob(String uploadMode) throws IOException {
    Path runDirectory = directory.resolve("glob-" + uploadMode);
    Path otherTable = Files.createDirectories(runDirectory.resolve("runs/2026-12-31/components"));
    Path otherPart = Files.writeString(otherTable.resolve("rows.tsv"), "7\t7\n8\t7\n");
    Files.writeString(
        runDirectory.resolve("glob.toml"),
        """
        [wcc]
        input = '../edges.csv'
        output = 'runs/{date}'
        output-on-workers = true
        [merged]
        command = 'wcc'
        input = 'runs/*/components'
        upload = '%s'
        output = 'merged'
        """
            .formatted(uploadMode));
    String command = "run @glob-" + uploadMode + "/glob.toml --date 2027-01-01";
    JsonNode jobId = runOnCluster(command).requireSuccess().requiredAt("/jobs/merged/id");

    assertThat(runOnCluster(command).requireSuccess().at("/jobs/merged/id")).isEqualTo(jobId);
    Files.setLastModifiedTime(otherPart, FileTime.fromMillis(1000));
    runOnCluster(command).requireError(2, "merged already exists");
  }

  @Test
  void runSkipsAJobThatNamesARewrittenOutputByALink() throws IOException {
    Files.createSymbolicLink(directory.resolve("teleport-link"), Path.of("teleport-source"));
    Files.writeString(
        directory.resolve("teleport-link.toml"),
        """
        [pagerank]
        input = 'edges.csv'
        output = 'teleport-source'
        output-on-workers = true
        [reader]
        command = 'pagerank'
        input = 'edges.csv'
        teleport = 'teleport-link'
        output = 'teleport-reader'
        """);
    String command = "run @teleport-link.toml --run-id 1";
    JsonNode jobId = runOnCluster(command).requireSuccess().requiredAt("/jobs/reader/id");

    assertThat(runOnCluster(command).requireSuccess().at("/jobs/reader/id")).isEqualTo(jobId);
  }

  @Test
  void runDoesNotSkipAJobThatImportedOtherFilesThanItListed() throws IOException {
    Files.writeString(
        directory.resolve("raced.toml"),
        """
        [wcc]
        input = 'edges.csv'
        output = 'raced/1'
        output-on-workers = true
        [pagerank]
        input = 'raced/*/components'
        output = 'raced-ranks'
        """);
    String command = "run @raced.toml --run-id 1";
    JsonNode job = runOnCluster(command).requireSuccess().requiredAt("/jobs/pagerank");
    runOnCluster("job delete " + job.get("id").asText()).requireSuccess();
    runOnCluster(command).requireSuccess();
    // The job.json of an import that followed another command's --overwrite of raced/1.
    job.withObject("/inputVersions").put("input", "0000000000000000");
    Files.writeString(directory.resolve("raced-ranks/job.json"), job.toString());

    runOnCluster(command).requireError(2, "raced-ranks already exists");
  }

  @Test
  void aRecomputedKeyNeedsOverwriteIfItsFilesHaveChanged() throws IOException {
    Path edges = Files.writeString(directory.resolve("changed.csv"), "src,dst\n1,2\n2,3\n");
    String command = "pagerank --input @changed.csv --output @changed --idempotency-key changed";
    runAndDeleteJob(command);
    Files.writeString(edges, "src,dst\n2,1\n3,2\n");

    assertNeedsOverwrite(command);
  }

  @Test
  void aRecomputedKeyNeedsOverwriteIfTheEarlierJobHasNoVersions() throws IOException {
    Path edges = Files.writeString(directory.resolve("upgraded.csv"), "src,dst\n1,2\n2,3\n");
    String command = "pagerank --input @upgraded.csv --output @upgraded --idempotency-key upgraded";
    runAndDeleteJob(command);
    removeVersions("upgraded");
    Files.writeString(edges, "src,dst\n2,1\n3,2\n");

    assertNeedsOverwrite(command);
  }

  @Test
  void aNightWithoutVersionsNeedsOverwriteOnlyIfItHadInitialRanks() throws IOException {
    Files.writeString(
        directory.resolve("unversioned.toml"),
        """
        [pagerank]
        input = 'edges.csv'
        output = 'unversioned/{date}'
        warm-start = 'unversioned/{previous-date}'
        output-on-workers = true
        rounds = 1
        """);
    String command = "run @unversioned.toml --date 2027-01-0";
    for (int day = 1; day <= 2; day++) {
      runAndDeleteJob(command + day);
      removeVersions("unversioned/2027-01-0" + day);
    }
    for (int day = 1; day <= 2; day++) {
      OutputFaults.deletePart(directory.resolve("unversioned/2027-01-0" + day));
    }

    runOnCluster(command + 1).requireSuccess();
    Files.move(directory.resolve("unversioned/2027-01-01"), directory.resolve("archived"));
    assertThat(runOnCluster(command + 2).json().at("/jobs/pagerank/error/message").asText())
        .contains("2027-01-01 does not exist on any worker");
    runOnCluster("output delete @unversioned/2027-01-01").requireSuccess();
    assertNeedsOverwrite(command + 2);
  }

  @Test
  void aRecomputedKeyReplacesTheOutputOfAnUnchangedDataset() throws IOException {
    writePoints("stored.csv", 1);
    runOnCluster("dataset import points stored --input @stored.csv").requireSuccess();
    String command = "kmeans --dataset stored --k 2 --output @stored --idempotency-key stored";
    runAndDeleteJob(command);

    runOnCluster(command).requireSuccess();
  }

  /** Removes the fields of job.json that releases 637f048 and 83cadd4 do not write. */
  private static void removeVersions(String output) throws IOException {
    File jobFile = directory.resolve(output).resolve("job.json").toFile();
    ObjectMapper mapper = new ObjectMapper();
    ObjectNode job = (ObjectNode) mapper.readTree(jobFile);
    mapper.writeValue(jobFile, job.remove(List.of("inputVersions", "fingerprints", "sideInputs")));
  }

  /** The second command finds the job that the first one has computed. */
  private static void assertNeedsOverwrite(String command) throws IOException {
    runOnCluster(command).requireError(2, "already exists");
    runOnCluster(command).requireError(2, "already exists");
    runOnCluster(command + " --overwrite").requireSuccess();
  }

  private static JsonNode runAndDeleteJob(String command) throws IOException {
    JsonNode report = runOnCluster(command).requireSuccess();
    runOnCluster("job delete " + report.findValue("id").asText()).requireSuccess();
    return report;
  }

  /** Gives job.json the key and the version of a listing with a newer copy on another host. */
  @Test
  void runRecognizesAJobThatHasListedMoreCopies() throws IOException {
    Path edges = Files.copy(directory.resolve("edges.csv"), directory.resolve("copied.csv"));
    Files.writeString(
        directory.resolve("copies.toml"),
        "run-id = '1'\n[wcc]\ninput = 'copied.csv'\noutput = 'copies'");
    JsonNode jobId = runAndDeleteJob("run @copies.toml").findValue("id");
    Path jobFile = directory.resolve("copies/job.json");
    Files.writeString(
        jobFile,
        Files.readString(jobFile)
            .replaceAll("v2-\\p{XDigit}{24}", "v2-" + "0".repeat(24))
            .replaceAll("\\p{XDigit}{16} \\p{XDigit}{8}", "$0 00000001"));

    assertThat(runOnCluster("run @copies.toml").requireSuccess().findValue("id")).isEqualTo(jobId);
    Files.setLastModifiedTime(edges, FileTime.fromMillis(1_000));
    runOnCluster("run @copies.toml").requireError(2, "already exists");
  }

  /** The metadata names deleted blocks, as after the restore of a backup. */
  @Test
  void aJobRunsAgainIfTheBlocksOfItsResultAreLost() throws IOException {
    Files.writeString(
        directory.resolve("lost.toml"),
        "[wcc]\ninput = 'edges.csv'\noutput = 'lost'\noutput-on-workers = true\n");
    String keyedCommand = "wcc --input @edges.csv --output @lost-keyed --idempotency-key lost";
    runOnCluster("run @lost.toml --run-id 1").requireSuccess();
    runOnCluster(keyedCommand).requireSuccess();
    stopCluster();
    OutputFaults.deletePart(directory.resolve("lost"));
    try (Stream<Path> paths = Files.walk(directory.resolve("cluster"))) {
      for (Path block : paths.filter(path -> path.toString().endsWith(".block")).toList()) {
        Files.delete(block);
      }
    }
    runOnCluster("cluster start").requireSuccess();

    JsonNode report = runOnCluster("run @lost.toml --run-id 1").requireSuccess();
    JsonNode keyedJob = runOnCluster(keyedCommand).requireSuccess();

    assertThat(report.findValue("idempotencyKey").asText()).endsWith("/2");
    assertThat(keyedJob.get("idempotencyKey").asText()).isEqualTo("lost/2");
  }

  @Test
  void runRecognizesTheKeyOfRelease83cadd4() throws Exception {
    Path edges = directory.resolve("edges.csv");
    Path ranks = Files.writeString(directory.resolve("baseline.csv"), "id,rank\n4,1.0\n");
    Path output = directory.resolve("legacy");
    Files.writeString(
        directory.resolve("legacy.toml"),
        "[legacy]\ncommand = 'pagerank'\ninput = 'edges.csv'\noutput = 'legacy'\nwarm-start = 'baseline.csv'");
    var client = new StaggerClient(ClientConfig.read(directory.resolve("cluster")));
    List<Object> parts =
        List.of(
            "1",
            List.of("pagerank", "--input=" + edges, "--output=" + output, "--warm-start=" + ranks),
            describeFile(edges),
            describeFile(ranks),
            client.computeInputDigest(ranks.toString()),
            client.computeInputDigest(edges.toString()));
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(parts.toString().getBytes(UTF_8));
    String key = "run/legacy/%s/1".formatted(HexFormat.of().formatHex(digest, 0, 12));
    JsonNode job =
        runOnCluster("pagerank --input @edges.csv --output @legacy --idempotency-key " + key)
            .requireSuccess();

    assertThat(runOnCluster("run @legacy.toml --run-id 1").requireSuccess().findValue("id"))
        .isEqualTo(job.get("id"));
    runOnCluster("run @legacy.toml --run-id 2").requireError(2, "already exists");
  }

  @Test
  void runRecognizesTheUploadFingerprintOfReleaseA15f75d7() throws Exception {
    Path edges = Files.copy(directory.resolve("edges.csv"), directory.resolve("old-upload.csv"));
    Path output = directory.resolve("old-upload");
    Files.writeString(
        directory.resolve("old-upload.toml"),
        "[wcc]\ninput = 'old-upload.csv'\noutput = 'old-upload'\nupload = 'always'");
    String command = "run @old-upload.toml --run-id 1";
    JsonNode jobId = runAndDeleteJob(command).findValue("id");
    List<Object> parts =
        List.of(
            "1",
            List.of("wcc", "--input=" + edges, "--output=" + output, "--upload=always"),
            "{}",
            describeFile(edges));
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(parts.toString().getBytes(UTF_8));
    File jobFile = output.resolve("job.json").toFile();
    ObjectMapper mapper = new ObjectMapper();
    ObjectNode job = (ObjectNode) mapper.readTree(jobFile);
    // The key has the modification times, which differ after an input was exported again.
    job.put("idempotencyKey", "run/wcc/v2-%s/1".formatted("0".repeat(24)));
    job.putObject("fingerprints").put("runOptions", HexFormat.of().formatHex(digest, 0, 12));
    mapper.writeValue(jobFile, job);

    assertThat(runOnCluster(command).requireSuccess().findValue("id")).isEqualTo(jobId);
    Files.writeString(edges, "src,dst\n7,8\n");
    runOnCluster(command).requireError(2, "already exists");
  }

  private static List<Object> describeFile(Path path) {
    FileAccess files = FileAccess.createUnrestricted();
    InputFile file = files.listFiles(path.toString()).getFirst();
    return List.of(file.name(), file.size(), file.fingerprint(), files.getModifiedNanos(file));
  }

  /** A listing waits for every host with shards. */
  @Test
  void runListsAWarmStartOnlyIfItDeterminesTheResult() throws IOException {
    Files.writeString(directory.resolve("initial.csv"), "id,rank\n4,1.0\n");
    String warmStart = "warm-start = 'initial.csv'\n";
    long coldNumber = runPageRankFile("cold", "");
    long warmNumber = runPageRankFile("warm", warmStart);
    long roundsNumber = runPageRankFile("rounds", warmStart + "rounds = 2");

    assertThat(findListedFileNames(coldNumber, warmNumber)).containsExactly("edges.csv");
    assertThat(findListedFileNames(warmNumber, roundsNumber))
        .containsExactlyInAnyOrder("edges.csv", "initial.csv");
  }

  /** Reads the listings between two jobs. The other numbers are exports, attempts and leases. */
  private static List<String> findListedFileNames(long firstNumber, long lastNumber)
      throws IOException {
    List<String> fileNames = new ArrayList<>();
    for (long number = firstNumber + 1; number < lastNumber; number++) {
      JsonNode job =
          runOnCluster("job status job-" + Long.toString(number, Character.MAX_RADIX)).json();
      if (job.hasNonNull("input")) {
        fileNames.add(new File(job.get("input").asText()).getName());
      }
    }
    return fileNames;
  }

  /** Returns the number in the job's id. */
  private static long runPageRankFile(String output, String options) throws IOException {
    Files.writeString(
        directory.resolve("pagerank.toml"),
        "[pagerank]\ninput = 'edges.csv'\noutput = '%s'\n%s".formatted(output, options));
    String jobId = runOnCluster("run @pagerank.toml").requireSuccess().findValue("id").asText();
    return Long.parseLong(jobId.substring("job-".length()), Character.MAX_RADIX);
  }

  @Test
  void aKeyOfAWarmStartConflictsWithATeleport() throws IOException {
    Files.writeString(directory.resolve("seeds.csv"), "id,weight\n4,1.0\n");
    String command =
        "pagerank --input @edges.csv --output @seeded --overwrite --idempotency-key seeded ";
    runOnCluster(command + "--warm-start @seeds.csv").requireSuccess();

    runOnCluster(command + "--teleport @seeds.csv").requireError(2, "other inputs or parameters");
  }

  @Test
  void aReusedKeyReplacesOnlyTheOutputOfTheSameInputs() throws IOException {
    Files.writeString(directory.resolve("reused.csv"), "id,weight\n4,1.0\n");
    String command = "pagerank --input @edges.csv --output @reused --idempotency-key reused";
    String jobId = runOnCluster(command).requireSuccess().get("id").asText();
    runOnCluster("job delete " + jobId).requireSuccess();

    runOnCluster(command + " --teleport @reused.csv").requireError(2, "already exists");
    runOnCluster(command + " --columns dst,src").requireError(2, "already exists");
    runOnCluster(command).requireSuccess();
  }

  @Test
  void jobResultKeepsASideInputInTheOutput() throws IOException {
    runOnCluster("pagerank --input @edges.csv --output @side").requireSuccess();
    Path seeds = Files.writeString(directory.resolve("side/seeds.csv"), "id,weight\n4,1.0\n");
    JsonNode job =
        runOnCluster("pagerank --input @edges.csv --teleport @side/seeds.csv --output @other")
            .requireSuccess();

    runOnCluster("job result " + job.get("id").asText() + " --output @side --overwrite")
        .requireError(2, "contains the input file");

    assertThat(seeds).exists();
  }

  @Test
  void aKeyedImportCreatesADeletedDatasetAgain() throws IOException {
    String command = "dataset import graph links --input @edges.csv --idempotency-key import";
    JsonNode jobId = runOnCluster(command).requireSuccess().get("id");
    assertThat(runOnCluster(command).requireSuccess().get("id")).isEqualTo(jobId);
    runOnCluster("dataset delete links").requireSuccess();

    runOnCluster(command).requireSuccess();

    assertThat(runOnCluster("dataset list").requireSuccess().findValuesAsText("name"))
        .contains("links");
  }

  @Test
  void aKeyIgnoresTheFormatOptionsOfAWarmStart() throws IOException {
    Files.writeString(directory.resolve("ranks.tsv"), "1\t0.5\n2\t0.5\n");
    String command =
        "pagerank --input @edges.csv --warm-start @ranks.tsv --detach --idempotency-key warm";
    JsonNode jobId = runOnCluster(command).requireSuccess().get("id");

    var repeated = runOnCluster(command + " --file-option warm-start.header=false");

    assertThat(repeated.requireSuccess().get("id")).isEqualTo(jobId);
  }

  @Test
  void aKeyIgnoresThatAWarmStartIsReadFromItsStagedOutput() throws IOException {
    String command = "pagerank --input @edges.csv --detach --idempotency-key staged --warm-start @";
    runOnCluster("pagerank --input @edges.csv --output @staged").requireSuccess();
    JsonNode jobId = runOnCluster(command + "staged").requireSuccess().get("id");
    String content = "staged/_stagger-staging-1/content";
    runOnCluster("pagerank --input @edges.csv --output @" + content).requireSuccess();

    assertThat(runOnCluster(command + content).requireSuccess().get("id")).isEqualTo(jobId);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pagerank --input @edges.csv --warm-start @NAME --output @NAME --overwrite --cluster @cluster",
        "verify pagerank --input @edges.csv --result @NAME"
      })
  void aCommandRestoresAnOutputThatAKillLeftBetweenTwoRenames(String command) throws IOException {
    String name = "killed-" + command.split(" ", 2)[0];
    runOnCluster("pagerank --input @edges.csv --output @" + name).requireSuccess();
    Path staging = directory.resolve(".stagger-staging-" + name);
    UUID targetId = UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
    Files.createDirectories(staging.resolve("claim-" + targetId));
    Files.move(directory.resolve(name), staging.resolve("previous-" + targetId));

    CommandResult.runCommand(directory, command.replace("NAME", name)).requireSuccess();

    assertThat(directory.resolve(name).resolve("job.json")).exists();
  }

  private static CommandResult runOnCluster(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine + " --cluster @cluster");
  }
}
