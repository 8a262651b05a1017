package io.stagger.worker.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.files.FileOperations;
import io.stagger.formats.npy.NpyArray;
import io.stagger.formats.output.StagedOutput;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.StageFactory;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.stage.StageContext;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExportStageTest {
  private static final int WORKER_COUNT = 6;
  private static final int BLOCK_COUNT = 12;
  private static final int ROWS_PER_BLOCK = 50;
  private static final int TOP_COUNT = 70;
  private static final int ROW_COUNT = BLOCK_COUNT * ROWS_PER_BLOCK;

  @TempDir Path directory;
  private final List<Long> earlierPathHashes = new ArrayList<>();
  private final StageHarness harness = new StageHarness(3, WORKER_COUNT);

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 5})
  void finishesWhileAnyOneWorkerIsSilent(int silentWorker) throws IOException {
    Path target = directory.resolve("out");
    try (StagedOutput output = StagedOutput.create(target.toString(), false)) {
      startExport(output.getStagingLocation());
      harness.getProcess(silentWorker).kill();
      harness.awaitFinalCommit();
      output.publish(new byte[0]);
    }

    assertRanks(target);
    assertTopRows(target);
    assertThat(NpyArray.read(target.resolve("assignments.npy")).values().toIntArray())
        .isEqualTo(IntStream.range(0, ROW_COUNT).toArray());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedExportToWorkerDisksLeavesOneWholeOutput(boolean restartsAfterPublication)
      throws IOException {
    Path target = directory.resolve("out");
    StageAssignment.Builder assignment =
        createAssignment(
            harness,
            ExportSpec.newBuilder()
                .setLocation(target.toString())
                .putOptions("on-workers", "true"));
    harness.startAttempt(assignment, StageFactory::createStage);
    harness.runUntil(
        () -> restartsAfterPublication ? Files.exists(target) : !harness.listCommits().isEmpty());
    assignment.setCheckpoint(harness.listCommits().getFirst().manifest());
    harness.getProcess(0).kill();

    harness.startAttempt(assignment, StageFactory::createStage);
    harness.awaitFinalCommit();

    assertRanks(target);
    assertThat(target.resolve("assignments").toFile().list()).hasSize(BLOCK_COUNT);
    assertThat(
            NpyArray.read(target.resolve("assignments/part-000000000050.npy"))
                .values()
                .toIntArray())
        .isEqualTo(IntStream.range(50, 100).toArray());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedExportToSharedStorageLeavesOneWholeOutput(boolean restartsAfterPublication)
      throws IOException {
    Path target = directory.resolve("out");
    StageAssignment.Builder assignment =
        createAssignment(
            harness,
            ExportSpec.newBuilder()
                .setLocation(target.toString())
                .putOptions("publish-shared", "true"));
    harness.startAttempt(assignment, StageFactory::createStage);
    harness.runUntil(
        () -> restartsAfterPublication ? Files.exists(target) : !harness.listCommits().isEmpty());
    harness.getProcess(0).kill();
    harness.startAttempt(
        assignment.setCheckpoint(harness.listCommits().getFirst().manifest()),
        StageFactory::createStage);
    harness.awaitFinalCommit();

    assertRanks(target);
    assertThat(NpyArray.read(target.resolve("assignments.npy")).values().toIntArray())
        .hasSize(ROW_COUNT)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"on-workers", "publish-shared"})
  void restartedExportKeepsAnOutputThatAnotherJobHasPublished(String option) throws IOException {
    Path jobFile = Files.createDirectory(directory.resolve("out")).resolve("job.json");
    Files.writeString(jobFile, "{\"id\" : \"other\", \"globalRounds\" : 1}");
    ExportSpec.Builder spec =
        ExportSpec.newBuilder().setLocation(directory + "/out").putOptions(option, "true");

    harness.startAttempt(
        createAssignment(harness, spec).setCheckpoint(Manifest.getDefaultInstance()),
        StageFactory::createStage);

    assertThat(harness.awaitFailure().getMessage()).contains("already exists");
    assertThat(jobFile).content().contains("other");
  }

  /** The manifest of an earlier release has one block of the model, and no count of them. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "13, true"})
  void everyDiskGetsTheCentroidsAndAcceptsARepeatedExport(int rowCount, boolean hasModelResultCount)
      throws IOException {
    float[] centroids = new float[2 * rowCount];
    IntStream.range(0, centroids.length).forEach(index -> centroids[index] = index + 1f);
    StageAssignment.Builder assignment =
        createAssignment(
            harness,
            ExportSpec.newBuilder()
                .setSourceJobId("job")
                .putOptions("on-workers", "true")
                .putOptions("job-json", "{\"id\" : \"job\", \"globalRounds\" : 1}"));
    List<String> names =
        hasModelResultCount ? List.of("initial-centroids", "centroids") : List.of("centroids");
    for (String name : names) {
      for (int row = 0; row < rowCount; row++) {
        ResultValues values = ResultValues.of(Arrays.copyOfRange(centroids, 2 * row, 2 * row + 2));
        ResultPart slice = new ResultPart.ArraySlice(name, row, 2, values);
        assignment
            .getSourceBuilder()
            .setModelResultCount(hasModelResultCount ? 2 * rowCount : 0)
            .addEntriesBuilder(row)
            .setRole(ResultCodec.ROLE)
            .setBlock(harness.storeBlock(ResultCodec.encode(List.of(slice)), 0, 1));
      }
    }

    for (int repetition = 0; repetition < 2; repetition++) {
      harness.startAttempt(
          assignment,
          context ->
              StageFactory.createStage(
                  replaceLocation(
                      context, directory.resolve("disk-" + context.getWorkerIndex() % 3, "out"))));
      harness.awaitFinalCommit();

      for (int disk = 0; disk < 3; disk++) {
        assertThat(
                NpyArray.read(directory.resolve("disk-" + disk, "out/centroids.npy"))
                    .values()
                    .toFloatArray())
            .isEqualTo(centroids);
      }
    }
  }

  @Test
  void aSharedExportDoesNotReplaceAnOutputOnTheWorkers() {
    startDiskExport("first", _ -> "shared");
    harness.awaitFinalCommit();
    ExportSpec.Builder spec =
        ExportSpec.newBuilder()
            .setLocation(directory + "/shared/out")
            .putOptions("publish-shared", "true")
            .putOptions("overwrite", "true");

    harness.startAttempt(createAssignment(harness, spec), StageFactory::createStage);

    assertThat(harness.awaitFailure().getMessage()).contains("marks an output on the workers");
    assertThat(directory.resolve("shared/out/job.json")).content().contains("first");
  }

  @Test
  void sharedOutputIsNotPublishedOnSeparateDisks() {
    harness.startAttempt(
        createAssignment(harness, ExportSpec.newBuilder().putOptions("publish-shared", "true")),
        context ->
            StageFactory.createStage(
                replaceLocation(
                    context, directory.resolve("disk-" + context.getWorkerIndex() % 2, "out"))));
    assertThat(harness.awaitFailure().getMessage()).contains("the workers do not share");
    assertThat(directory.resolve("disk-0/out")).doesNotExist();
    assertThat(directory.resolve("disk-1/out")).doesNotExist();
  }

  @Test
  void anAbsentHostPreventsReplacingAnOutputWithoutAGeneration() throws IOException {
    startDiskExport("first", worker -> "disk-" + worker, "host-down");
    harness.awaitFinalCommit();
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      Files.delete(directory.resolve("disk-" + worker + "/out/_GENERATION"));
    }

    startDiskExport("second", worker -> "disk-" + worker, "host-down");
    assertThat(harness.awaitFailure().getMessage()).contains("no worker answers in [host-down]");
    assertJobOnEveryDisk("first");

    startDiskExport("second", worker -> "disk-" + worker);
    harness.awaitFinalCommit();
    assertThat(harness.listCommits().getFirst().manifest().getNeedsAllHosts()).isTrue();
    assertJobOnEveryDisk("second");
  }

  @Test
  void anOutputThatOnlyAnAbsentHostStillHoldsIsNotReplaced() throws IOException {
    startDiskExport("first", worker -> "disk-" + worker);
    harness.awaitFinalCommit();
    earlierPathHashes.add(harness.listCommits().getFirst().manifest().getOutputPathHash());
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      FileOperations.deleteTree(directory.resolve("disk-" + worker));
    }

    startDiskExport("second", worker -> "./disk-" + worker, "host-down");

    assertThat(harness.awaitFailure().getMessage()).contains("no worker answers in [host-down]");
  }

  @Test
  void anAbsentHostDoesNotPreventReplacingASharedOutput() {
    for (String jobId : List.of("first", "second")) {
      startDiskExport(jobId, _ -> "shared", "host-down");
      harness.awaitFinalCommit();
    }

    assertThat(directory.resolve("shared/out/job.json")).content().contains("second");
  }

  @Test
  void replicaHoldersWriteThePartsOfASlowWorkerExactlyOnce() throws IOException {
    harness.setTaskDuration(_ -> Duration.ofMillis(50));
    harness.getProcess(2).setSlowdown(10);

    startDiskExport("job", worker -> "disk-" + worker);
    harness.awaitFinalCommit();

    assertThat(directory.resolve("disk-2/out/ranks").toFile().list()).hasSize(1);
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .filteredOn(name -> name.startsWith("part-"))
          .doesNotHaveDuplicates()
          .hasSize(2 * BLOCK_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"on-workers", "publish-shared"})
  void everyDirectoryGetsTheTopRowsAndAcceptsARepeatedExport(String option) {
    int diskCount = option.equals("on-workers") ? 3 : 1;
    ExportSpec.Builder spec =
        ExportSpec.newBuilder()
            .setSourceJobId("job")
            .putOptions(option, "true")
            .putOptions("top", Integer.toString(TOP_COUNT))
            .putOptions("job-json", "{\"id\" : \"job\", \"globalRounds\" : 1}");
    for (int repetition = 0; repetition < 2; repetition++) {
      harness.startAttempt(
          createAssignment(harness, spec),
          context ->
              StageFactory.createStage(
                  replaceLocation(
                      context,
                      directory.resolve("disk-" + context.getWorkerIndex() % diskCount, "out"))));
      harness.awaitFinalCommit();
      for (int disk = 0; disk < diskCount; disk++) {
        assertTopRows(directory.resolve("disk-" + disk, "out"));
      }
    }
  }

  /** The rows of each worker take several messages, and their ids differ only at the end. */
  @ParameterizedTest
  @ValueSource(strings = {"staged", "on-workers", "publish-shared"})
  void topRowsInFlightAreBoundedInBytes(String option) throws IOException {
    String prefix = "x".repeat(10_000);
    List<String> ids = IntStream.range(0, ROW_COUNT).mapToObj(id -> prefix + (1000 + id)).toList();
    Manifest.Builder source = Manifest.newBuilder();
    for (int block = 0; block < WORKER_COUNT; block++) {
      int count = ROW_COUNT / WORKER_COUNT;
      byte[] utf8 =
          String.join("", ids.subList(block * count, (block + 1) * count)).getBytes(UTF_8);
      int[] offsets =
          IntStream.rangeClosed(0, count).map(id -> id * (utf8.length / count)).toArray();
      ResultPart table =
          new ResultPart.Table(
              "ranks", new VertexIds.Text(utf8, offsets), ResultValues.of(new long[count]));
      source
          .addEntriesBuilder()
          .setRole(ResultCodec.ROLE)
          .setBlock(
              harness.storeBlock(
                  ResultCodec.encode(List.of(table)), block, (block + 1) % WORKER_COUNT));
    }
    Path target = directory.resolve("out");
    StagedOutput staged =
        option.equals("staged") ? StagedOutput.create(target.toString(), false) : null;
    ExportSpec.Builder spec =
        ExportSpec.newBuilder()
            .setLocation(staged == null ? target.toString() : staged.getStagingLocation())
            .putOptions(option, "true")
            .putOptions("top", "500");
    Map<List<Long>, Long> sentBytes = new HashMap<>();

    harness.startAttempt(
        createAssignment(harness, spec).setSource(source),
        context -> StageFactory.createStage(countSentBytes(context, sentBytes)));
    harness.awaitFinalCommit();
    if (staged != null) {
      staged.publish(new byte[0]);
    }

    assertThat(Files.readAllLines(target.resolve("top.tsv")))
        .isEqualTo(ids.stream().limit(500).map(id -> id + "\t0").toList());
    assertThat(Collections.max(sentBytes.values())).isBetween(1L, 600_000L);
  }

  /** Sums the bytes by sender, receiver and time. No reply can arrive within one instant. */
  private static StageContext countSentBytes(
      StageContext context, Map<List<Long>, Long> sentBytes) {
    return (StageContext)
        Proxy.newProxyInstance(
            StageContext.class.getClassLoader(),
            new Class<?>[] {StageContext.class},
            (_, method, arguments) -> {
              if (method.getName().equals("send")) {
                sentBytes.merge(
                    List.of(
                        (long) context.getWorkerIndex(),
                        (long) (int) arguments[0],
                        context.getEventLoop().nanoTime()),
                    (long) ((MessageLite) arguments[1]).getSerializedSize()
                        + ((ByteBuffer) arguments[2]).remaining(),
                    Long::sum);
              }
              return method.invoke(context, arguments);
            });
  }

  private static void assertTopRows(Path target) {
    assertThat(target.resolve("top.tsv"))
        .hasContent(
            IntStream.iterate(ROW_COUNT - 1, id -> id - 1)
                .limit(TOP_COUNT)
                .mapToObj(id -> id + "\t" + id * 0.5 + "\n")
                .collect(Collectors.joining()));
  }

  private void assertJobOnEveryDisk(String jobId) {
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      assertThat(directory.resolve("disk-" + worker + "/out/job.json")).content().contains(jobId);
    }
  }

  /** Models separate disks by giving each worker its own output location. */
  private void startDiskExport(
      String jobId, IntFunction<String> diskByWorker, String... absentHosts) {
    ExportSpec.Builder spec =
        ExportSpec.newBuilder()
            .putOptions("overwrite", "true")
            .putOptions("job-json", "{\"id\": \"" + jobId + "\", \"globalRounds\": 1}");
    harness.startAttempt(
        createAssignment(harness, spec)
            .addAllAbsentHosts(List.of(absentHosts))
            .addAllOutputPathHashes(earlierPathHashes),
        context ->
            new PublishingExportStage(
                replaceLocation(
                    context,
                    directory.resolve(diskByWorker.apply(context.getWorkerIndex()), "out")),
                directory));
  }

  private static StageContext replaceLocation(StageContext context, Path location) {
    StageAssignment.Builder assignment = context.getAssignment().toBuilder();
    assignment.getSpecBuilder().getExportBuilder().setLocation(location.toString());
    return (StageContext)
        Proxy.newProxyInstance(
            StageContext.class.getClassLoader(),
            new Class<?>[] {StageContext.class},
            (_, method, arguments) ->
                method.getName().equals("getAssignment")
                    ? assignment.build()
                    : method.invoke(context, arguments));
  }

  private void assertRanks(Path target) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> parts = Files.list(target.resolve("ranks"))) {
      for (Path part : parts.sorted().toList()) {
        lines.addAll(Files.readAllLines(part));
      }
    }
    assertThat(lines)
        .isEqualTo(IntStream.range(0, ROW_COUNT).mapToObj(id -> id + "\t" + id * 0.5).toList());
    assertThat(directory.toFile().list()).containsExactly("out");
  }

  @Test
  void reportsAnInvisibleLocationSoThatTheClientDownloads() {
    startExport(directory + "/missing");

    assertThat(harness.awaitFailure().getKind())
        .isEqualTo(FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE);
    assertThat(directory).isEmptyDirectory();
  }

  private void startExport(String location) {
    harness.startAttempt(
        createAssignment(
            harness,
            ExportSpec.newBuilder()
                .setLocation(location)
                .putOptions("top", Integer.toString(TOP_COUNT))),
        StageFactory::createStage);
  }

  private static StageAssignment.Builder createAssignment(
      StageHarness harness, ExportSpec.Builder spec) {
    Manifest.Builder source = Manifest.newBuilder().setResultScale(0.5);
    for (int block = 0; block < BLOCK_COUNT; block++) {
      int[] rows = IntStream.range(block * ROWS_PER_BLOCK, (block + 1) * ROWS_PER_BLOCK).toArray();
      List<ResultPart> parts =
          List.of(
              new ResultPart.Table(
                  "ranks",
                  new VertexIds.Numeric(IntStream.of(rows).asLongStream().toArray()),
                  ResultValues.of(IntStream.of(rows).asDoubleStream().toArray())),
              new ResultPart.ArraySlice("assignments", rows[0], 0, ResultValues.of(rows)));
      BlockRef stored =
          harness.storeBlock(
              ResultCodec.encode(parts),
              block % WORKER_COUNT,
              (block + 1 + block / WORKER_COUNT) % WORKER_COUNT);
      source.addEntries(ManifestEntry.newBuilder().setRole(ResultCodec.ROLE).setBlock(stored));
    }
    return StageAssignment.newBuilder()
        .setKind(StageKind.STAGE_KIND_EXPORT)
        .setSource(source)
        .setSpec(JobSpec.newBuilder().setExport(spec));
  }
}
