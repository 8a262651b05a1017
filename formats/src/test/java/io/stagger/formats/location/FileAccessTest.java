package io.stagger.formats.location;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileAccessTest {
  @TempDir Path directory;
  private Path root;
  private FileAccess files;

  @BeforeEach
  void createFiles() throws IOException {
    root = directory.resolve("root");
    files = new FileAccess(List.of(root.toString()), List.of(root.resolve("node")));
    for (String name :
        List.of(
            "in/b.txt",
            "in/a.csv",
            "in/_SUCCESS",
            "in/.a.csv.crc",
            "in/_logs/c.txt",
            "in/day=1/d.txt",
            "node/key",
            "odd[1].txt",
            "../root-sibling/secret")) {
      Path path = root.resolve(name).normalize();
      Files.createDirectories(path.getParent());
      Files.writeString(path, name);
    }
  }

  @Test
  void listsDirectoriesAndGlobsWithoutHiddenFiles() {
    assertThat(listNames("in")).containsExactly("in/a.csv", "in/b.txt", "in/day=1/d.txt");
    assertThat(listNames("in/*.txt")).containsExactly("in/b.txt");
    assertThat(listNames("i?/day={1,2}")).containsExactly("in/day=1/d.txt");
    assertThat(listNames("odd[1].txt")).containsExactly("odd[1].txt");
    assertThat(listNames("in/*.npy")).isEmpty();
  }

  @Test
  void refusesAFileBesideItsCompressedCopy() throws IOException {
    Files.writeString(root.resolve("in/a.csv.gz"), "");

    assertThatThrownBy(() -> listNames("in")).hasMessageContaining("may hold the same rows");
    assertThat(listNames("in/*.csv")).containsExactly("in/a.csv");
  }

  @Test
  void refusesAnUnfinishedCopyUnlessItIsTheNamedFile() throws IOException {
    Files.writeString(root.resolve("in/c.txt._COPYING_"), "1 2\n");

    assertThatThrownBy(() -> listNames("in")).hasMessageContaining("unfinished copy");
    assertThat(listNames("in/c.txt._COPYING_")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_temporary/0/_temporary/attempt",
        ".hive-staging_hive_1/_task_tmp.-ext-10000",
        ".spark-staging-5f/day=2"
      })
  void refusesADirectoryWithUncommittedParts(String directory) throws IOException {
    Path attempt = Files.createDirectories(root.resolve("in").resolve(directory));
    assertThat(listNames("in")).hasSize(3);
    Files.writeString(attempt.resolve("part-7"), "1 2");

    for (String location : List.of("in", "in/", "in/*.txt")) {
      assertThatThrownBy(() -> listNames(location)).hasMessageContaining("part-7 is not committed");
    }
  }

  @Test
  void aManifestMustMatchTheSelectedFiles() throws IOException {
    Path manifest =
        Files.writeString(
            root.resolve("in/_MANIFEST"), "./a.csv\t8\r\nb.txt\nday=1/d.txt\n_MANIFEST\t0\n");
    List.of("in", "in/", "in/*.txt").forEach(this::checkManifest);

    Files.writeString(manifest, "a.csv\t9\nb.txt\nc.txt\n");
    assertThatThrownBy(() -> checkManifest("in/*.csv")).hasMessageContaining("a.csv has 8 bytes");
    assertThatThrownBy(() -> checkManifest("in/*.txt"))
        .hasMessageContaining("lacks 1 of the 2 files");
    assertThatThrownBy(() -> checkManifest("in/day*")).hasMessageContaining("d.txt is not in");
  }

  @ParameterizedTest
  @ValueSource(strings = {"in", "in/day=*/*.txt", "*/day=1", "i?/*/d*"})
  void aManifestOfASubdirectoryMustMatchItsFiles(String name) throws IOException {
    files = FileAccess.createUnrestricted();
    Path manifest = Files.writeString(root.resolve("in/day=1/_MANIFEST"), "d.txt\n");
    Files.createSymbolicLink(root.resolve("in/current"), Path.of("day=1"));
    assertThat(files.listCompleteInput(root + "/" + name)).isNotEmpty();

    Files.writeString(manifest, "d.txt\nd2.txt\n");
    assertThatThrownBy(() -> files.listCompleteInput(root + "/" + name))
        .hasMessageContaining("in/day=1/d2.txt");
  }

  @Test
  void anUploadFailsIfAFileIsRewrittenWithTheSameSamples() throws IOException {
    InputFile file = files.listCompleteInput(root + "/in/b.txt").getFirst();
    try (ByteSource source = file.opener().open()) {
      source.read(0, ByteBuffer.allocate(4));
      Files.setLastModifiedTime(root.resolve("in/b.txt"), FileTime.fromMillis(0));

      assertThatThrownBy(() -> source.read(4, ByteBuffer.allocate(4)))
          .hasMessageContaining("modification time changed");
    }
  }

  @Test
  void anUploadFailsIfAWriterRestoresTheModificationTime() throws IOException {
    Path path = root.resolve("in/b.txt");
    FileTime modifiedTime = Files.getLastModifiedTime(path);
    Object changeTime = Files.getAttribute(path, "unix:ctime");
    ByteSource source = files.listCompleteInput(path.toString()).getFirst().opener().open();
    source.read(0, ByteBuffer.allocate(4));
    // The clock of a file system advances only with the kernel's tick.
    while (Files.getAttribute(path, "unix:ctime").equals(changeTime)) {
      Files.write(path, Files.readAllBytes(path));
      Files.setLastModifiedTime(path, modifiedTime);
    }

    assertThatThrownBy(source::close).hasMessageContaining("changed during the import");
  }

  private void checkManifest(String name) {
    assertThat(files.listLocation(root + "/" + name).findManifest()).isPresent();
    assertThat(files.listCompleteInput(root + "/" + name)).isNotEmpty();
  }

  @Test
  void hidesLocationsOutsideTheRootsAndInProtectedDirectories() throws IOException {
    Files.createSymbolicLink(root.resolve("in/link"), directory.resolve("root-sibling"));

    for (String name :
        List.of(
            "../root-sibling/secret",
            "in/link/secret",
            "in/link/../root-sibling/secret",
            "node/key")) {
      String location = root + "/" + name;
      assertThat(files.isVisible(location)).isFalse();
      assertThat(files.isForbidden(location)).isTrue();
      assertThatThrownBy(() -> files.getFile(location, 1, 0).opener().open())
          .hasMessageContaining("outside the allowed roots");
      assertThatThrownBy(() -> files.getStagingArea(location + "-new/out", "token"))
          .hasMessageContaining("outside the allowed roots");
    }
    assertThatThrownBy(() -> listNames("in")).hasMessageContaining("outside the allowed roots");
    assertThat(files.isVisible("s3://bucket/key")).isFalse();
  }

  @Test
  void refusesADirectoryWithATransactionLogUnlessAGlobSelectsTextFiles() throws IOException {
    Files.createDirectory(root.resolve("in/_delta_log"));

    assertThatThrownBy(() -> listNames("in")).hasMessageContaining("_delta_log");
    assertThat(listNames("in/*.txt")).containsExactly("in/b.txt");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_delta_log/0.json",
        ".hoodie/hoodie.properties",
        "_spark_metadata/0",
        "metadata/v1.metadata.json",
        "metadata/00001-9c12.metadata.json.gz"
      })
  void refusesEveryPartOfATableWithATransactionLogExceptOneNamedFile(String log)
      throws IOException {
    for (String name : List.of("data/day=1/a.parquet", "metadata/schema.json")) {
      Files.createDirectories(root.resolve("table/" + name).getParent());
      Files.createFile(root.resolve("table/" + name));
    }
    Files.createSymbolicLink(root.resolve("latest"), root.resolve("table/data/day=1"));
    assertThat(listNames("table/data")).hasSize(1);
    Files.createDirectories(root.resolve("table/" + log).getParent());
    Files.createFile(root.resolve("table/" + log));

    for (String location :
        List.of("table", "table/data", "table/data/day=1", "t*/data/*/*.parquet", "latest")) {
      assertThatThrownBy(() -> listNames(location)).hasMessageContaining("transaction log");
    }
    assertThat(listNames("table/data/day=1/a.parquet")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b.parq", "b.pq", "b.parquet.gzip", "b.PARQUET", "b.0001"})
  void refusesAPartitionOfAConvertedTableWithAnySuffix(String name) throws IOException {
    Files.createDirectories(root.resolve("table/_delta_log"));
    Path partition = Files.createDirectories(root.resolve("table/day=1"));
    Files.writeString(partition.resolve("a.edges"), "1\t2\n");
    assertThat(listNames("table/day=1")).hasSize(1);

    Files.writeString(partition.resolve(name), "PAR1 rows");
    assertThatThrownBy(() -> listNames("table/day=1")).hasMessageContaining("transaction log");
  }

  /** Hive names its Parquet files so, and a conversion to Delta Lake keeps them. */
  @Test
  void refusesAPartitionOfAConvertedTableWhoseFilesHaveNoSuffix() throws IOException {
    Files.createDirectories(root.resolve("table/_delta_log"));
    Path file = Files.createDirectories(root.resolve("table/day=1")).resolve("000000_0");
    Files.writeString(file, "1\t2\n");
    assertThat(listNames("table/day=1")).hasSize(1);

    Files.writeString(file, "PAR1 rows");
    assertThatThrownBy(() -> listNames("table/day=1")).hasMessageContaining("transaction log");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.parquet",
        "part-00000-12b82414-9456.c000.csv",
        "20260102_030405_00001_abcde_12b82414-9456-4bbe-9329-8150be01c739"
      })
  void findsALogOutsideTheAllowedRootsAndInALaterDirectoryOfAGlob(String name) throws IOException {
    for (String table : List.of("lake/a", "lake/b")) {
      Files.createFile(Files.createDirectories(root.resolve(table + "/day=1")).resolve(name));
    }
    assertThat(listNames("lake/*/day=1")).hasSize(2);
    Files.createDirectory(root.resolve("lake/b/_spark_metadata"));

    assertThatThrownBy(() -> listNames("lake/*/day=1")).hasMessageContaining("b/_spark_metadata");
    files = new FileAccess(List.of(root + "/lake/b/day=1"));
    assertThatThrownBy(() -> listNames("lake/b/day=1")).hasMessageContaining("b/_spark_metadata");
  }

  @Test
  void refusesAnIcebergDataPathWithoutALog() throws IOException {
    Path data = Files.createDirectory(root.resolve("custom"));
    Path file =
        Files.copy(
            Path.of("src/test/resources/pyiceberg-edges.parquet"), data.resolve("edges.parquet"));
    assertThat(listNames("custom")).hasSize(1);
    String name = "00000-0-12b82414-9456-4bbe-9329-8150be01c739.parquet";
    Files.move(file, data.resolve(name));

    assertThatThrownBy(() -> listNames("custom")).hasMessageContaining("Iceberg wrote");
    assertThat(listNames("custom/" + name)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "Iceberg, table, src, a.parquet",
    "Hudi, record, _hoodie_commit_time, 12b82414-0_0-27-31_20260102030405678.parquet"
  })
  void recognizesATableByTheSchemaInItsFooter(
      String expectedFormat, String rootName, String columnName, String fileName)
      throws IOException {
    var footer = new ByteArrayOutputStream();
    List<SchemaElement> schema =
        List.of(new SchemaElement(rootName), new SchemaElement(columnName).setField_id(1));
    Util.writeFileMetaData(new FileMetaData(1, schema, 0, List.of()), footer);
    ByteBuffer content = ByteBuffer.allocate(footer.size() + 8).order(ByteOrder.LITTLE_ENDIAN);
    content
        .put(footer.toByteArray())
        .putInt(footer.size())
        .put("PAR1".getBytes(StandardCharsets.US_ASCII));
    Files.write(Files.createDirectory(root.resolve("custom")).resolve(fileName), content.array());

    assertThatThrownBy(() -> listNames("custom")).hasMessageContaining(expectedFormat + " wrote");
  }

  @Test
  void rejectsUriSchemesOtherThanS3() {
    assertThat(FileAccess.resolveLocation(root, "s3://bucket/out")).isEqualTo("s3://bucket/out");
    assertThat(FileAccess.resolveLocation(root, "12:30/out")).isEqualTo(root + "/12:30/out");
    assertThatThrownBy(() -> FileAccess.resolveLocation(root, "s3a://bucket/out"))
        .hasMessageContaining("unsupported URI scheme");
    assertThatThrownBy(() -> files.getStagingArea("s3a://bucket/out", "token"))
        .hasMessageContaining("unsupported URI scheme");
  }

  @Test
  void findsALocationInADirectoryThroughLinksAndGlobs() throws IOException {
    Path link = Files.createSymbolicLink(root.resolve("latest"), root.resolve("in"));

    assertThat(FileAccess.containsLocation(root + "/in/", link + "/day=*/*.txt")).isTrue();
    assertThat(FileAccess.containsLocation(root.toString(), root + "-sibling")).isFalse();
    assertThat(FileAccess.containsLocation("s3://bucket/out", "s3://bucket/out/in")).isTrue();
  }

  @Test
  void rejectsAFileThatChangedAfterTheListing() throws IOException {
    InputFile file = files.listFiles(root + "/in/b.txt").getFirst();
    Files.writeString(root.resolve("in/b.txt"), "in/x.txt");

    assertThatThrownBy(() -> file.opener().open()).hasMessageContaining("changed");
  }

  private List<String> listNames(String location) {
    return files.listFiles(root + "/" + location).stream()
        .map(file -> root.relativize(Path.of(file.name())).toString())
        .toList();
  }
}
