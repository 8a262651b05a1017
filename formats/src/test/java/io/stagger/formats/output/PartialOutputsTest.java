package io.stagger.formats.output;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.files.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
  @ValueSource(strings = {".gz", ".GZ", ".zst"})
  void aPartMayBeCompressed(String suffix) throws IOException {
    Files.writeString(table.resolve("part-00001.tsv" + suffix), "z");
    Files.delete(table.resolve("part-00001.tsv"));

    checkLocation("runs/2/ranks");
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
  void renamingAnIncompleteTableExcludesIt() throws IOException {
    Files.delete(table.resolve("part-00001.tsv"));
    Files.move(table, table.resolveSibling("excluded"));

    checkLocation("runs/*/ranks");
  }

  @Test
  void aHostWithoutAPartMayRenameItsEmptyTable() throws IOException {
    FileOperations.deleteTree(table);
    Files.createDirectory(table.resolveSibling("excluded"));
    Files.writeString(table.resolveSibling("_GENERATION"), "1\n");
    Files.writeString(table.resolveSibling("_GENERATION_HOSTS"), "a\n");
    assertLacksParts("runs/*/ranks", 2);

    Files.writeString(table.resolveSibling("_GENERATION_HOSTS"), "a\nb\n");

    checkLocation("runs/*/ranks");
  }

  private void checkLocation(String location) {
    PartialOutputs.checkNoPartialOutput(root + "/" + location);
  }

  private void assertLacksParts(String location, int partCount) {
    assertThatThrownBy(() -> checkLocation(location))
        .hasMessageContaining("lacks " + partCount + " of the parts");
  }
}
