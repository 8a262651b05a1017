package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.formats.npy.NpyArray;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code assign}, distances, sampling and zero vectors on real worker processes. */
class LabelWorkflowTest {
  @TempDir static Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    runCommand("cluster start --cluster @cluster --workers 2 --coordinators 1").requireSuccess();
    Files.writeString(directory.resolve("centroids.csv"), "0.5,0.5\n4.5,0.5\n9.5,9.5\n");
    Files.writeString(directory.resolve("rows.csv"), "key,x,y\na,1.5,0.5\nb,0.0,-0.0\nc,4.5,2.5\n");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    runCommand("cluster stop --cluster @cluster").requireSuccess();
  }

  @Test
  void assignRepeatsTheLabelsAndDistancesOfASampledJob() throws IOException {
    runCommand("generate points --points 9k --dimensions 20 --output @points").requireSuccess();
    String common = " --cluster @cluster --input @points --distances --output @";

    CommandResult sampled =
        runCommand("kmeans --k 70 --seed 4 --sample-per-cluster 11" + common + "sampled");
    runCommand("assign --centroids @sampled" + common + "assigned").requireSuccess();

    assertThat(sampled.json().at("/sampledRows").asInt()).isEqualTo(770);
    runCommand("verify kmeans --input @points --result @sampled").requireSuccess();
    for (String name : List.of("assignments.npy", "distances.npy", "cluster-sizes.npy")) {
      assertThat(directory.resolve("assigned").resolve(name))
          .hasSameBinaryContentAs(directory.resolve("sampled").resolve(name));
    }
    assertThat(directory.resolve("assigned/centroids.npy")).doesNotExist();
    Path distances = directory.resolve("sampled/distances.npy");
    byte[] content = Files.readAllBytes(distances);
    content[content.length - Float.BYTES] ^= 1;
    Files.write(distances, content);
    assertThat(runCommand("verify kmeans --input @points --result @sampled").exitCode()).isOne();
  }

  @Test
  void assignLabelsFewerRowsThanCentroidsAndKeepsItsCentroids() throws IOException {
    Files.writeString(directory.resolve("one.csv"), "4.25,0.5\n");
    String assign = "assign --cluster @cluster --input @one.csv --centroids ";

    runCommand(assign + "@centroids.csv --output @one").requireSuccess();

    assertThat(NpyArray.read(directory.resolve("one/assignments.npy")).values().toIntArray())
        .containsExactly(1);
    runCommand("kmeans --cluster @cluster --input @one.csv --k 1 --output @kept").requireSuccess();
    assertThat(runCommand(assign + "@kept --output @kept --overwrite").exitCode()).isEqualTo(2);
    assertThat(directory.resolve("kept/centroids.npy")).exists();
  }

  @Test
  void writesDistancesAsAThirdColumn() throws IOException {
    String input = " --input @rows.csv --id-column key";
    String common = " --cluster @cluster --distances" + input;

    runCommand("assign --centroids @centroids.csv --output @table" + common).requireSuccess();

    assertThat(readAssignments("table"))
        .containsExactlyInAnyOrder("a\t0\t1.0", "b\t0\t0.5", "c\t1\t4.0");
    for (String format : List.of("tsv", "parquet")) {
      runCommand("kmeans --k 2 --output @%s --output-format %s".formatted(format, format) + common)
          .requireSuccess();
      runCommand("verify kmeans --result @" + format + input).requireSuccess();
    }
  }

  @Test
  void treatsAZeroVectorAsABadRowUnderCosine() throws IOException {
    String input = " --input @rows.csv --id-column key";
    String kmeans = "kmeans --cluster @cluster --k 2 --metric cosine --output @cosine" + input;

    assertThat(runCommand(kmeans).json().at("/error/message").asText())
        .contains("rows.csv", "the id 'b' is a zero vector");
    assertThat(runCommand(kmeans + " --max-bad-rows 1").json().at("/badRowCount").asInt()).isOne();

    assertThat(readAssignments("cosine"))
        .map(line -> line.split("\t", -1)[0])
        .containsExactlyInAnyOrder("a", "c");
    runCommand("verify kmeans --max-bad-rows 1 --result @cosine" + input).requireSuccess();
  }

  /** The model has several parts, and only the catalog has the output's centroids. */
  @Test
  void readsALargeModelFromAnOutputOnTheWorkers() throws IOException {
    runCommand("generate points --points 1200 --dimensions 1024 --output @wide").requireSuccess();
    String common = " --cluster @cluster --input @wide --output @";
    String kmeans = "kmeans --k 1100 --max-rounds 1" + common;
    runCommand(kmeans + "wide-local").requireSuccess();
    runCommand(kmeans + "wide-workers --output-on-workers").requireSuccess();
    assertThat(directory.resolve("wide-workers/centroids.npy"))
        .hasSameBinaryContentAs(directory.resolve("wide-local/centroids.npy"));
    Files.delete(directory.resolve("wide-workers/centroids.npy"));

    runCommand("assign --centroids @wide-workers" + common + "wide-labels").requireSuccess();

    assertThat(directory.resolve("wide-labels/assignments.npy"))
        .hasSameBinaryContentAs(directory.resolve("wide-local/assignments.npy"));
  }

  private static List<String> readAssignments(String output) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> parts = Files.list(directory.resolve(output).resolve("assignments"))) {
      for (Path part : parts.toList()) {
        lines.addAll(Files.readAllLines(part));
      }
    }
    return lines;
  }

  private static CommandResult runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine);
  }
}
