package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.FailureKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job reads the highest generation of each output on the workers that its input reaches. */
class OutputAsInputScenarioTest extends OutputInputScenario {
  @ParameterizedTest
  @ValueSource(strings = {"ranks", "ranks/part-*"})
  void aJobSkipsAMachineWithALowerGeneration(String table) throws IOException {
    exportResult();
    movePath(3, "out", "archive");
    cluster.listWorkers().get(3).losePower();
    exportResult();
    restartLastWorker();
    movePath(3, "archive", "out");
    Files.writeString(getOutput(3).resolve("ranks/part-99999.tsv"), "1\t1\n");

    assertReadsWholeTable(table);
  }

  @Test
  void aJobRefusesAHighestGenerationThatIsNotWhole() throws IOException {
    exportResult();
    movePath(3, "out", "archive");
    exportResult();
    movePath(3, "out", "rejected");
    movePath(3, "archive", "out");

    assertThat(runOnTable("ranks").getFailure().getMessage())
        .contains("[host-3] have a lower _GENERATION");
  }

  @Test
  void aJobSkipsAMachineThatMissedTheExport() {
    cluster.listWorkers().get(3).losePower();
    exportResult();
    restartLastWorker();

    assertReadsWholeTable("ranks");
  }

  @Test
  void aJobRefusesAnOutputThatAMachineHasLost() throws IOException {
    exportResult();
    movePath(3, "out", "archive");

    assertThat(runOnTable("ranks").getFailure().getMessage())
        .contains("does not exist on hosts [host-3]");
  }

  @Test
  void aJobReadsATableOfWhichAMachineHasNoPart() {
    cluster.listWorkers().get(3).losePower();
    sourceJob = awaitEnd(submitJob(workload.createSpec()));
    restartLastWorker();
    exportResult();

    assertThat(getOutput(3).resolve("ranks")).isEmptyDirectory();
    assertReadsWholeTable("ranks");
  }

  @ParameterizedTest
  @ValueSource(strings = {"runs/*/ranks", "runs/{1,2}/*/part-*", "links", "links/*/"})
  void aJobSkipsTheLowerGenerationOfEachOfSeveralOutputs(String location) throws IOException {
    exportResult("runs/1");
    exportResult("runs/2");
    movePath(3, "runs/1", "archive");
    cluster.listWorkers().get(3).losePower();
    exportResult("runs/1");
    restartLastWorker();
    movePath(3, "archive", "runs/1");
    // The first file by name would also define the schema.
    Files.writeString(disks.mountHost("host-3").resolve("runs/1/ranks/part-.tsv"), "1\t1\n");
    for (int host = 0; host < HOST_COUNT; host++) {
      Path links = Files.createDirectory(disks.mountHost("host-" + host).resolve("links"));
      Files.createSymbolicLink(links.resolve("a"), Path.of("../runs/1/ranks"));
      Files.createSymbolicLink(links.resolve("b"), Path.of("../runs/2/ranks"));
    }
    Files.createSymbolicLink(disks.mountHost("host-0").resolve("links/alias"), Path.of("b"));
    Files.createSymbolicLink(disks.mountHost("host-0").resolve("runs/0"), Path.of("2"));

    assertReadsTables(location, 2);
  }

  @Test
  void aJobRefusesAPartlyReplacedOutputAmongSeveral() throws IOException {
    exportResult("runs/1");
    exportResult("runs/2");
    movePath(3, "runs/2", "archive");
    exportResult("runs/2");
    movePath(3, "runs/2", "rejected");
    movePath(3, "archive", "runs/2");

    assertThat(runOnLocation("runs/*/ranks").getFailure().getMessage())
        .contains("runs/2", "[host-3] have a lower _GENERATION");

    for (int host = 0; host < HOST_COUNT; host++) {
      movePath(host, "runs/2/ranks", "runs/2/unselected");
    }
    assertThat(runOnLocation("runs/*/ranks").getFailure().getMessage()).contains("of the parts");
    assertReadsTables("runs/[1]/ranks", 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"runs/2", "runs/2/ranks"})
  void aJobRefusesAnIncompleteOutputAmongSeveral(String missingDirectory) throws IOException {
    exportResult("runs/1");
    exportResult("runs/2");
    movePath(3, missingDirectory, "archive");

    assertThat(runOnLocation("runs/*/ranks").getFailure().getMessage())
        .contains("runs/2", "ranks does not exist on hosts [host-3]");
  }

