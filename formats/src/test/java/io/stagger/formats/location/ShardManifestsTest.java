package io.stagger.formats.location;

import static io.stagger.formats.location.ShardManifests.writeManifest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardManifestsTest {
  @TempDir Path root;

  @Test
  void aManifestListsOnlyTheFilesOfItsShard() throws IOException {
    writeFile("a.tsv", "1\t2\n");
    writeFile("day=1/b.tsv", "");
    writeFile("_SUCCESS", "");
    writeManifest(root, 0, 3);
    writeFile("c.tsv", "1\t23\n");

    assertThat(writeManifest(root, 2, 3)).hasFileName("_MANIFEST-2-of-3").hasContent("c.tsv\t5");
    assertThat(writeManifest(root, 0, 3)).hasContent("a.tsv\t4\nday=1/b.tsv\t0");
    assertThat(writeManifest(root, 1, 3)).isEmptyFile();
    assertThat(listInput("")).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "-1, 2", "0, 0", "0, 1000000000"})
  void rejectsAnInvalidShard(int shardIndex, int shardCount) {
    assertThatThrownBy(() -> writeManifest(root, shardIndex, shardCount))
        .hasMessageContaining("but is %d/%d", shardIndex, shardCount);
  }

  @ParameterizedTest
  @CsvSource({
    "_MANIFEST-0-of-3, different shard counts",
    "_temporary/a.tsv, has not finished",
    "'a\tb', cannot list"
  })
  void writesNoManifestBesideAnUnusableFile(String name, String expectedText) throws IOException {
    writeFile(name, "a\n");

    assertThatThrownBy(() -> writeManifest(root, 0, 2)).hasMessageContaining(expectedText);
    assertThat(root.resolve("_MANIFEST-0-of-2")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/*.tsv"})
  void aClientWithOneOfTwoShardsNeedsAFileCount(String glob) throws IOException {
    writeFile("a.tsv", "1\t2\n");
    writeManifest(root, 0, 2);

    assertThatThrownBy(() -> listInput(glob))
        .hasMessageContaining(
            "lacks 1 of its 2 shard manifests, such as %s/_MANIFEST-1-of-2", root);
    assertThatThrownBy(() -> listInput(glob, "any")).hasMessageContaining("lacks 1 of its 2");
    assertThat(listInput(glob, "1")).hasSize(1);

    writeFile("a.tsv", "1");
    assertThatThrownBy(() -> listInput(glob, "1")).hasMessageContaining("has 1 bytes");
  }

  @ParameterizedTest
  @CsvSource({
    "_MANIFEST-1-of-2, b c, lacks 1 of the 3 files in its _MANIFEST-I-of-N",
    "_MANIFEST-1-of-2, '', is not in the input's _MANIFEST-I-of-N",
    "_MANIFEST-1-of-2, a b, both list",
    "_MANIFEST-1-of-2, ./a b, both list",
    "_MANIFEST-1-of-2, ../b, must be relative",
    "_MANIFEST-1-of-3, b, different shard counts",
    "_MANIFEST-2-of-2, b, with I from 0 to N - 1",
    "_MANIFEST-00-of-02, b, describe the same shard",
    "_MANIFEST, a b, lacks 1 of its 2 shard manifests"
  })
  void refusesAnInconsistentSecondManifest(String name, String fileNames, String expectedText)
      throws IOException {
    writeFile("a", "1\t2\n");
    writeManifest(root, 0, 2);
    writeFile("b", "2\t3\n");
    writeFile(name, fileNames.replace(' ', '\n'));

    assertThatThrownBy(() -> listInput("")).hasMessageContaining(expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "'', a-0-of-2 a-1-of-2, true",
    "'', a-01-of-02-9f.gz a-02-of-02-c4.gz, true",
    "'', a-0-of-3 a-1-of-3 a-3-of-3, false",
    "'', a-2-of-2 a-3-of-2, false",
    "'', a-0-of-2.x a-0-of-2.y, false",
    "'', a-0-of-1 b-0-of-1, false",
    "'', a-0-of-1 b, false",
    "'', day=1/a-0-of-1, false",
    "/a-*, a-0-of-1, false",
    "'', 000000000000.csv 000000000001.csv, false"
  })
  void onlyOneWholeSequenceInTheNamedDirectoryIsEvidence(
      String glob, String names, boolean expected) throws IOException {
    for (String name : names.split(" ", -1)) {
      writeFile(name, "1\t2\n");
    }

    assertThat(FileAccess.createUnrestricted().listLocation(root + glob).hasEvidence())
        .isEqualTo(expected);
  }

  @Test
  void theManifestsOfASubdirectoryAreNoEvidence() throws IOException {
    writeFile("day=1/a", "1\t2\n");
    writeManifest(root.resolve("day=1"), 0, 1);
    FileAccess files = FileAccess.createUnrestricted();

    assertThat(files.listLocation(root + "/day=1/").hasEvidence()).isTrue();
    assertThat(files.listLocation(root + "/day=*").hasEvidence()).isFalse();
    assertThat(files.listLocation(root.toString()).hasEvidence()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0", "-1", "1.5", "all", "99999999999999999999"})
  void rejectsAnInvalidFileCount(String value) {
    assertThatThrownBy(() -> listInput("", value))
        .hasMessage("--file-count must be a positive integer or 'any', but is '%s'", value);
  }

  private List<InputFile> listInput(String glob) {
    return FileAccess.createUnrestricted().listCompleteInput(root + glob);
  }

  private List<InputFile> listInput(String glob, String fileCount) {
    return FileAccess.createUnrestricted()
        .listCompleteInput(root + glob, FileCount.parse(Map.of(FileCount.OPTION, fileCount)));
  }

  private void writeFile(String name, String content) throws IOException {
    Path file = root.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
  }
}
