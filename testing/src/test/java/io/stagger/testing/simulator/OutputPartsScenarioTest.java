package io.stagger.testing.simulator;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.output.PartialOutputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job or an upload compares a table with the parts that its output states. */
class OutputPartsScenarioTest extends OutputInputScenario {
  @Test
  void aJobReadsACopyThatOneMachineHasGathered(@TempDir Path copy) throws IOException {
    exportResult("runs/1");
    exportResult();
    gatherOutput(copy, "runs/2");

    assertReadsTables("runs/*/ranks", 2);
  }

  @Test
  void aJobRefusesATableWithADeletedPart() throws IOException {
    exportResult();
    deleteFirstPart(getOutput(3));

    assertLacksPart("out/ranks");
  }

  @Test
  void aJobRefusesAGatheredCopyThatLacksAPart(@TempDir Path copy) throws IOException {
    exportResult("runs/1");
    exportResult();
    deleteFirstPart(gatherOutput(copy, "runs/2"));

    assertLacksPart("runs/*/ranks");
  }

  @Test
  void aJobRefusesADeletedPartOnSharedStorage(@TempDir Path shared) throws IOException {
    exportResult(shared.resolve("out").toString());
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.createSymbolicLink(getOutput(host), shared.resolve("out"));
    }
    assertReadsWholeTable("ranks");
    deleteFirstPart(shared.resolve("out"));