  @Test
  void aJobSkipsAMachineThatMissedOneOfSeveralExports() {
    exportResult("runs/1");
    cluster.listWorkers().get(3).losePower();
    exportResult("runs/2");
    restartLastWorker();

    assertReadsTables("runs/*/ranks", 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"out/ranks", "out/*/part-*", "o*/ranks"})
  void aJobRefusesAPartWithoutAGeneration(String location) throws IOException {
    cluster.listWorkers().get(3).losePower();
    exportResult();
    restartLastWorker();
    Path table = Files.createDirectories(getOutput(3).resolve("ranks"));
    Files.writeString(table.resolve("part-99999.tsv"), "1\t1\n");

    assertThat(runOnLocation(location).getFailure().getMessage())
        .contains("other files at that path without a _GENERATION");
  }

  @ParameterizedTest
  @ValueSource(strings = {"out/ranks", "out/*/part-*"})
  void aJobRefusesAnEmptyDirectoryOnAHostOfTheExport(String location) throws IOException {
    exportResult();
    movePath(3, "out", "archive");
    Files.createDirectories(getOutput(3).resolve("ranks"));

    assertThat(runOnLocation(location).getFailure().getMessage())
        .contains("does not exist on hosts [host-3]");
  }

  @Test
  void aJobRefusesAnOutputWithAHostOutsideTheCluster() throws IOException {
    exportResult();
    writeExportHosts("host-0\nhost-1\nhost-2\nhost-3\nhost-4\n");
    // The list of parts shows that host-4 has none.
    assertReadsWholeTable("ranks");
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.delete(getOutput(host).resolve("_GENERATION_PARTS"));
    }
    inputOptions.put("file-count", "any");

    assertThat(runOnTable("ranks").getFailure().getMessage())
        .contains("does not exist on hosts [host-4]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"host-0\nhost-1\nhost-2\nformer-name\n", ""})
  void aJobReadsAnOutputWithRenamedOrUnknownHosts(String exportHosts) throws IOException {
    exportResult();
    writeExportHosts(exportHosts);

    assertReadsWholeTable("ranks");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobReadsPartsThatWereRestoredWithoutAGeneration(boolean hasManifest) throws IOException {
    exportResult();
    movePath(3, "out", "archive");
    Files.createDirectory(getOutput(3));
    movePath(3, "archive/ranks", "out/ranks");
    if (hasManifest) {
      writeManifest(HOST_COUNT);
    } else {
      int partCount = Files.readAllLines(getOutput(0).resolve("_GENERATION_PARTS")).size();
      inputOptions.put("file-count", Integer.toString(partCount));
    }

    assertReadsWholeTable("ranks");
  }

  @Test
  void aTableOfOnlyALowerGenerationDoesNotTriggerAnUpload() throws IOException {
    exportResult();
    movePath(3, "out", "archive");
    cluster.listWorkers().get(3).losePower();
    exportResult();
    restartLastWorker();
    movePath(3, "archive", "out");
    movePath(3, "out/ranks", "out/components");

    assertThat(runOnTable("components").getFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_INVALID_INPUT);
  }

  @Test
  void aJobReadsAnEarlierReleasesTableOfWhichAMachineHasNoPart() throws IOException {
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.writeString(
          Files.createDirectories(getOutput(host)).resolve("job.json"), "{\"vertexCount\": 2}");
    }
    Path table = Files.createDirectory(getOutput(0).resolve("ranks"));
    Files.writeString(table.resolve("part-00000.tsv"), "1\t0.5\n2\t0.5\n");

    assertThat(runOnTable("ranks").getFailure().getMessage()).isEmpty();
  }

  private void writeExportHosts(String lines) throws IOException {
    for (int host = 0; host < HOST_COUNT; host++) {
      Files.writeString(getOutput(host).resolve("_GENERATION_HOSTS"), lines);
    }
  }
}
