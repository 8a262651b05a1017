package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import blue.strategic.parquet.ParquetWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code verify} reads the output of a job as the engine does. */
class VerifyOutputsTest {
  @TempDir Path directory;

  @Test
  void acceptsAnOutputDirectoryAsTeleportWeights() throws IOException {
    Files.writeString(directory.resolve("edges"), "1\t2\n2\t3\n3\t1\n1\t3\n");
    runCommand("pagerank --local --input @edges --output @seeds").requireSuccess();
    String command = "pagerank --input @edges --teleport @seeds --output @result";
    runCommand(command + " --local").requireSuccess();

    runCommand("verify " + command).requireSuccess();
  }

  @ParameterizedTest
  @ValueSource(strings = {"zzz", "007", "+7", "-0", "18446744073709551615", "99999999999999999999"})
  void comparesStringIdsThatFollowNumericOnes(String lastId) throws IOException {
    writeRanks("first", lastId);
    writeRanks("second", lastId);
    writeRanks("other", "other");

    runCommand("verify pagerank --expected @first --result @second").requireSuccess();
    assertThat(runCommand("verify pagerank --expected @first --result @other").exitCode()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"tsv", "parquet"})
  void acceptsPointIdsWithControlCharacters(String outputFormat) throws IOException {
    List<String> ids = List.of("a\nb", "c\0d", "\"e", "#f", "NULL");
    try (ParquetWriter<String> writer =
        ParquetWriter.writeFile(
            MessageTypeParser.parseMessageType(
                "message point { required binary id (STRING); required float x; }"),
            directory.resolve("points.parquet").toFile(),
            (id, fields) -> {
              fields.write("id", id);
              fields.write("x", 0.3f * ids.indexOf(id));
            })) {
      for (String id : ids) {
        writer.write(id);
      }
    }
    String command = "kmeans --input @points.parquet --id-column id --ids string --output @result";
    runCommand(command + " --local --k 2 --output-format " + outputFormat).requireSuccess();

    runCommand("verify " + command).requireSuccess();
    runCommand(command + " --local --k 2 --distances --overwrite --output-format " + outputFormat)
        .requireSuccess();
    runCommand("verify " + command).requireSuccess();
  }

  private void writeRanks(String output, String lastId) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve(output, "ranks")).resolve("part-00000.tsv"),
        IntStream.range(-1, 98).mapToObj(id -> id + "\t0.01\n").collect(Collectors.joining())
            + lastId
            + "\t0.01\n");
  }

  private CommandResult runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine);
  }
}