    assertThat(runOnTable("ranks/part-*").getFailure().getMessage())
        .contains("lacks 1 of the parts");
    assertThatThrownBy(() -> PartialOutputs.checkNoPartialOutput(shared + "/out/ranks"))
        .hasMessageContaining("lacks 1 of the parts");
  }

  @Test
  void aGlobOfCompressedPartsRefusesOnlyADeletedPart() throws IOException {
    exportResult();
    compressParts(getOutput(0));
    compressParts(getOutput(1));
    Path part = disks.getPath().relativize(listParts(getOutput(1)).getFirst());
    movePath(1, part.toString(), "deleted");
    assertLacksPart("out/ranks/*.gz");

    movePath(1, "deleted", part.toString());
    assertThat(runOnTable("ranks/*.gz").getFailure().getMessage()).isEmpty();
  }

  @Test
  void aJobRefusesATableThatNoHostHas(@TempDir Path copy) throws IOException {
    exportResult("runs/1");
    exportResult();
    Files.move(gatherOutput(copy, "runs/2").resolve("ranks"), copy.resolve("deleted"));

    assertThat(runOnLocation("runs/*/ranks").getFailure().getMessage()).contains("of the parts");
    assertReadsTables("runs/[1]/ranks", 1);
  }

  @Test
  void anUploadRefusesAnEmptyOrDeletedTable(@TempDir Path shared) throws IOException {
    exportResult(shared.resolve("1").toString());
    exportResult(shared.resolve("2").toString());
    String location = shared + "/*/ranks";
    PartialOutputs.checkNoPartialOutput(location);

    for (Path part : listParts(shared.resolve("2"))) {
      Files.delete(part);
    }
    assertThatThrownBy(() -> PartialOutputs.checkNoPartialOutput(location))
        .hasMessageContaining("of the parts");
    Files.delete(shared.resolve("2/ranks"));
    assertThatThrownBy(() -> PartialOutputs.checkNoPartialOutput(location))
        .hasMessageContaining("of the parts");
    PartialOutputs.checkNoPartialOutput(shared + "/*/components");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aJobRefusesATruncatedPart(int rowCount, @TempDir Path copy) throws IOException {
    exportResult();
    Path output = gatherOutput(copy, "copy");
    Path part = listParts(output).getFirst();
    Files.write(part, Files.readAllLines(part).subList(0, rowCount));

    assertThatThrownBy(() -> PartialOutputs.checkNoPartialOutput(output + "/ranks"))
        .hasMessageContaining("lacks 1 of the parts");
    assertThat(runOnLocation("c*/ranks").getFailure().getMessage())
        .contains("lacks 1 of the parts");
  }

  @ParameterizedTest
  @CsvSource({
    ".lock, 0, lacks 1 of the parts, lacks 1 of the parts",
    ".gz, 0, may hold the same rows, the file is truncated",
    ".download, 1, lacks 1 of the parts, lacks 1 of the parts"
  })
  void aJobRefusesATruncatedOrDeletedPartWithASiblingFile(
      String suffix,
      int siblingRowCount,
      String truncationError,
      String deletionError,
      @TempDir Path copy)
      throws IOException {
    exportResult();
    Path output = gatherOutput(copy, "copy");
    Path part = listParts(output).getFirst();
    List<String> rows = Files.readAllLines(part);
    Files.write(Path.of(part + suffix), rows.subList(0, siblingRowCount));

    Files.write(part, rows.subList(0, 1));
    assertRefusesLocation("c*/ranks", truncationError);
    disks.mountHost("host-0");
    Files.delete(part);
    assertThatThrownBy(() -> PartialOutputs.checkNoPartialOutput(output + "/ranks"))
        .hasMessageContaining("lacks 1 of the parts");
    assertRefusesLocation("c*/ranks", deletionError);
  }

  @Test
  void aJobReadsTheRemainingPartsOnRequest() throws IOException {
    exportResult();
    deleteFirstPart(getOutput(3));
    String part = "ranks/" + getOutput(0).resolve("ranks").toFile().list()[0];

    assertThat(runOnTable(part).getFailure().getMessage()).isEmpty();
    assertThat(runOnTable(part + "*").getFailure().getMessage()).isEmpty();
    int partCount = Files.readAllLines(getOutput(0).resolve("_GENERATION_PARTS")).size();
    assertLacksPart("out/ranks");
    inputOptions.put("file-count", Integer.toString(partCount));
    assertThat(runOnTable("ranks").getFailure().getMessage())
        .contains("file-count states " + partCount);
    inputOptions.put("file-count", Integer.toString(partCount - 1));
    assertThat(runOnTable("ranks").getFailure().getMessage()).isEmpty();
    inputOptions.clear();
    writeManifest(HOST_COUNT);
    assertThat(runOnTable("ranks").getFailure().getMessage()).isEmpty();
    inputOptions.put("file-count", "any");
    assertThat(runOnLocation("o*/ranks").getFailure().getMessage()).isEmpty();
  }

  @Test
  void aJobReadsAnOutputWithoutAListOfParts() throws IOException {
    exportResult();
    long vertexCount = (long) sourceJob.getSummary().getMetricsOrThrow("vertexCount");
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.delete(getOutput(host).resolve("_GENERATION_PARTS"));
    }
    assertThat(runOnTable("ranks").getFailure().getMessage()).contains("has no evidence");
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.writeString(
          getOutput(host).resolve("job.json"), "{\"vertexCount\": " + vertexCount + "}");
    }

    assertReadsWholeTable("ranks");
  }

  @Test
  void anOutputOnSharedStorageNeedsOnlyOneHost(@TempDir Path shared) throws IOException {
    exportResult(shared.resolve("out").toString());

    assertThat(Files.readAllLines(shared.resolve("out/_GENERATION_HOSTS"))).hasSize(1);
    PartialOutputs.checkNoPartialOutput(shared.resolve("out/ranks").toString());
  }

  private static void deleteFirstPart(Path output) throws IOException {
    Files.delete(listParts(output).getFirst());
  }

  private static void compressParts(Path output) throws IOException {
    for (Path part : listParts(output)) {
      try (var compressed = new GZIPOutputStream(Files.newOutputStream(Path.of(part + ".gz")))) {
        Files.copy(part, compressed);
      }
      Files.delete(part);
    }
  }

  private Path gatherOutput(Path copy, String destination) throws IOException {
    Files.createDirectories(copy.resolve("out/ranks"));
    for (int host = 0; host < HOST_COUNT; host++) {
      try (Stream<Path> paths = Files.walk(getOutput(host))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          Files.copy(file, copy.resolve(disks.getPath().relativize(file)), REPLACE_EXISTING);
        }
      }
    }
    return Files.move(copy.resolve("out"), disks.mountHost("host-0").resolve(destination));
  }
}
