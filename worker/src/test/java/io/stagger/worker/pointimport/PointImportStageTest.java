package io.stagger.worker.pointimport;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultValues;
import io.stagger.formats.npy.NpyArray;
import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.SyncMode;
import io.stagger.transport.proto.UploadedFile;
import io.stagger.worker.node.StageHarness;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PointImportStageTest {
  private static final int ROW_COUNT = 6000;
  private static final int DIMENSION_COUNT = 5;

  @TempDir Path directory;
  private final float[] points = new float[ROW_COUNT * DIMENSION_COUNT];
  private StageHarness harness = new StageHarness(1, 6);

  PointImportStageTest() {
    Random random = new Random(7);
    for (int index = 0; index < points.length; index++) {
      points[index] = (float) random.nextGaussian();
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 4, 1", "6, 1, 1", "12, 2, 3"})
  void keepsRowOrderAndBalanceAcrossShards(int workerCount, int threadCount, int workersPerHost)
      throws IOException {
    harness = new StageHarness(workerCount, workerCount, threadCount, workersPerHost);
    writeNpy("part-0.npy", 0, 17);
    writeNpy("part-1.npy", 17, 17);
    writeNpy("part-2.npy", 17, 4000);
    writeNpy("part-3.npy", 4000, ROW_COUNT);

    startImport(createAssignment(createInput()));

    assertBalancedAndComplete(harness.awaitFinalCommit(), workerCount, 0.02);
    assertThat(harness.listCommits().getFirst().manifest().getEstimate().getDiskBytes())
        .isPositive();
  }

  @Test
  void readsUnpaddedShardsOnlyInAStatedOrder() throws IOException {
    for (int shard = 0; shard < 12; shard++) {
      writeNpy("vectors_" + shard + ".npy", shard * ROW_COUNT / 12, (shard + 1) * ROW_COUNT / 12);
    }
    assertImportFails(FailureKind.FAILURE_KIND_INVALID_INPUT, "--file-order numeric");

    harness = new StageHarness(1, 6);
    startImport(createAssignment(createInput().putOptions("file-order", "numeric")));

    assertBalancedAndComplete(harness.awaitFinalCommit(), 6, 0.02);
  }

  @Test
  void aSlowReaderWithSeveralThreadsReceivesNoReplica() throws IOException {
    harness = new StageHarness(1, 2, 2, 1);
    writeNpy("points.npy", 0, ROW_COUNT);
    harness.setTaskDuration(name -> Duration.ofMillis(name.equals("read points") ? 100 : 0));
    harness.getProcess(1).setSlowdown(3);
    startImportOfJob();

    harness.getSimulator().runFor(Duration.ofSeconds(3));
    assertThat(harness.getStatistics(0).getBlockBytes()).isZero();

    assertBalancedAndComplete(harness.awaitFinalCommit(), 2, 0.02);
  }

  @Test
  void replicatesOnlyBetweenWorkersThatHaveReadTheirInput() throws IOException {
    harness = new StageHarness(1, 6, 1, 1);
    writeNpy("points.npy", 0, ROW_COUNT);
    harness.setTaskDuration(name -> Duration.ofMillis(name.equals("read points") ? 100 : 0));
    harness.getProcess(3).setSlowdown(3);
    startImportOfJob();

    harness.getSimulator().runFor(Duration.ofMillis(1200));
    assertThat(harness.getStatistics(0).getBlockBytes()).isZero();
    harness.getSimulator().runFor(Duration.ofSeconds(4));
    long earlyBytes = harness.getStatistics(0).getBlockBytes();
    assertThat(earlyBytes).isPositive();
    assertThat(harness.getStatistics(3).getBlockBytes()).isZero();

    assertBalancedAndComplete(harness.awaitFinalCommit(), 6, 0.02);
    assertThat(harness.getStatistics(0).getBlockBytes()).isGreaterThan(earlyBytes);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "3, 0, false", "0, 0, true", "4, 1, true", "1, 3, false"})
  void recoversTheLayoutsBlocksAfterAWorkerIsLost(
      int lostWorker, int delayMillis, boolean isCompressed) throws IOException {
    if (isCompressed) {
      writeCompressedNpy();
    } else {
      writeNpy("points.npy", 0, ROW_COUNT);
    }
    startImportOfJob();
    harness.runUntil(() -> harness.listCommits().size() == 2);
    Manifest layout = harness.listCommits().getLast().manifest();

    harness.getSimulator().runFor(Duration.ofMillis(delayMillis));
    harness.killWorker(lostWorker);

    Manifest dataset = harness.awaitFinalCommit();
    assertBalancedAndComplete(dataset, 5, 0.2);
    assertThat(dataset.getEntriesList().stream().map(entry -> entry.getBlock().getId()))
        .containsExactlyElementsOf(
            layout.getEntriesList().stream().map(entry -> entry.getBlock().getId()).toList());
  }

  @Test
  void failsIfARereadPartitionHasChanged() throws IOException {
    writeNpy("points.npy", 0, ROW_COUNT);
    harness.getProcess(1).setSlowdown(5);
    startImportOfJob();
    harness.runUntil(() -> harness.listCommits().size() == 2);

    // These rows of worker 1 are outside the samples of the file's fingerprint.
    Arrays.fill(points, 1000 * DIMENSION_COUNT, 2000 * DIMENSION_COUNT, 0.1f);
    writeNpy("points.npy", 0, ROW_COUNT);
    harness.killWorker(1);

    assertThat(harness.awaitFailure().getMessage()).contains("changed during the import");
  }

  @ParameterizedTest
  @CsvSource({
    "3, SYNC_MODE_PARTIAL, '', 30000, 5, 7",
    "3, SYNC_MODE_PARTIAL, '', 25000, 16, 16",
    "1.3, SYNC_MODE_PARTIAL, '', 30000, 16, 16",
    "3, SYNC_MODE_PARTIAL, stored, 30000, 16, 16",
    "3, SYNC_MODE_BARRIER, '', 30000, 16, 16"
  })
  void neighborsTakeTheUnreadRunsOfASlowWorker(
      double slowdown,
      SyncMode syncMode,
      String datasetName,
      long memoryBytes,
      long minOwnedCount,
      long maxOwnedCount)
      throws IOException {
    // The memory estimate of an even share is about 9,000 bytes.
    harness = new StageHarness(1, 20, 1, 1, memoryBytes);
    writeNpy("points.npy", 0, ROW_COUNT);
    harness.setTaskDuration(name -> Duration.ofMillis(name.equals("read points") ? 30 : 0));
    harness.getProcess(0).setSlowdown(slowdown);

    StageAssignment.Builder assignment = createAssignment(createInput());
    assignment
        .getSpecBuilder()
        .setAlgorithm("kmeans")
        .setSyncMode(syncMode)
        .setDatasetName(datasetName)
        .putTuning("split-bytes", "1");
    startImport(assignment);
    Manifest manifest = harness.awaitFinalCommit();

    assertBalancedAndComplete(manifest, 20, 0.08);
    List<Long> owners =
        manifest.getEntriesList().stream().map(entry -> entry.getBlock().getHolders(0)).toList();
    assertThat(owners.stream().filter(owners.getFirst()::equals).count())
        .isBetween(minOwnedCount, maxOwnedCount);
  }

  @Test
  void spreadsOneCompressedFileOverAllWorkers() throws IOException {
    writeCompressedNpy();

    startImport(createAssignment(createInput()));

    assertBalancedAndComplete(harness.awaitFinalCommit(), 6, 0.15);
  }

  @Test
  void readsUploadedFilesInTheGivenOrder() {
    InputSpec.Builder input = InputSpec.newBuilder().setLocation("label");
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < points.length; index++) {
      text.append(points[index]).append((index + 1) % DIMENSION_COUNT == 0 ? "\n" : ",");
      if (index + 1 == 100 * DIMENSION_COUNT || index + 1 == points.length) {
        byte[] block = text.toString().getBytes(StandardCharsets.UTF_8);
        input
            .addUploadedFilesBuilder()
            .setName(index + 1 == points.length ? "part-10" : "part-2")
            .addBlocks(harness.storeBlock(MemorySegment.ofArray(block), 1, 2));
        text.setLength(0);
      }
    }

    startImport(createAssignment(input));

    assertBalancedAndComplete(harness.awaitFinalCommit(), 6, 0.05);
  }

  @Test
  void readsUploadedTextAcrossBlockBoundaries() {
    StringBuilder text = new StringBuilder("a,b,c,d,e\r\n");
    for (int index = 0; index < points.length; index++) {
      text.append(points[index]).append((index + 1) % DIMENSION_COUNT == 0 ? "\r\n" : ",");
    }
    byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
    UploadedFile.Builder file = UploadedFile.newBuilder().setName("points.csv");
    for (int start = 0; start < bytes.length; start += 100_001) {
      byte[] block = Arrays.copyOfRange(bytes, start, Math.min(bytes.length, start + 100_001));
      file.addBlocks(harness.storeBlock(MemorySegment.ofArray(block), 1, 2));
    }

    startImport(
        createAssignment(InputSpec.newBuilder().setLocation("label").addUploadedFiles(file)));

    assertBalancedAndComplete(harness.awaitFinalCommit(), 6, 0.05);
  }

  @Test
  void namesTheRowOfANonFiniteValue() throws IOException {
    points[4321 * DIMENSION_COUNT + 2] = Float.NaN;
    writeNpy("points.npy", 0, ROW_COUNT);

    assertImportFails(
        FailureKind.FAILURE_KIND_INVALID_INPUT,
        "points.npy: row index 4321, column index 2 is NaN");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void closesTheInputAfterAFailure() throws IOException {
    points[4321 * DIMENSION_COUNT] = Float.NaN;
    File input = writeNpy("points.npy", 0, ROW_COUNT).toFile().getCanonicalFile();
    assertImportFails(FailureKind.FAILURE_KIND_INVALID_INPUT, "NaN");
    harness.endAttempt();
    harness.getSimulator().runFor(Duration.ofSeconds(1));

    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      assertThat(descriptor.getCanonicalFile()).isNotEqualTo(input);
    }
  }

  @Test
  void rejectsShardsOfDifferentDimensions() throws IOException {
    writeNpy("a.npy", 0, ROW_COUNT);
    new NpyArray(new long[] {points.length / 3, 3}, ResultValues.of(points))
        .write(directory.resolve("b.npy"));

    assertImportFails(FailureKind.FAILURE_KIND_INVALID_INPUT, "b.npy has points of 3 dimensions");
  }

  @Test
  void estimatesTheStateOfLowDimensionalPointsByTheirCount() {
    assertThat(PointLayout.estimateResources(8_000, 1_000).getPreferredMemoryBytes())
        .isEqualTo(44_000);
    assertThat(PointLayout.estimateResources(512_000, 1_000).getPreferredMemoryBytes())
        .isEqualTo(1_024_000);
  }

  @Test
  void rejectsInputWithoutFilesOrRows() throws IOException {
    Files.createFile(directory.resolve("_SUCCESS"));
    assertImportFails(FailureKind.FAILURE_KIND_INVALID_INPUT, "it has no files");

    Files.createFile(directory.resolve("a.csv"));
    writeNpy("b.npy", 0, 0);
    assertImportFails(FailureKind.FAILURE_KIND_INVALID_INPUT, "it has no points");
  }

  @Test
  void reportsAnInvisibleInputSoThatTheClientUploadsIt() {
    startImport(createAssignment(InputSpec.newBuilder().setLocation(directory + "/missing")));

    assertThat(harness.awaitFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE);
  }

  @Test
  void restartedAttemptRequiresTheSameFiles() throws IOException {
    writeNpy("a.npy", 0, 3000);
    Path second = writeNpy("b.npy", 3000, ROW_COUNT);
    startImport(createAssignment(createInput()));
    harness.runUntil(() -> !harness.listCommits().isEmpty());
    StageAssignment.Builder restarted =
        createAssignment(createInput()).setCheckpoint(harness.listCommits().getFirst().manifest());
    harness.getProcess(3).kill();

    startImport(restarted);
    assertBalancedAndComplete(harness.awaitFinalCommit(), 5, 0.02);

    Files.delete(second);
    startImport(restarted);
    assertThat(harness.awaitFailure().getMessage()).contains("changed during the import");
  }

  @Test
  void rejectsAQuotedFieldThatSpansTheSplitsOfSeveralWorkers() throws IOException {
    String rows = "0.5,a\n".repeat(1000);
    Files.writeString(
        directory.resolve("points.csv"), "x,id\n" + rows + "1.5,\"b\n" + rows + "2.5,c\"\n");

    startImport(
        createAssignment(
            createInput().putOptions("max-bad-rows", "9").putOptions("id-column", "id")));

    assertThat(harness.awaitFailure().getMessage())
        .contains("points.csv, line at byte offset 6005: a quoted field spans lines");
  }

  @Test
  void rejectsAnEmptyRowAtTheEndOfAnEarlierFile() throws IOException {
    Files.writeString(directory.resolve("part-0.csv"), "x,y\n0.5,1.5\n,\n");
    Files.writeString(directory.resolve("part-1.csv"), "x,y\n2.5,3.5\n");

    assertImportFails(
        FailureKind.FAILURE_KIND_INVALID_INPUT,
        "part-0.csv, line at byte offset 12: the row has no values");
  }

  private void assertImportFails(FailureKind expectedKind, String expectedMessage) {
    startImport(createAssignment(createInput()));
    Failure failure = harness.awaitFailure();
    assertThat(failure.getMessage()).contains(expectedMessage);
    assertThat(failure.getKind()).isEqualTo(expectedKind);
  }

  private void assertBalancedAndComplete(Manifest manifest, int workerCount, double tolerance) {
    PointLayout layout = PointLayout.of(manifest);
    float[] actual = new float[(int) layout.getDataset().pointCount() * DIMENSION_COUNT];
    Map<Long, Integer> rowCountsByOwner = new HashMap<>();
    for (int index = 0; index < layout.getPartitionCount(); index++) {
      PointPartition partition =
          layout.decodePartition(
              index, BlockContent.ofMemory(harness.readBlock(layout.getBlock(index))));
      for (int row = 0; row < partition.rowCount(); row++) {
        partition.copyRow(row, actual, (int) (partition.firstRow() + row) * DIMENSION_COUNT);
      }
      rowCountsByOwner.merge(
          layout.getBlock(index).getHolders(0), partition.rowCount(), Integer::sum);
    }
    assertThat(actual).isEqualTo(points);
    assertThat(rowCountsByOwner.values())
        .hasSize(workerCount)
        .allMatch(rowCount -> rowCount <= (1 + tolerance) * ROW_COUNT / workerCount);
  }

  private Path writeNpy(String name, int fromRow, int toRow) throws IOException {
    float[] values = Arrays.copyOfRange(points, fromRow * DIMENSION_COUNT, toRow * DIMENSION_COUNT);
    Path path = directory.resolve(name);
    new NpyArray(new long[] {toRow - fromRow, DIMENSION_COUNT}, ResultValues.of(values))
        .write(path);
    return path;
  }

  private void writeCompressedNpy() throws IOException {
    Path plain = writeNpy("_plain.npy", 0, ROW_COUNT);
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("points.npy.gz")))) {
      Files.copy(plain, output);
    }
    Files.delete(plain);
  }

  private void startImportOfJob() {
    StageAssignment.Builder assignment = createAssignment(createInput());
    assignment.getSpecBuilder().setAlgorithm("kmeans");
    startImport(assignment);
  }

  private InputSpec.Builder createInput() {
    return InputSpec.newBuilder().setLocation(directory.toString());
  }

  private static StageAssignment.Builder createAssignment(InputSpec.Builder input) {
    return StageAssignment.newBuilder()
        .setKind(StageKind.STAGE_KIND_IMPORT)
        .setSpec(
            JobSpec.newBuilder()
                .setDatasetKind(DatasetKind.DATASET_KIND_POINTS)
                .setInput(input)
                .putTuning("split-bytes", "500"));
  }

  private void startImport(StageAssignment.Builder assignment) {
    harness.startAttempt(assignment, PointImportStage::new);
  }
}
