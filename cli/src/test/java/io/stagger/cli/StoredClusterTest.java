package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stagger.cli.launcher.ClusterDirectory;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the archived directories of local clusters, with a snapshot and later log entries. */
class StoredClusterTest {
  @TempDir Path directory;

  static List<Path> listArchives() throws IOException {
    return listFiles(Path.of("src/test/resources/stored-clusters"));
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void exportsStoredResultsAndComputesOnStoredDatasets(Path archive) throws IOException {
    extractArchive(archive);
    addCredentialsAndPorts();
    try {
      runOnCluster("cluster start");
      assertThat(directory.resolve("cluster/client.json")).content().contains("https://");
      List<JsonNode> jobs = runOnCluster("job list").findParents("algorithm");
      assertThat(jobs)
          .map(job -> job.get("algorithm").asText())
          .containsExactly("pagerank", "kmeans", "wcc", "sssp", "bfs");
      for (JsonNode job : jobs) {
        String algorithm = job.get("algorithm").asText();
        runOnCluster("job result %s --output @%s".formatted(job.get("id").asText(), algorithm));
        assertSameResult(algorithm, algorithm);
      }

      runOnCluster("sssp --dataset weighted --source a --output @distances");
      assertSameResult("distances", "sssp");
      runOnCluster("pagerank --dataset graph --damping 0.7 --output @ranks");
      runCommand("verify pagerank --input @graph --result @ranks");
      runOnCluster("kmeans --dataset points --k 7 --output @labels");
      runCommand("verify kmeans --input @points --result @labels");
    } finally {
      runOnCluster("cluster stop");
    }
  }

  private void extractArchive(Path archive) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      for (Path entry : listFiles(zip.getPath("/"))) {
        Path target = Path.of(directory.toString(), entry.toString());
        Files.createDirectories(target.getParent());
        Files.copy(entry, target);
      }
    }
  }

  private void addCredentialsAndPorts() throws IOException {
    Path template = ClusterDirectory.createLocal(directory.resolve("template"), 1).path();
    Path cluster = directory.resolve("cluster");
    for (String name : List.of("credentials", "client.json")) {
      Files.move(template.resolve(name), cluster.resolve(name));
    }
    // Release 0.1.0 served loopback clusters without TLS.
    Path clientFile = cluster.resolve("client.json");
    Files.writeString(clientFile, Files.readString(clientFile).replace("https://", "http://"));
    List<String> addresses =
        Files.readAllLines(template.resolve("cluster.properties")).stream()
            .filter(line -> line.startsWith("coordinator-addresses"))
            .toList();
    Files.write(cluster.resolve("cluster.properties"), addresses, StandardOpenOption.APPEND);
  }

  private void assertSameResult(String outputName, String algorithm) throws IOException {
    Path actual = directory.resolve(outputName);
    Path expected = directory.resolve("expected").resolve(algorithm);
    assertThat(readTableRows(actual)).containsExactlyInAnyOrderElementsOf(readTableRows(expected));
    assertThat(listFiles(expected)).hasSizeGreaterThan(1);
    for (Path file : listFiles(expected)) {
      if (file.toString().endsWith(".npy")) {
        assertThat(actual.resolve(expected.relativize(file))).hasSameBinaryContentAs(file);
      }
    }
  }

  private static List<String> readTableRows(Path output) throws IOException {
    List<String> rows = new ArrayList<>();
    for (Path file : listFiles(output)) {
      if (file.toString().endsWith(".tsv")) {
        rows.addAll(Files.readAllLines(file));
      }
    }
    return rows;
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private JsonNode runOnCluster(String commandLine) throws IOException {
    return runCommand(commandLine + " --cluster @cluster");
  }

  private JsonNode runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine).requireSuccess();
  }
}
