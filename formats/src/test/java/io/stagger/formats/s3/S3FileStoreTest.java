package io.stagger.formats.s3;

import static io.stagger.formats.TestFiles.createJobJson;
import static io.stagger.formats.TestFiles.readEdges;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.SourceInputStream;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.OutputFormat;
import io.stagger.formats.output.ReplacementPolicy;
import io.stagger.formats.output.ResultWriter;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.store.PendingFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class S3FileStoreTest {
  private static final String ROOT = "s3://" + SeaweedServer.BUCKET + "/root";
  private static final String MISSING_SERVER_MESSAGE =
      "weed is not on the PATH; install seaweedfs from conda-forge";

  @TempDir static Path directory;
  private static SeaweedServer server;
  private static FileAccess files;

  @BeforeAll
  static void startServer() throws IOException {
    Optional<Path> executable = SeaweedServer.findExecutable();
    assumeTrue(
        executable.isPresent() || "true".equals(System.getenv("CI")), MISSING_SERVER_MESSAGE);
    assertThat(executable).as(MISSING_SERVER_MESSAGE).isPresent();
    server = new SeaweedServer(executable.get(), directory);
    server.createBucket();
    files = new FileAccess(List.of(ROOT), List.of(), server.getEnvironment());
  }

  @AfterAll
  static void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  @ParameterizedTest
  @EnumSource(OutputFormat.class)
  void readsAPublishedOutputThroughSplits(OutputFormat format) {
    String location = ROOT + "/day=1/a b+" + format;
    publishTable(location, format, 0, 100_000);

    List<InputFile> parts = files.listFiles(location + "/*/part-*");

    assertThat(parts).hasSize(1);
    assertThat(readEdges(parts.getFirst(), RowShape.EDGE, Map.of("columns", "1-2"), 400_000))
        .isEqualTo(LongStream.range(0, 100_000).mapToObj(id -> id + "|" + id).toList());
  }

  @Test
  void overwriteRemovesOldPartsAndStagedObjects() {
    publishTable(ROOT + "/out-sibling", OutputFormat.TSV, 5, 1);
    publishTable(ROOT + "/out", OutputFormat.TSV, 1, 1);
    publishTable(ROOT + "/out/", OutputFormat.TSV, 2, 1);

    assertThat(files.listFiles(ROOT + "/out"))
        .extracting(file -> file.name().replaceFirst("\\d{18}\\.tsv$", "SUFFIX.tsv"))
        .containsExactly(ROOT + "/out/job.json", ROOT + "/out/labels/part-00002SUFFIX.tsv");
    assertThat(files.isVisible(ROOT + "/out/_stagger-staging-2")).isFalse();
    assertThat(files.listFiles(ROOT + "/out-sibling/job.json")).hasSize(1);
    assertThatThrownBy(() -> StagedOutput.create(files, ROOT + "/out", false, "3"))
        .hasMessageContaining("--overwrite");
  }

  @Test
  void rejectsAnObjectThatChangedAfterTheListing() throws IOException {
    publishTable(ROOT + "/changed", OutputFormat.TSV, 0, 2);
    InputFile file = files.listFiles(ROOT + "/changed/labels").getFirst();
    new S3Objects(server.getEnvironment())
        .putObject(
            S3Location.parse(file.name()),
            Files.writeString(directory.resolve("changed.tsv"), "0\t0\n1\t1\n2\t2\n"));

    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 100))
        .hasMessageContaining("changed during");
  }

  @Test
  void readsTheNewHeadOfAnObjectThatWasReplacedWithTheSameSize() throws IOException {
    String location = ROOT + "/replaced.tsv";
    for (String row : List.of("5\t6\n", "7\t8\n")) {
      Path file = Files.writeString(directory.resolve("replaced.tsv"), row.repeat(200_000));
      new S3Objects(server.getEnvironment()).putObject(S3Location.parse(location), file);

      try (ByteSource source = files.listFiles(location).getFirst().opener().open()) {
        assertThat(file).hasBinaryContent(new SourceInputStream(source).readAllBytes());
      }
    }
  }

  @Test
  void publicationDeletesOtherStagingAreasAndFailsTheirExports() {
    try (StagedOutput other = StagedOutput.create(files, ROOT + "/shared", true, "other")) {
      publishTable(ROOT + "/shared", OutputFormat.TSV, 1, 1);

      assertThat(files.isVisible(other.getStagingLocation())).isFalse();
      assertThatThrownBy(() -> other.publish(createJobJson()))
          .hasMessageContaining("another export");
    }
    assertThat(files.listFiles(ROOT + "/shared")).hasSize(2);
  }

  @Test
  void publicationAbortsTheUploadsOfAKilledExport() throws IOException {
    S3Objects objects = new S3Objects(server.getEnvironment());
    S3Location target = S3Location.parse(ROOT + "/killed");
    StagedOutput.create(files, target.toString(), true, "killed");
    for (String name : List.of("a.npy", "_stagger-staging-killed/content/a.npy", "other/a.csv")) {
      objects.sendRequest(client ->
          client.createMultipartUpload(
              request -> request.bucket(target.bucket()).key(target.getPrefix() + name)));
    }

    publishTable(target.toString(), OutputFormat.TSV, 0, 1);

    assertThat(new S3Writes(objects).listUploadsBelow(target))
        .extracting(upload -> upload.key())
        .containsExactly(target.getPrefix() + "other/a.csv");
  }

  @Test
  void publishesAnEmptyPart() throws IOException {
    try (StagedOutput output = StagedOutput.create(files, ROOT + "/empty-part", false, "1")) {
      files.createFile(output.getStagingLocation(), "labels/part-00000.tsv").commit();
      output.publish(createJobJson());
    }

    assertThat(files.listFiles(ROOT + "/empty-part/labels"))
        .extracting(InputFile::size)
        .containsExactly(0L);
  }

  @Test
  void uploadsCopiesAndReadsALargeFileDespiteDisconnections() throws IOException {
    Map<String, String> environment = new HashMap<>(server.getEnvironment());
    try (var proxy =
        new DisconnectingProxy(URI.create(environment.get("AWS_ENDPOINT_URL")).getPort())) {
      environment.put("AWS_ENDPOINT_URL", proxy.getUrl());
      checkLargeFileRoundTrip(new FileAccess(List.of(ROOT), List.of(), environment));
    }
  }

  private static void checkLargeFileRoundTrip(FileAccess files) throws IOException {
    byte[] content = new byte[S3MultipartUpload.PART_BYTES + 7];
    new Random(1).nextBytes(content);
    try (StagedOutput output = StagedOutput.create(files, ROOT + "/large", false, "1")) {
      PendingFile file = files.createFile(output.getStagingLocation(), "array.npy");
      Files.write(file.getTemporaryPath(), content);
      file.commit();
      output.publish(createJobJson());
    }

    try (ByteSource source =
        files.listFiles(ROOT + "/large/array.npy").getFirst().opener().open()) {
      assertThat(Arrays.mismatch(new SourceInputStream(source).readAllBytes(), content))
          .isEqualTo(-1);
    }
  }

  @Test
  void refusesAPartitionOfATableWithATransactionLog() throws IOException {
    putEmptyObjects("delta/day=1/a.parquet", "iceberg/data/a.parquet", "plain/data//a.parquet");
    putEmptyObjects("delta/_delta_log/0.json", "iceberg/metadata/v1.metadata.json");

    for (String location : List.of("/delta/day=1", "/iceberg/data")) {
      assertThatThrownBy(() -> files.listFiles(ROOT + location))
          .hasMessageContaining("transaction log");
    }
    assertThat(files.listFiles(ROOT + "/plain")).hasSize(1);
  }

  @Test
  void refusesAPartitionIfListingItsTableIsDenied() throws IOException {
    putEmptyObjects("limited/day=1/a.parquet", "limited/table/day=1/a.parquet");
    Map<String, String> environment = new HashMap<>(server.getEnvironment());
    environment.put("AWS_ACCESS_KEY_ID", "limited-key");
    var limited = new FileAccess(List.of(ROOT), List.of(), environment);

    assertThatThrownBy(() -> limited.listFiles(ROOT + "/limited/day=1"))
        .hasMessageContaining("allow listing " + ROOT + "/limited/");
    assertThat(limited.listFiles(ROOT + "/limited/table/day=1")).hasSize(1);
  }

  @Test
  void keepsACompleteOutputWhoseExportWasInterrupted() throws IOException {
    publishTable(ROOT + "/interrupted", OutputFormat.TSV, 0, 1);
    putEmptyObjects("interrupted/_stagger-incomplete");

    assertThatThrownBy(() -> StagedOutput.create(files, ROOT + "/interrupted", false, "1"))
        .hasMessageContaining("pass --overwrite");
  }

  @Test
  void tellsAddedFilesFromResultParts() throws IOException {
    publishTable(ROOT + "/annotated", OutputFormat.TSV, 0, 1);
    var retry = new ReplacementPolicy(_ -> true, false);
    StagedOutput.create(files, ROOT + "/annotated", retry, "1").close();
    putEmptyObjects("annotated/labels/top.tsv");

    assertThatThrownBy(() -> StagedOutput.create(files, ROOT + "/annotated", retry, "2"))
        .hasMessageContaining("labels/top.tsv");
  }

  @Test
  void keepsAPrefixThatAnotherProgramMarkedAsIncomplete() throws IOException {
    putEmptyObjects("foreign/_INCOMPLETE", "foreign/rows.csv");

    assertThatThrownBy(() -> publishTable(ROOT + "/foreign", OutputFormat.TSV, 0, 1))
        .hasMessageContaining("not empty");
    assertThat(files.isVisible(ROOT + "/foreign/rows.csv")).isTrue();
  }

  @Test
  void treatsEmptyVariablesAsUnset() throws IOException {
    putEmptyObjects("empty-variables");
    Map<String, String> environment = new HashMap<>(server.getEnvironment());
    environment.putAll(Map.of("AWS_ENDPOINT_URL_S3", "", "AWS_SESSION_TOKEN", ""));
    assertThat(new FileAccess(List.of(ROOT), List.of(), environment).isVisible(ROOT)).isTrue();

    environment.put("AWS_SECRET_ACCESS_KEY", "");
    assertThatThrownBy(() -> new FileAccess(List.of(ROOT), List.of(), environment).isVisible(ROOT))
        .hasMessageContaining("set both");
  }

  @Test
  void confinesLocationsToTheRoots() {
    assertThatThrownBy(() -> files.getStagingArea(ROOT + "-sibling/out", "1"))
        .hasMessageContaining("allowed roots");
    assertThatThrownBy(() -> files.listFiles(ROOT + "/../other"))
        .hasMessageContaining("'..' component");
  }

  @Test
  void reportsWrongCredentials() {
    Map<String, String> environment = new HashMap<>(server.getEnvironment());
    environment.put("AWS_SECRET_ACCESS_KEY", "wrong");

    assertThatThrownBy(() -> new FileAccess(List.of(ROOT), List.of(), environment).listFiles(ROOT))
        .hasMessageContaining("403");
  }

  private static void putEmptyObjects(String... names) throws IOException {
    var writes = new S3Writes(new S3Objects(server.getEnvironment()));
    for (String name : names) {
      writes.putText(S3Location.parse(ROOT).resolveName(name), "");
    }
  }

  private static void publishTable(
      String location, OutputFormat format, int fileIndex, int rowCount) {
    long[] ids = LongStream.range(0, rowCount).toArray();
    ResultPart table =
        new ResultPart.Table("labels", new VertexIds.Numeric(ids), ResultValues.of(ids));
    try (StagedOutput output =
        StagedOutput.create(files, location, true, Integer.toString(fileIndex))) {
      new ResultWriter(files, output.getStagingLocation(), format, 0)
          .writeBlock(fileIndex, ResultCodec.encode(List.of(table)));
      output.publish(createJobJson());
    }
  }
}
