package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.formats.output.StagedOutput;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit that keeps a file's size, modification time and samples never enters a recomputation. */
class EditedInputScenarioTest extends RecomputeScenario {
  private static final int ROW_COUNT = 6_000;
  private static final String EDITED_ROW = "11500 14500\n";

  @TempDir Path directory;

  @BeforeEach
  void startWorkers() {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"input", "teleport"})
  void aRunningJobIsNotRecomputed(String name) throws IOException {
    String jobId = awaitIteration(createSpec().putVertexValues("teleport", writeRows("teleport")));
    editRow(name);

    eraseAllDisks();
    setSlowdown(1);

    assertThat(awaitEnd(jobId).getFailure().getMessage())
        .contains("the files of '%s' have changed".formatted(name));
  }

  @Test
  void aResultIsNotRecomputed() throws IOException {
    String jobId = submitJob(createSpec());
    awaitEnd(jobId);
    editRow("input");

    eraseAllDisks();

    try (StagedOutput staged = StagedOutput.create(directory.resolve("output").toString(), false)) {
      assertThat(exportResult(jobId, staged.getStagingLocation()).getFailure().getMessage())
          .contains("the files of 'input' have changed");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedPointsAreImportedAgainOnFewerWorkersOnlyIfUnchanged(boolean isEdited)
      throws IOException {
    importDataset(
        createSpec()
            .clearParameters()
            .setDatasetKind(DatasetKind.DATASET_KIND_POINTS)
            .setInput(writeRows("input")));
    if (isEdited) {
      editRow("input");
    }
    setSlowdown(500);
    String jobId =
        submitJob(
            JobSpec.newBuilder()
                .setAlgorithm("kmeans")
                .setDatasetName("stored")
                .setDatasetKind(DatasetKind.DATASET_KIND_POINTS)
                .putParameters("k", "2")
                .putParameters("max-rounds", "1"));

    eraseAllDisks();
    cluster.listWorkers().subList(5, WORKER_COUNT).forEach(SimulatedCluster.NodeSlot::losePower);
    setSlowdown(1);

    assertThat(awaitEnd(jobId).getFailure().getMessage())
        .matches(isEdited ? ".*the files of 'input' have changed.*" : "");
  }

  private JobSpec.Builder createSpec() throws IOException {
    return workload.createSpec().setInput(writeRows("input"));
  }

  /** The rows are valid as edges, as vertex values and as points. */
  private InputSpec writeRows(String name) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve(name),
            IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> "%d %d\n".formatted(10_000 + row, 10_000 + row * 3 % ROW_COUNT))
                .collect(Collectors.joining()));
    return InputSpec.newBuilder().setLocation(file.toString()).build();
  }

  private void editRow(String name) throws IOException {
    Path file = directory.resolve(name);
    FileTime modifiedTime = Files.getLastModifiedTime(file);
    assertThat(file).content().contains(EDITED_ROW);
    Files.writeString(file, Files.readString(file).replace(EDITED_ROW, "11500 14501\n"));
    Files.setLastModifiedTime(file, modifiedTime);
  }
}
