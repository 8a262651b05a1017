package io.stagger.formats.output;

import static io.stagger.formats.TestFiles.createJobJson;
import static io.stagger.formats.TestFiles.findFile;
import static io.stagger.formats.TestFiles.readEdges;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.npy.NpyArray;
import io.stagger.formats.store.PendingFile;
import io.stagger.formats.store.StagingArea;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagedOutputTest {
  @TempDir Path directory;

  @Test
  void readsAWholeJobFileWhileItIsReplaced() throws IOException {
    List<String> versions = List.of("short", "other", "a longer version");
    Path jobFile = Files.writeString(directory.resolve("job.json"), versions.getFirst());
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> {
          try {
            for (int index = 0; index < 300; index++) {
              Path next = directory.resolve("next");
              Files.writeString(next, versions.get(index % versions.size()));
              Files.move(next, jobFile, StandardCopyOption.ATOMIC_MOVE);
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });

    try {
      do {
        byte[] json = StagedOutput.readJobFile(FileAccess.createUnrestricted(), directory + "/");
        assertThat(new String(json, UTF_8)).isIn(versions);
      } while (!writer.isDone());
    } finally {
      writer.join();
    }
  }

  @Test
  void everyDoubleAndIdRoundTripsThroughText() throws IOException {
    Random random = new Random(5);
    double[] values =
        DoubleStream.concat(
                DoubleStream.of(
                    0,
                    -0.0,
                    1,
                    0.1,
                    1e-3,
                    1e7,
                    Double.MIN_VALUE,
                    Double.MIN_NORMAL,
                    Double.MAX_VALUE,
                    Double.POSITIVE_INFINITY),
                DoubleStream.concat(
                    random
                        .longs(20_000)
                        .mapToDouble(Double::longBitsToDouble)
                        .filter(Double::isFinite),
                    random.doubles(50_000, -40, 5).map(Math::exp)))
            .toArray();
    long[] ids = random.longs(values.length).map(bits -> bits >>> random.nextInt(1, 64)).toArray();
    publishParts(
        false, new ResultPart.Table("ranks", new VertexIds.Numeric(ids), ResultValues.of(values)));

    List<String> lines = Files.readAllLines(directory.resolve("out/ranks/part-00000.tsv"));
    assertThat(lines.stream().mapToLong(line -> Long.parseLong(line.split("\t", 2)[0])).toArray())
        .isEqualTo(ids);
    assertThat(
            lines.stream()
                .mapToDouble(line -> Double.parseDouble(line.split("\t", 2)[1]))
                .toArray())
        .isEqualTo(values);
  }

  @Test
  void stringIdsReadBackAsGiven() {
    VertexIds ids =
        new VertexIds.Text("#a\"b\"c\td\u00e9, f".getBytes(UTF_8), new int[] {0, 2, 5, 8, 13});
    publishParts(
        false, new ResultPart.Table("labels", ids, ResultValues.of(new long[] {1, 2, 3, -4})));

    assertThat(
            readEdges(
                findFile(directory.resolve("out/labels")), RowShape.VERTEX_VALUE, Map.of(), 100))
        .containsExactly("#a|1.0", "\"b\"|2.0", "c\td|3.0", "\u00e9, f|-4.0");
  }

  @Test
  void incompleteArrayLeavesNoFiles() {
    assertThatThrownBy(() -> publishParts(false, createSlice("a", 0), createSlice("a", 3)))
        .hasMessageContaining("cover each row once");

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void overwritesOnlyTheOutputOfAJobAndOnlyWithOverwrite() throws IOException {
    publishParts(false, createSlice("old", 0));
    assertThatThrownBy(() -> publishParts(false, createSlice("new", 0)))
        .hasMessageContaining("pass --overwrite");

    publishParts(true, createSlice("new", 2), createSlice("new", 0));
    assertThat(directory.resolve("out").toFile().list()).containsOnly("new.npy", "job.json");
    assertThat(NpyArray.read(directory.resolve("out/new.npy")).shape()).containsExactly(4);

    assertThatThrownBy(() -> StagedOutput.checkTarget(directory.toString(), true))
        .hasMessageContaining("does not delete it");
  }

  @Test
  void overwriteKeepsADirectoryWithAnotherProgramsJobFile() throws IOException {
    Path jobFile =
        Files.writeString(
            Files.createDirectory(directory.resolve("out")).resolve("job.json"), "{\"id\": 1}");

    assertThatThrownBy(() -> publishParts(true, createSlice("new", 0)))
        .hasMessageContaining("does not delete it");
    assertThat(jobFile).hasContent("{\"id\": 1}");
  }

  @Test
  void deletesOnlyAbandonedStagingDirectories() throws IOException {
    try (StagedOutput abandoned = StagedOutput.create(directory + "/a", false);
        StagedOutput active = StagedOutput.create(directory + "/b", false)) {
      Files.setLastModifiedTime(Path.of(abandoned.getStagingLocation()), FileTime.fromMillis(0));
      publishParts(false, createSlice("new", 0));

      assertThat(directory.toFile().list())
          .containsOnly("out", Path.of(active.getStagingLocation()).getFileName().toString());
    }
  }

  @Test
  void parquetOutputHasATableOfEachIntegerVector() {
    try (StagedOutput output = StagedOutput.create(directory + "/out", false)) {
      var writer =
          new ResultWriter(
              FileAccess.createUnrestricted(),
              output.getStagingLocation(),
              OutputFormat.PARQUET,
              0);
      writer.writeBlock(
          0, ResultCodec.encode(List.of(createSlice("labels", 2), createSlice("labels", 0))));
      writer.finish();
      output.publish(createJobJson());
    }

    assertThat(
            readEdges(
                findFile(directory.resolve("out/labels")),
                RowShape.EDGE,
                Map.of("columns", "1-2"),
                100))
        .containsExactly("2|1", "3|2", "0|1", "1|2");
    assertThat(directory.resolve("out/labels.npy")).exists();
  }

  @Test
  void lateWriterCannotReachThePublishedOutput() {
    ResultPart table =
        new ResultPart.Table(
            "late", new VertexIds.Numeric(new long[1]), ResultValues.of(new long[1]));
    try (StagedOutput output = StagedOutput.create(directory + "/out", false)) {
      ResultWriter writer = createWriter(output);
      List<PendingFile> pending = writer.writeTables(List.of(table), 0, 0, 1);
      output.publish(new byte[0]);

      assertThatThrownBy(() -> writer.commitFiles(pending)).hasMessageContaining("cannot write");
    }
    assertThat(directory.toFile().list()).containsOnly("out");
    assertThat(directory.resolve("out").toFile().list()).containsOnly("job.json");
  }

  @Test
  void closingAWriterDeletesItsUncommittedFiles() {
    List<ResultPart> parts =
        List.of(
            createSlice("a", 0),
            new ResultPart.Table(
                "b", new VertexIds.Numeric(new long[1]), ResultValues.of(new long[1])));
    try (StagedOutput output = StagedOutput.create(directory + "/out", false)) {
      ResultWriter writer = createWriter(output);
      writer.writeTables(parts, 0, 0, 1);
      writer.writeArraySlices(ResultCodec.decode(ResultCodec.encode(parts)));
      writer.close();

      assertThatThrownBy(() -> writer.writeTables(parts, 1, 0, 1))
          .hasMessageContaining("has ended");
      assertThat(Path.of(output.getStagingLocation()).toFile().list())
          .containsOnly(StagingArea.CONTENT_DIRECTORY);
    }
  }

  private static ResultPart createSlice(String name, long firstRow) {
    return new ResultPart.ArraySlice(name, firstRow, 0, ResultValues.of(new int[] {1, 2}));
  }

  private void publishParts(boolean overwrite, ResultPart... parts) {
    try (StagedOutput output = StagedOutput.create(directory + "/out", overwrite)) {
      ResultWriter writer = createWriter(output);
      writer.writeBlock(0, ResultCodec.encode(List.of(parts)));
      writer.finish();
      output.publish(createJobJson());
    }
  }

  private static ResultWriter createWriter(StagedOutput output) {
    return new ResultWriter(
        FileAccess.createUnrestricted(), output.getStagingLocation(), OutputFormat.TSV, 0);
  }
}
