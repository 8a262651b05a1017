package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.SyncMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An earlier release has exported 3 rows on hosts 0 to 2. Host 2 has no part; host 3 is new. */
class EarlierReleaseTableScenarioTest extends CoordinatorScenario {
  private MachineLocalDirectory disks;

  @BeforeEach
  void writeOutput(@TempDir Path root) throws IOException {
    startCluster(4, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
    for (int host = 0; host < 3; host++) {
      writeFile(host, "job.json", "{\"id\": \"a\", \"vertexCount\": 3}");
    }
    writeFile(0, "ranks/part-00000.tsv", "1\t0.25\n2\t0.25\n");
    writeFile(1, "ranks/part-00001.tsv", "3\t0.5\n");
  }

  @ParameterizedTest
  @CsvSource({"ranks, false", "ranks, true", "ranks/part-*, false", "ranks/part-*, true"})
  void readsAllRows(String table, boolean hasGeneration) throws IOException {
    for (int host = 0; hasGeneration && host < 3; host++) {
      writeFile(host, "_GENERATION", "7\n");
    }

    JobView job = runOnTable(table);

    assertThat(job.getFailure().getMessage()).isEmpty();
    assertThat(job.getSummary().getMetricsOrThrow("inputRowCount")).isEqualTo(3.0);
  }

  @Test
  void countsTheRowsOfAWarmStartThatNamesTheOutput() throws IOException {
    JobSpec.Builder spec =
        workload
            .createSpec()
            .putParameters("rounds", "1")
            .setSyncMode(SyncMode.SYNC_MODE_BARRIER)
            .putVertexValues(
                "warm-start", InputSpec.newBuilder().setLocation(disks.getPath() + "/out").build());
    assertThat(awaitEnd(submitJob(spec)).getFailure().getMessage()).isEmpty();

    Files.delete(getOutput(1).resolve("ranks/part-00001.tsv"));

    assertThat(awaitEnd(submitJob(spec.setIdempotencyKey("second"))).getFailure().getMessage())
        .contains("has no evidence");
  }

  @Test
  @ExpectedToFail("job.json does not state the row count of a custom table")
  void readsTheTableOfACustomExactRoundJob() throws IOException {
    for (int host = 0; host < 3; host++) {
      writeFile(host, "job.json", "{\"algorithm\": \"custom\", \"pointCount\": 100}");
    }

    assertThat(runOnTable("ranks").getFailure().getMessage()).isEmpty();
  }

  @Test
  void refusesADeletedTable() throws IOException {
    Files.move(getOutput(1).resolve("ranks"), getOutput(1).resolveSibling("archive"));

    assertRefusesTable();
  }

  @Test
  void countsTheCopiesOfAPartOnce() throws IOException {
    writeFile(0, "ranks/part-00000.tsv", "1\t0.25\n");
    writeFile(0, "ranks/part-00001.tsv", "3\t0.5\n");

    assertRefusesTable();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1\t0.25\n2\t0.2", "\"1\n2\"\t0.25\n"})
  void countsOnlyCompleteRows(String content) throws IOException {
    writeFile(0, "ranks/part-00000.tsv", content);

    assertRefusesTable();
  }

  @Test
  void refusesAFileThatIsNoPart() throws IOException {
    Path part = getOutput(1).resolve("ranks/part-00001.tsv");
    Files.move(part, part.resolveSibling("added.tsv"));

    assertRefusesTable();
  }

  @Test
  void refusesTheTableOfAnotherExport() throws IOException {
    writeFile(2, "job.json", "{\"id\": \"b\", \"vertexCount\": 3}");

    assertRefusesTable();
  }

  @Test
  void refusesADownloadOnOneHost() throws IOException {
    writeFile(0, "ranks/part-00001.tsv", "3\t0.5\n");
    for (int host = 1; host < 3; host++) {
      Files.move(getOutput(host), getOutput(host).resolveSibling("archive"));
    }

    assertRefusesTable();
  }

  private void assertRefusesTable() {
    assertThat(runOnTable("ranks").getFailure().getMessage())
        .contains("has no evidence", "does not exist on host");
  }

  private JobView runOnTable(String table) {
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .setLocation(disks.getPath() + "/out/" + table)
            .putOptions("ids", "string")
            .putOptions("header", "false");
    return awaitEnd(submitJob(workload.createSpec().setInput(input)));
  }

  private Path getOutput(int host) {
    return disks.mountHost("host-" + host).resolve("out");
  }

  private void writeFile(int host, String name, String content) throws IOException {
    Path file = getOutput(host).resolve(name);
    Files.createDirectories(file.resolveSibling(""));
    Files.writeString(file, content);
  }
}
