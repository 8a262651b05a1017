package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that write shard manifests. */
class ManifestCommandTest {
  @TempDir Path directory;

  @Test
  void listsOnlyTheFilesThatNoOtherProducerHasListed() throws IOException {
    Path input = Files.createDirectories(directory.resolve("links"));
    Files.writeString(input.resolve("a.tsv"), "1\t2\n");
    runCommand("manifest @links --shard 0/3").requireSuccess();
    Files.writeString(input.resolve("b.tsv"), "20\t3\n");

    assertThat(runCommand("manifest @links --shard 1/3").requireSuccess().get("fileCount").asInt())
        .isOne();
    assertThat(runCommand("manifest @links --shard 2/3").requireSuccess().get("fileCount").asInt())
        .isZero();

    assertThat(input.resolve("_MANIFEST-0-of-3")).hasContent("a.tsv\t4");
    assertThat(input.resolve("_MANIFEST-1-of-3")).hasContent("b.tsv\t5");
    assertThat(input.resolve("_MANIFEST-2-of-3")).isEmptyFile();
  }

  @ParameterizedTest
  @CsvSource({
    "manifest @, Missing required option: '--shard=I/N'",
    "manifest @ --shard 2/2, must be I/N",
    "manifest @ --shard 1, must be I/N",
    "manifest @ --shard 0/99999999999, must be I/N",
    "manifest @absent --shard 0/1, is not a directory",
    "generate graph --edges 9 --output @ --shard 0/999999999, N <= P < 100000",
  })
  void rejectsBadArguments(String commandLine, String expectedText) throws IOException {
    runCommand(commandLine).requireError(2, expectedText);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void generatedShardListsExactlyItsOwnParts() throws IOException {
    Path input = Files.createDirectories(directory.resolve("points"));
    Files.writeString(input.resolve("part-00000.npy"), "of a producer without a manifest yet");

    runCommand("generate points --points 8 --dimensions 2 --parts 4 --shard 1/2 --output @points")
        .requireSuccess();

    assertThat(input.resolve("_MANIFEST-1-of-2"))
        .hasContent("part-00002.npy\t144\npart-00003.npy\t144");
  }

  @Test
  void failedRegenerationLeavesNoManifest() throws IOException {
    String command = "generate points --points 8 --parts 4 --shard 0/2 --output @points --seed ";
    runCommand(command + 1).requireSuccess();
    Files.createDirectory(directory.resolve("points/.part-00001.npy"));

    assertThat(runCommand(command + 2).exitCode()).isNotZero();

    assertThat(directory.resolve("points/_MANIFEST-0-of-2")).doesNotExist();
  }

  private CommandResult runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine);
  }
}
