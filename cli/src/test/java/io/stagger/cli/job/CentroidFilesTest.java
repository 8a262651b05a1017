package io.stagger.cli.job;

import static io.stagger.cli.job.FakeCatalog.writeDownload;
import static io.stagger.cli.job.FakeCatalog.writeGeneration;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.client.model.OutputRecord.State;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog has generation 7 of {@code out}, and this machine's directory varies. */
class CentroidFilesTest {
  private final FakeCatalog catalog = new FakeCatalog();
  private Path directory;
  private Path output;

  @BeforeEach
  void recordOutput(@TempDir Path root) throws IOException {
    directory = root.toRealPath();
    output = directory.resolve("out");
    catalog.putRecord(output, 7);
  }

  @Test
  void refusesAnOutputThatWasRemovedBeforeTheUpgrade() {
    catalog.precedesCatalog = true;
    catalog.putRecord(output, 7);

    assertThatThrownBy(
            () -> CentroidFiles.readCurrentFiles(output.toString(), catalog, List::copyOf))
        .hasMessageContaining("no machine has the output " + output);

    catalog.workerFiles.add(output.resolve("job.json"));
    assertThat(CentroidFiles.<Integer>readCurrentFiles(output.toString(), catalog, List::size))
        .isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "out, centroids",
    "out/, centroids",
    "out/centroids.npy, centroids",
    "out/centroids, centroids",
    "out/centroids/*.npy, centroids",
    "out/centroids/part-000000000000.npy, centroids",
    "out/cent*.npy, centroids",
    "out/initial-centroids.npy, initial-centroids",
    "out/initial-centroids, initial-centroids"
  })
  void downloadsEveryNameOfAnArrayWithoutADirectory(String name, String array) throws IOException {
    assertThat(readCentroids(name)).isEqualTo("pinned " + array + " 7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "o*/centroids.npy", "out/ce*.npy", "links", "latest"})
  void readsOnlyTheRecordedGenerationThroughAGlobOrLink(String name) throws IOException {
    writeGeneration(output, 5);
    Files.createSymbolicLink(directory.resolve("latest"), output);
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("links")).resolve("start.npy"),
        output.resolve("centroids.npy"));
    assertThat(readCentroids(name)).isEqualTo("pinned centroids 7");

    writeGeneration(output, 7);
    assertThat(readCentroids(name)).isEqualTo("own centroids 7");
  }

  @Test
  void downloadsCentroidsThatTheOwnGenerationLacks() throws IOException {
    Files.delete(writeGeneration(output, 7).resolve("centroids.npy"));

    assertThat(readCentroids("out")).isEqualTo("pinned centroids 7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "out/centroids.npy", "out/centroids/*.npy"})
  void namesBothJobsIfTheOwnDirectoryHasAnother(String name) throws IOException {
    writeDownload(output, 3);
    assertRefuses(name, "job job-7", "job job-3");

    writeGeneration(output, 9);
    assertRefuses(name, "job job-7", "job job-9");
  }

  @Test
  void refusesAnInvalidGlob() {
    assertRefuses("out/**", "'**'");
    assertRefuses("out/[", "out/[");
  }

  @Test
  void refusesOtherCentroidsWithoutAJobFile() throws IOException {
    Files.delete(writeDownload(output, 3).resolve("job.json"));

    assertRefuses("out", "job job-7", "other files");
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "out/centroids", "out/centroids/*.npy"})
  void acceptsADownloadOfTheRecordedJob(String name) throws IOException {
    writeDownload(output, 7);

    assertThat(readCentroids(name)).isEqualTo("own centroids 7");
  }

  @Test
  void aRecordWithoutCentroidsNeedsACopyOfItsGeneration() throws IOException {
    catalog.putRecord(output, 7, State.CURRENT, false);
    assertRefuses("out", "no current copy");
    writeGeneration(output, 5);
    assertRefuses("out", "no current copy");
    writeGeneration(output, 7);
    assertThat(readCentroids("out")).isEqualTo("own centroids 7");

    Files.delete(output.resolve("centroids.npy"));
    assertRefuses("out", "no readable centroids");
  }

  @Test
  void readsAnotherFileOnlyFromTheRecordedGeneration() throws IOException {
    Files.writeString(writeGeneration(output, 5).resolve("edited.csv"), "1,2");
    assertRefuses("out/edited.csv", "no current copy");

    writeGeneration(output, 7);
    assertThat(readCentroids("out/edited.csv")).isEqualTo("1,2");
  }

  @Test
  void refusesARecordThatADownloadOfAnEarlierReleaseHasReplaced() throws IOException {
    catalog.putRecord(writeGeneration(output, 7), 7, State.REPLACED, false);

    assertRefuses("out", "has left another result");
  }

  @Test
  void aDeletedRecordRefusesOnlyItsOwnDirectory() throws IOException {
    catalog.putRecord(writeGeneration(output, 7), 7, State.DELETED, false);
    assertRefuses("out", "was deleted");

    Files.writeString(output.resolve("_INODE"), "0\n");
    assertThat(readCentroids("out")).as("a restored copy").isEqualTo("own centroids 7");
    Files.delete(writeDownload(output, 3).resolve("_GENERATION"));
    assertThat(readCentroids("out")).isEqualTo("own centroids 3");
  }

  @Test
  void anOutputWithoutARecordIsPlainFiles() throws IOException {
    Path renamed = writeGeneration(directory.resolve("renamed"), 5);
    Files.move(
        renamed.resolve("centroids.npy"),
        Files.createDirectory(renamed.resolve("centroids")).resolve("part-00000.npy"));

    assertThat(readCentroids("renamed")).isEqualTo("own centroids 5");
  }

  @Test
  void repeatsTheLookupIfAnExportPrecedesTheDownload() throws IOException {
    catalog.beforeDownload = () -> catalog.putRecord(output, 8);

    assertThat(readCentroids("out")).isEqualTo("pinned centroids 8");
  }

  @Test
  void repeatsTheLookupIfAnExportReplacesTheOwnDirectory() throws IOException {
    catalog.afterLookup =
        () -> {
          catalog.putRecord(output, 8);
          assertThatCode(() -> writeGeneration(output, 8)).doesNotThrowAnyException();
        };

    assertThat(readCentroids("out")).isEqualTo("own centroids 8");
  }

  @Test
  void anUnverifiedCatalogRefusesOnlyOutputs() throws IOException {
    catalog.isVerified = false;
    writeDownload(directory.resolve("download"), 3);
    Files.writeString(directory.resolve("plain.csv"), "1,2");

    for (String name : List.of("out", "missing", "download", "d*/centroids.npy")) {
      assertThatThrownBy(() -> readCentroids(name))
          .hasFieldOrPropertyWithValue("code", ErrorCode.REFUSED);
    }
    assertThat(readCentroids("plain.csv")).isEqualTo("1,2");
  }

  private void assertRefuses(String name, String... expectedTexts) {
    assertThatThrownBy(() -> readCentroids(name))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
        .hasMessageContainingAll(expectedTexts);
  }

  private String readCentroids(String name) throws IOException {
    List<InputFile> files =
        CentroidFiles.readCurrentFiles(directory + "/" + name, catalog, List::copyOf);
    assertThat(files).hasSize(1);
    byte[] content = new byte[(int) files.getFirst().size()];
    try (ByteSource source = files.getFirst().opener().open()) {
      source.read(0, ByteBuffer.wrap(content));
    }
    return new String(content, UTF_8);
  }
}
