package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** PageRank starts from an output on the workers. */
class OutputWarmStartScenarioTest extends OutputInputScenario {
  @Test
  void aWarmStartSkipsATruncatedParquetPart() throws IOException {
    exportOptions.put(ExportOptions.FORMAT, "parquet");
    exportResult();
    Path part = listParts(getOutput(3)).getFirst();
    byte[] content = Files.readAllBytes(part);
    Files.write(part, Arrays.copyOf(content, content.length / 2));

    JobView job = awaitEnd(submitJob(createWarmStartSpec("out", Map.of())));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aWarmStartWhosePartsAreAllTruncatedStartsCold() throws IOException {
    exportOptions.put(ExportOptions.FORMAT, "parquet");
    exportResult();
    for (int host = 0; host < HOST_COUNT; host++) {
      for (Path part : listParts(getOutput(host))) {
        Files.writeString(part, "PAR1");
      }
    }

    JobView job = awaitEnd(submitJob(createWarmStartSpec("out", Map.of())));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aWarmStartSkipsAFileBesideTheRanks() throws IOException {
    exportResult();
    Files.writeString(getOutput(1).resolve("report.txt"), "finished\n");

    JobView job = awaitEnd(submitJob(createWarmStartSpec("out", Map.of())));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"out/moved", "moved", "out/.hidden"})
  void aWarmStartFollowsALinkToItsRanks(String target) throws IOException {
    exportResult();
    for (int host = 0; host < HOST_COUNT; host++) {
      movePath(host, "out/ranks", target);
      Files.createSymbolicLink(getOutput(host).resolve("ranks"), Path.of("..", target));
    }

    JobView job = awaitEnd(submitJob(createWarmStartSpec("out", Map.of())));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aWarmStartWithRoundsFollowsALinkThatOnlyOneHostHas() throws IOException {
    exportResult();
    movePath(1, "out/ranks", "out/moved");
    Files.createSymbolicLink(getOutput(1).resolve("ranks"), Path.of("moved"));

    JobView job =
        awaitEnd(submitJob(createWarmStartSpec("out", Map.of()).putParameters("rounds", "1")));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aWarmStartWithRoundsFromATableWithAManifestNeedsNoAbsentHost(@TempDir Path directory)
      throws IOException {
    assertWarmStartUsesManifest(
        createWarmStartSpec("out/ranks", ReadOptions.RESULT_TABLE_OPTIONS), directory);
  }

  @Test
  void aWarmStartWithRoundsFromAnOutputUsesTheManifestOfItsRanks(@TempDir Path directory)
      throws IOException {
    assertWarmStartUsesManifest(createWarmStartSpec("out", Map.of()), directory);
  }

  @Test
  void aWarmStartSkipsAFileOnAHostWithoutTheOutput() throws IOException {
    cluster.listWorkers().get(3).losePower();
    exportResult();
    restartLastWorker();
    Files.writeString(Files.createDirectories(getOutput(3)).resolve("report.txt"), "finished\n");

    JobView job = awaitEnd(submitJob(createWarmStartSpec("out", Map.of())));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aWarmStartSkipsFilesWithoutAGeneration() throws IOException {
    exportResult();
    movePath(3, "out", "archive");
    String partName = getOutput(0).resolve("ranks").toFile().list()[0];
    Path table = Files.createDirectories(getOutput(3).resolve("ranks"));
    Files.writeString(table.resolve(partName), "1\t1\n");
    Files.writeString(table.resolve("part-99999.tsv"), "1\t1\n1\t1\n");
    var options = ReadOptions.RESULT_TABLE_OPTIONS;

    JobView toTolerance = awaitEnd(submitJob(createWarmStartSpec("out/ranks", options)));
    JobView withRounds =
        awaitEnd(submitJob(createWarmStartSpec("out/ranks", options).putParameters("rounds", "1")));

    assertThat(toTolerance.getFailure().getMessage()).isEmpty();
    assertThat(withRounds.getFailure().getMessage()).contains("has different content");
  }

  @Test
  void aKeyedRetryMayNameTheOutputInsteadOfItsRanks() {
    exportResult();
    JobSpec.Builder table = createWarmStartSpec("out/ranks", ReadOptions.RESULT_TABLE_OPTIONS);
    JobView first = awaitEnd(submitJob(table.setIdempotencyKey("night")));

    JobView retry =
        awaitEnd(submitJob(createWarmStartSpec("out", Map.of()).setIdempotencyKey("night")));

    assertThat(retry.getId()).isEqualTo(first.getId());
  }

  @Test
  void onlyAWarmStartToAToleranceGoesOnWhileAllHostsOfItsOutputAreDown() {
    restartOnly(2, 3);
    sourceJob = awaitEnd(submitJob(workload.createSpec()));
    exportResult("runs/2");
    restartOnly(0, 1);

    assertCompletesCorrectly(submitJob(createWarmStartSpec("runs/2", Map.of())));
    JobView withRounds =
        awaitEnd(submitJob(createWarmStartSpec("runs/2", Map.of()).putParameters("rounds", "1")));

    assertThat(withRounds.getFailure().getMessage()).contains("host-2, host-3");
    assertThat(findRecord("runs/2").orElseThrow().getJobJson()).contains("globalRounds");
  }

  private void assertWarmStartUsesManifest(JobSpec.Builder spec, Path transferDirectory)
      throws IOException {
    exportResult();
    for (Path part : listParts(getOutput(3))) {
      Path transferFile = Files.move(part, transferDirectory.resolve(part.getFileName()));
      disks.mountHost("host-0");
      Files.move(transferFile, part);
      disks.mountHost("host-3");
    }
    writeManifest(3);
    cluster.listWorkers().get(3).losePower();

    JobView job = awaitEnd(submitJob(spec.putParameters("rounds", "1")));

    assertThat(job.getFailure().getMessage()).isEmpty();
  }
}
