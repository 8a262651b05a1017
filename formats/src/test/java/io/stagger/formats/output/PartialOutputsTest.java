package io.stagger.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import io.stagger.files.FileOperations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nights, each with two parts of one host. */
class PartialOutputsTest {
  private static final String ROW = "1\t0.5\n";

  @TempDir Path root;
  private Path table;

  @BeforeEach
  void writeOutputs() throws IOException {
    for (String night : new String[] {"runs/1", "runs/2"}) {
      table = Files.createDirectories(root.resolve(night).resolve("ranks"));
      Files.writeString(table.resolve("part-00000.tsv"), ROW);
      Files.writeString(table.resolve("part-00001.tsv"), ROW);
      Files.writeString(
          table.resolveSibling(OutputParts.FILE_NAME),
          "ranks/part-00000.tsv\ta\t6\nranks/part-00001.tsv\ta\t6\n");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-00001.log", "part-00001.log.gz", "part-00001.tsv.log"})
  void anotherFileWithTheStemOfAPartDoesNotReplaceIt(String name) throws IOException {
    Files.writeString(table.resolve(name), ROW.repeat(10));
    Files.delete(table.resolve("part-00001.tsv"));

    assertLacksParts("runs/2/ranks", 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {".gz", ".GZ", ".zst", ".bz2"})
  void aPartMayBeCompressed(String suffix) throws IOException {
    writeCompressedPart(suffix, ROW);
    checkLocation("runs/2/ranks");

    writeCompressedPart(suffix, ROW.substring(0, 2), ROW.substring(2), "");
    checkLocation("runs/2/ranks");

    writeCompressedPart(suffix, ROW.repeat(2));
    checkLocation("runs/2/ranks");
  }

  @ParameterizedTest
  @ValueSource(strings = {".gz", ".zst", ".bz2"})
  void aPartThatWasTruncatedBeforeItsCompressionIsMissing(String suffix) throws IOException {
    for (int length = 0; length < ROW.length(); length++) {
      writeCompressedPart(suffix, ROW.substring(0, length));

      assertLacksParts("runs/2/ranks", 1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".gz", ".zst", ".bz2"})
  void aPartThatWasTruncatedAfterItsCompressionIsMissing(String suffix) throws IOException {
    Path part = writeCompressedPart(suffix, ROW.substring(0, 2), ROW.substring(2));
    byte[] bytes = Files.readAllBytes(part);
    for (int length = 0; length < bytes.length; length++) {
      Files.write(part, Arrays.copyOf(bytes, length));

      assertLacksParts("runs/2/ranks", 1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "moved, runs/2/ranks",
    "moved, runs/*/ranks/part-*",
    "moved, link",
    "runs/2/moved, runs/2/ranks",
    "runs/2/moved, runs/2"
  })
  void aTableThatIsMovedAndLinkedBackNeedsItsParts(String destination, String location)
      throws IOException {
    Files.createSymbolicLink(table, Files.move(table, root.resolve(destination)));
    Files.createSymbolicLink(root.resolve("link"), table);
    checkLocation(location);

    Files.delete(table.resolve("part-00001.tsv"));

    assertLacksParts(location, 1);
  }

  @Test
  void aLinkedTableOfSeveralHostsIsNotUploaded() throws IOException {
    Files.createSymbolicLink(table, Files.move(table, root.resolve("moved")));
    Files.writeString(table.resolveSibling("_GENERATION"), "1\n");
    Files.writeString(table.resolveSibling("_GENERATION_HOSTS"), "a\nb\n");

    assertThatThrownBy(() -> checkLocation("runs/2/ranks"))
        .hasMessageContaining("only its own parts");
  }

  @Test
  void aLinkToTheTableOfAnotherOutputHasThePartsOfThatOutput() throws IOException {
    Files.writeString(table.resolveSibling(OutputParts.FILE_NAME), "ranks/part-00007.tsv\ta\t6\n");
    FileOperations.deleteTree(table);
    Files.createSymbolicLink(table, root.resolve("runs/1/ranks"));

    checkLocation("runs/2/ranks");
  }

  @Test
  void anUnrelatedFileWithTheNameOfAPartDoesNotHideADeletedTable() throws IOException {
    FileOperations.deleteTree(table);
    Path other = Files.createDirectory(table.resolveSibling("report"));
    Files.writeString(other.resolve("part-00000.tsv"), ROW.repeat(10));

    assertLacksParts("runs/*/ranks", 2);
  }

  @Test
  void aRenamedTableIsMissing() throws IOException {
    Files.delete(table.resolve("part-00001.tsv"));
    Files.move(table, table.resolveSibling("excluded"));

    assertLacksParts("runs/*/ranks", 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\n", "a\nb\n"})
  void anEmptyDirectoryDoesNotHideADeletedTable(String exportHosts) throws IOException {
    FileOperations.deleteTree(table);
    Files.createDirectory(table.resolveSibling("excluded"));
    Files.writeString(table.resolveSibling("_GENERATION"), "1\n");
    Files.writeString(table.resolveSibling("_GENERATION_HOSTS"), exportHosts);

    assertLacksParts("runs/*/ranks", 2);
  }

  /** Replaces the second part with one compressed stream for each of {@code members}. */
  private Path writeCompressedPart(String suffix, String... members) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (String member : members) {
      try (OutputStream output =
          switch (suffix) {
            case ".zst" -> new ZstdOutputStream(bytes);
            case ".bz2" -> new BZip2CompressorOutputStream(bytes);
            default -> new GZIPOutputStream(bytes);
          }) {
        output.write(member.getBytes(UTF_8));
      }
    }
    Files.deleteIfExists(table.resolve("part-00001.tsv"));
    return Files.write(table.resolve("part-00001.tsv" + suffix), bytes.toByteArray());
  }

  private void checkLocation(String location) {
    PartialOutputs.checkNoPartialOutput(root + "/" + location);
  }

  private void assertLacksParts(String location, int partCount) {
    assertThatThrownBy(() -> checkLocation(location))
        .hasMessageContaining("lacks " + partCount + " of the parts");
  }
}
