package io.stagger.testing.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the clusters that {@code bin/create-cluster-fixture} has archived. Each machine, and the
 * client, has its own disk at {@code /srv}.
 */
@Tag("process")
class StoredMachinesTest {
  private static final List<String> MACHINES = List.of("machine-1", "machine-2");

  /** The same objects exist once in the snapshot, and once in the log entries after it. */
  private static final List<String> PHASES = List.of("snapshot", "log");

  private static final Pattern STAGING_NAME = Pattern.compile("\\.stagger-staging-(job-\\w+)-.*");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"637f048", "83cadd4", "9d369297", "a15f75d7"})
  void opensEverythingThatTheReleaseStored(String release) throws Exception {
    assumeTrue(VirtualNetwork.isIsolated());
    installArchive(release);
    String exportId = findInterruptedExport();
    boolean hasRecords = Files.exists(directory.resolve("machine-1/disk/log/clusters/_GENERATION"));
    try {
      for (String machine : MACHINES) {
        runOn(machine, "cluster start --no-wait");
      }
      runOn("client", "cluster wait --workers 2");
      assertThat(runOn("client", "cluster status").get("nodes"))
          .map(node -> node.get("id").asText())
          .containsExactlyInAnyOrder("coordinator-0", "127.0.0.1-worker-0", "127.0.0.2-worker-0");
      assertStoredJobs();
      assertRecomputedData();

      assertThat(runOn("client", "job wait " + exportId).get("state").asText())
          .isEqualTo("COMPLETE");
      assertClustersOnWorkers("interrupted", "log/clusters");
      assertWarmStart("client", "interrupted", "log/clusters");

      runOn("client", "wcc --input /srv/shards --file-count 2 --output new --overwrite");
      assertSameResult("new", "log/components");
      for (String phase : PHASES) {
        assertStoredDatasets(phase);
        assertOutputAsInput(phase + "/components");
        assertStoredOutputs(phase, hasRecords);
      }
    } finally {
      for (String machine : MACHINES) {
        runOn(machine, "cluster stop");
      }
    }
  }

  /** Extraction changes the inode numbers, and an old staging directory would count as idle. */
  private void installArchive(String release) throws IOException {
    Launcher.runCommand(directory, "cluster init --cluster template --coordinator-hosts 127.0.0.1")
        .requireSuccess();
    Shell.runScript(
        """
        ip link set dev lo up
        cd "$1"
        tar --extract --no-same-owner --file "$2"
        find . -name _INODE -execdir sh -c 'stat --format %i . >_INODE' ';'
        touch machine-*/disk/.stagger-staging-*
        mkdir -p client/disk client/cluster
        for cluster in */cluster; do cp -a template/credentials template/client.json "$cluster"; done
        """,
        directory,
        Path.of("src/test/resources/stored-machines", release + ".tar.gz").toAbsolutePath());
  }

  private String findInterruptedExport() throws IOException {
    assertThat(listOutputsOnWorkers("interrupted"))
        .map(StoredMachinesTest::readJobId)
        .doesNotHaveDuplicates();
    try (Stream<Path> entries = Files.list(directory.resolve("machine-2/disk"))) {
      return entries
          .map(entry -> STAGING_NAME.matcher(entry.getFileName().toString()))
          .filter(Matcher::matches)
          .findAny()
          .orElseThrow()
          .group(1);
    }
  }

  private void assertStoredJobs() throws IOException {
    List<JsonNode> storedJobs =
        Json.parseStrictly(Files.readAllBytes(directory.resolve("jobs.json")), JsonNode.class)
            .findParents("algorithm");
    assertThat(runOn("client", "job list").findParents("algorithm"))
        .map(StoredMachinesTest::summarizeJob)
        .isEqualTo(storedJobs.stream().map(StoredMachinesTest::summarizeJob).toList());
    for (String phase : PHASES) {
      for (String name : List.of("sssp", "components", "ranks", "downloaded", "clusters")) {
        String expectedName = phase + "/" + name;
        String jobId = readJobId(directory.resolve("expected").resolve(expectedName));
        runOn("client", "job result %s --output results/%s".formatted(jobId, expectedName));
        assertSameResult("results/" + expectedName, expectedName);
      }
    }
  }

  /** An archive with such data also has a restore and two expired workers in its log. */
  private void assertRecomputedData() throws IOException {
    if (Files.notExists(directory.resolve("expected/recomputed"))) {
      return;
    }
    for (String name : List.of("recomputed/result", "recomputed/reader")) {
      String jobId = readJobId(directory.resolve("expected").resolve(name));
      runOn("client", "job result %s --output results/%s".formatted(jobId, name));
      assertSameResult("results/" + name, name);
      // Only 20 exported results stay, and the later checks need the others.
      runOn("client", "job delete " + jobId);
    }
    runOn("client", "pagerank --dataset recomputed --output new --overwrite");
    runOn("client", "verify pagerank --input graph --result new");
    runOn("client", "job delete " + readJobId(directory.resolve("new")));
  }

  private static List<String> summarizeJob(JsonNode job) {
    return Stream.of("id", "algorithm", "state").map(name -> job.get(name).asText()).toList();
  }

  private void assertStoredDatasets(String phase) throws IOException {
    runOn(
        "client",
        "sssp --dataset %s-weighted --source a --output new --overwrite".formatted(phase));
    assertSameResult("new", phase + "/sssp");
    runOn(
        "client",
        "pagerank --dataset %s-graph --damping 0.7 --output new --overwrite".formatted(phase));
    runOn("client", "verify pagerank --input graph --result new");
    runOn("client", "kmeans --dataset %s-points --k 7 --output new --overwrite".formatted(phase));
    runOn("client", "verify kmeans --input points --result new");
  }

  /** Without {@code hasRecords}, the outputs on the workers are plain files. */
  private void assertStoredOutputs(String phase, boolean hasRecords) throws IOException {
    for (String name : List.of(phase + "/components", phase + "/ranks")) {
      assertThat(readRowsOnWorkers(name))
          .containsExactlyInAnyOrderElementsOf(readRows(directory.resolve("expected/" + name)));
    }
    for (String name : List.of(phase + "/clusters", phase + "/deleted")) {
      assertClustersOnWorkers(name, name);
    }
    String clusters = phase + "/clusters";
    // The releases that give every machine this file also record the job, so the upgrade pins it.
    boolean isPinned =
        Files.exists(directory.resolve("machine-1/disk/" + clusters + "/centroids.npy"));
    assertWarmStart(isPinned ? "client" : findCentroidHolder(clusters), clusters, clusters);
    // Without its job, a record has no centroids.
    String deleted = phase + "/deleted";
    assertWarmStart(findCentroidHolder(deleted), deleted, deleted);
    String download = phase + "/downloaded";
    assertSameResult("machine-1/disk/" + download, download);
    if (hasRecords) {
      // The record of the output that the download has replaced on one machine remains until then.
      runOn("client", "output delete /srv/" + download);
    }
    assertWarmStart("machine-1", download, download);

    String jobId = readJobId(directory.resolve("expected/" + phase + "/downloaded"));
    runOn(
        "client",
        "job result %s --output /srv/%s/clusters --output-on-workers --overwrite"
            .formatted(jobId, phase));
    assertClustersOnWorkers(phase + "/clusters", download);
    assertWarmStart("client", phase + "/clusters", download);
  }

  /** Each row is an edge from a vertex to its component, so the components are the same. */
  private void assertOutputAsInput(String outputName) throws IOException {
    runOn(
        "client", "wcc --input /srv/%s/components --output new --overwrite".formatted(outputName));
    assertSameResult("new", outputName);
  }

  private void assertClustersOnWorkers(String outputName, String expectedName) throws IOException {
    Path expected = directory.resolve("expected").resolve(expectedName);
    List<Path> slices = new ArrayList<>();
    for (Path output : listOutputsOnWorkers(outputName)) {
      assertThat(readJobId(output)).isEqualTo(readJobId(expected));
      slices.addAll(listFiles(output.resolve("assignments"), ".npy"));
    }
    slices.sort(Comparator.comparing(Path::getFileName));
    assertThat(readArrayData(slices))
        .isEqualTo(readArrayData(List.of(expected.resolve("assignments.npy"))));
  }

  private void assertWarmStart(String machine, String outputName, String expectedName)
      throws IOException {
    runOn(
        machine,
        "kmeans --dataset log-points --k 4 --warm-start /srv/%s --output new --overwrite"
            .formatted(outputName));
    assertThat(directory.resolve("new/initial-centroids.npy"))
        .hasSameBinaryContentAs(directory.resolve("expected/" + expectedName + "/centroids.npy"));
  }

  private void assertSameResult(String outputName, String expectedName) throws IOException {
    Path actual = directory.resolve(outputName);
    Path expected = directory.resolve("expected").resolve(expectedName);
    assertThat(listFiles(expected, "")).hasSizeGreaterThan(1);
    assertThat(readRows(actual)).containsExactlyInAnyOrderElementsOf(readRows(expected));
    for (Path array : listFiles(expected, ".npy")) {
      assertThat(actual.resolve(expected.relativize(array))).hasSameBinaryContentAs(array);
    }
  }

  private List<Path> listOutputsOnWorkers(String outputName) {
    return MACHINES.stream().map(name -> directory.resolve(name + "/disk/" + outputName)).toList();
  }

  /** Before 9d369297, only one machine got the centroids. */
  private String findCentroidHolder(String outputName) throws IOException {
    Path centroids = directory.resolve("machine-2/disk/" + outputName + "/centroids");
    return listFiles(centroids, ".npy").isEmpty() ? "machine-1" : "machine-2";
  }

  private List<String> readRowsOnWorkers(String outputName) throws IOException {
    List<String> rows = new ArrayList<>();
    for (Path output : listOutputsOnWorkers(outputName)) {
      rows.addAll(readRows(output));
    }
    return rows;
  }

  private static List<String> readRows(Path output) throws IOException {
    List<String> rows = new ArrayList<>();
    for (Path file : listFiles(output, ".tsv")) {
      rows.addAll(Files.readAllLines(file));
    }
    return rows;
  }

  /** Concatenates the bytes after the headers, each of which ends with a line feed. */
  private static String readArrayData(List<Path> files) throws IOException {
    var data = new StringBuilder();
    for (Path file : files) {
      String content = Files.readString(file, ISO_8859_1);
      data.append(content.substring(content.indexOf('\n', content.indexOf('}')) + 1));
    }
    return data.toString();
  }

  private static String readJobId(Path output) throws IOException {
    return Json.parseStrictly(Files.readAllBytes(output.resolve("job.json")), JsonNode.class)
        .get("id")
        .asText();
  }

  private static List<Path> listFiles(Path root, String suffix) throws IOException {
    if (Files.notExists(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(path -> Files.isRegularFile(path) && path.toString().endsWith(suffix))
          .toList();
    }
  }

  private JsonNode runOn(String machine, String arguments) throws IOException {
    ProcessBuilder builder = Launcher.buildCommand(directory, arguments + " --json");
    String script = "mount --bind \"$0/disk\" /srv && exec \"$@\"";
    builder.command().addAll(0, List.of("unshare", "--mount", "sh", "-c", script, machine));
    builder.environment().put("STAGGER_CLUSTER", directory + "/" + machine + "/cluster");
    return Launcher.runCommand(directory, builder).requireSuccess().parseJson();
  }
}
