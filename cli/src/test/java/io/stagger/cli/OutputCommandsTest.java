package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Warm starts, downloads and {@code stagger output} beside outputs on the workers. */
class OutputCommandsTest {
  private static final String KMEANS = "kmeans --input @points.csv --k 4 --max-rounds 1 ";

  @TempDir static Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    runOnCluster("cluster start --workers 2 --coordinators 1 --worker-memory 256m")
        .requireSuccess();
    Files.write(
        directory.resolve("points.csv"),
        new Random(1).ints(50, 100, 1000).mapToObj(value -> value + ".5,1.5").toList());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    runOnCluster("cluster stop").requireSuccess();
  }

  @Test
  void aWarmStartNeedsNeitherTheDirectoryNorTheJob() throws IOException {
    JsonNode job = runOnCluster(KMEANS + "--output-on-workers --output @a&b=%c").requireSuccess();
    runOnCluster("job delete " + job.get("id").asText()).requireSuccess();
    Path moved = Files.move(directory.resolve("a&b=%c"), directory.resolve("moved"));

    for (String name : List.of("a&b=%c", "a&b=%c/centroids/*.npy")) {
      runOnCluster(KMEANS + "--overwrite --output @warm --init @" + name).requireSuccess();
      assertThat(directory.resolve("warm/initial-centroids.npy"))
          .hasSameBinaryContentAs(moved.resolve("centroids.npy"));
    }
  }

  @Test
  void aJobRecordsTheOutputWhoseCentroidsCameFromTheCatalog() throws IOException {
    runOnCluster(KMEANS + "--output-on-workers --output @remote").requireSuccess();
    FileOperations.deleteTree(directory.resolve("remote"));

    for (String name : List.of("remote", "remote/centroids/*.npy")) {
      JsonNode job =
          runOnCluster(KMEANS + "--overwrite --output @other --init @" + name).requireSuccess();

      assertThat(job.get("sideInputs"))
          .extracting(JsonNode::asText)
          .containsExactly(directory + "/remote/job.json");
    }
  }

  @Test
  void onlyAnExportToTheWorkersReplacesAnOutputUntilItIsDeleted() throws IOException {
    runOnCluster(KMEANS + "--output-on-workers --output @kept").requireSuccess();
    String download = KMEANS + "--overwrite --output @kept";
    runOnCluster(download).requireError(2, "stagger output delete");
    CommandResult.runCommand(directory, download + " --local")
        .requireError(2, "stagger output delete");
    FileOperations.deleteTree(directory.resolve("kept"));
    runOnCluster(download).requireError(2, "already exists on the workers");
    assertThat(listPaths()).contains(directory + "/kept");

    runOnCluster("output delete @kept").requireSuccess();
    runOnCluster("output delete @kept").requireSuccess();

    assertThat(listPaths()).doesNotContain(directory + "/kept");
    runOnCluster(download).requireSuccess();
    runOnCluster("output delete @unknown").requireError(2, "no output on the workers");
    runOnCluster("output delete ").requireError(2, "must not be empty");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --output-on-workers"})
  void aLaterExportKeepsTheFilesThatTheClientHasRead(String exportOption) throws IOException {
    String name = "source" + exportOption.length();
    String export = " --overwrite --output @" + name + exportOption;
    runOnCluster(KMEANS.strip() + export).requireSuccess();
    runOnCluster("job result " + runJob(KMEANS + "--init @" + name) + export).requireSuccess();
    Path init =
        Files.write(directory.resolve(name + "/a.csv"), List.of("1,1", "2,2", "3,3", "4,4"));
    Path attachment =
        Files.write(directory.resolve(name + "/a.bin"), new byte[4 * 2 * Float.BYTES]);

    for (String command :
        List.of(
            KMEANS + "--init " + init,
            KMEANS + "--warm-start " + init,
            "assign --input @points.csv --centroids @" + name,
            "submit --algorithm kmeans --input @points.csv --parameter k=4 --attachment init="
                + attachment)) {
      runOnCluster("job result " + runJob(command) + export)
          .requireError(2, "contains the input file");
    }

    assertThat(List.of(init, attachment)).allMatch(Files::exists);
  }

  private static String runJob(String command) throws IOException {
    return runOnCluster(command + " --overwrite --output @other")
        .requireSuccess()
        .get("id")
        .asText();
  }

  @Test
  void aRunSkipsOnlyANightThatTheCommandHasDeleted() throws IOException {
    Files.writeString(
        directory.resolve("nights.toml"),
        """
        [kmeans]
        input = 'points.csv'
        output = 'nights/{date}'
        warm-start = 'nights/{previous-date}'
        output-on-workers = true
        k = 4
        max-rounds = 1
        """);
    for (int day = 1; day <= 2; day++) {
      runOnCluster("run @nights.toml --date 2027-01-0" + day).requireSuccess();
    }
    Path second = Files.move(directory.resolve("nights/2027-01-02"), directory.resolve("second"));
    assertStartsFrom(3, second);

    for (int day = 2; day <= 3; day++) {
      runOnCluster("output delete @nights/2027-01-0" + day).requireSuccess();
    }
    assertStartsFrom(4, directory.resolve("nights/2027-01-01"));
  }

  @Test
  void aStaleDirectoryIsNotUploadedInPlaceOfItsRecord() throws IOException {
    // The workers are other processes, in which this path does not exist.
    Path clientOnlyPath =
        Path.of("/proc/self/task/" + ProcessHandle.current().pid() + "/root" + directory);
    runOnCluster(KMEANS + "--output-on-workers --output @stale").requireSuccess();
    Files.createSymbolicLink(directory.resolve("mount"), clientOnlyPath);
    String command =
        "kmeans --input @mount/stale/centroids.npy --k 2 --overwrite --output @uploaded";
    runOnCluster(command).requireSuccess();
    Files.writeString(directory.resolve("stale/_GENERATION"), "1\n");
    Files.writeString(directory.resolve("stale/job.json"), "{\"id\": \"job-earlier\"}");

    runOnCluster(command).requireError(2, "no current copy");
  }

  private static void assertStartsFrom(int day, Path output) throws IOException {
    runOnCluster("run @nights.toml --date 2027-01-0" + day).requireSuccess();
    Path slice = directory.resolve("nights/2027-01-0" + day + "/initial-centroids");
    assertThat(slice.resolve("part-000000000000.npy"))
        .hasSameBinaryContentAs(output.resolve("centroids.npy"));
  }

  private static List<String> listPaths() throws IOException {
    return runOnCluster("output list").requireSuccess().findValuesAsText("path");
  }

  private static CommandResult runOnCluster(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine + " --cluster @cluster");
  }
}
