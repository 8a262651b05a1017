package io.stagger.worker.graphimport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.node.StageHarness;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults in one attempt of an import or join. Durations are simulated time. */
class ImportFaultsTest {
  private static final int WORKER_COUNT = 6;
  private static final Duration TASK_DURATION = Duration.ofMillis(150);

  @TempDir Path directory;
  private final List<String> taskNames = new ArrayList<>();
  private List<String> lines;

  @BeforeEach
  void writeEdges() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    lines =
        IntStream.range(0, 40_000)
            .mapToObj(edge -> edge / 8 + " " + (edge / 400 * 50 + random.nextInt(60)))
            .sorted()
            .toList();
    Files.write(directory.resolve("edges"), lines);
  }

  @ParameterizedTest
  @CsvSource({"range, parse, 0", "range, index, 3", "cluster, move, 0", "cluster, build, 3"})
  void aDeathChangesNoBlock(String partitioner, String phase, int victim) {
    ImportFixture undisturbed = createFixture(partitioner);
    List<ByteBuffer> expected = readBlocks(undisturbed, undisturbed.importGraph());
    ImportFixture fixture = createFixture(partitioner);

    fixture.startImport();
    fixture.harness.runUntil(() -> taskNames.contains(phase));
    fixture.harness.getSimulator().runFor(TASK_DURATION.dividedBy(2));
    fixture.harness.killWorker(victim);
    fixture.harness.bindWorker(victim);
    Manifest manifest = fixture.harness.awaitFinalCommit();

    assertThat(readBlocks(fixture, manifest)).isEqualTo(expected);
    assertThat(fixture.readEdgeLines(manifest)).isEqualTo(lines);
    assertThat(manifest.getSummary().getMetricsMap()).containsEntry("inputRowCount", 40_000.0);
  }

  @ParameterizedTest
  @CsvSource({"range, parse", "cluster, move"})
  void aWorkerThatBecomesSlowCostsLessThanItsSlowdown(String partitioner, String phase) {
    ImportFixture undisturbed = createFixture(partitioner);
    undisturbed.importGraph();
    ImportFixture fixture = createFixture(partitioner);

    fixture.startImport();
    fixture.harness.runUntil(() -> taskNames.contains(phase));
    fixture.harness.getProcess(1).setSlowdown(3);

    assertThat(fixture.readEdgeLines(fixture.harness.awaitFinalCommit())).isEqualTo(lines);
    assertThat((double) fixture.harness.getSimulator().nanoTime())
        .isLessThan(1.5 * (double) undisturbed.harness.getSimulator().nanoTime());
  }

  @ParameterizedTest
  @ValueSource(strings = {"range", "cluster"})
  void unitsThatAreRebuiltFromRepeatedInputsHaveTheSameBlocks(String partitioner)
      throws IOException {
    Files.delete(directory.resolve("edges"));
    new GraphGenerator(GraphShape.WEB, 700_000, 5).writeShard(directory.resolve("edges"), 6, 0, 1);
    ImportFixture undisturbed = createFixture(partitioner);
    List<ByteBuffer> expected = readBlocks(undisturbed, undisturbed.importGraph());
    ImportFixture fixture = createFixture(partitioner);

    fixture.startImport();
    fixture.harness.runUntil(() -> taskNames.contains("build"));
    fixture.harness.getProcess(1).setSlowdown(20);
    fixture.harness.getNetwork().setSendNanosPerByte(fixture.harness.getWorker(1).getHost(), 5_000);
    Manifest manifest = fixture.harness.awaitFinalCommit();

    long slowHolder = fixture.harness.getWorker(1).getIncarnation();
    assertThat(manifest.getEntriesList())
        .filteredOn(entry -> entry.getBlock().getHolders(0) == slowHolder)
        .hasSizeLessThan(manifest.getEntriesCount() / WORKER_COUNT - 2);
    assertThat(readBlocks(fixture, manifest)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"parse", "route", "build"})
  void doesNotWaitForOneTaskThatHangs(String phase) {
    ImportFixture fixture = createFixture("range");
    fixture.harness.setTaskDuration(name -> {
      boolean hangs = name.equals(phase) && !taskNames.contains(name);
      taskNames.add(name);
      return Duration.ofMillis(hangs ? 60_000 : 1);
    });

    fixture.startImport();
    fixture.harness.getSimulator().runFor(Duration.ofSeconds(30));

    assertThat(fixture.harness.isFinished()).isTrue();
    assertThat(fixture.readEdgeLines(fixture.harness.awaitFinalCommit())).isEqualTo(lines);
  }

  @Test
  void aDeathBeforeTheListingRestartsTheAttempt() {
    ImportFixture fixture = createFixture("range");

    fixture.startImport();
    fixture.harness.killWorker(2);

    assertThatThrownBy(fixture.harness::awaitFinalCommit)
        .hasMessageContaining("before the input was listed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"validate listing", "plan phase"})
  void aDeathAfterTheWorkersListingHasArrivedRestartsNothing(String taskName) {
    ImportFixture fixture = createFixture("range");
    fixture.harness.setTaskDuration(name -> {
      taskNames.add(name);
      return TASK_DURATION;
    });

    fixture.startImport();
    fixture.harness.runUntil(() -> taskNames.contains(taskName));
    fixture.harness.killWorker(2);

    assertThat(fixture.readEdgeLines(fixture.harness.awaitFinalCommit())).isEqualTo(lines);
  }

  @Test
  void storesAGraphWhoseOutputsExceedMemory() {
    ImportFixture fixture =
        new ImportFixture(directory.resolve("edges"), new StageHarness(1, 2, 1, 1, 256 << 10));

    assertThat(fixture.readEdgeLines(fixture.importGraph())).isEqualTo(lines);
  }

  @ParameterizedTest
  @ValueSource(strings = {"read values", "read ids", "match values", "store values"})
  void aJoinSurvivesADeath(String phase) throws IOException {
    ImportFixture fixture = createFixture("range");
    Manifest dataset = fixture.importGraph();
    Path values = Files.writeString(directory.resolve("values"), "0 0.25\n4999 0.5\n");
    fixture.spec.putVertexValues("teleport", ImportFixture.createInput(values));

    fixture.startJoin(dataset);
    fixture.harness.runUntil(() -> taskNames.contains(phase));
    fixture.harness.killWorker(0);

    assertThat(fixture.readValues(dataset, fixture.harness.awaitFinalCommit(), "teleport"))
        .isEqualTo(Map.of("0", 0.25, "4999", 0.5));
  }

  private ImportFixture createFixture(String partitioner) {
    ImportFixture fixture = new ImportFixture(directory.resolve("edges"), WORKER_COUNT, 1);
    fixture.spec.putTuning("partitioner", partitioner).putTuning("partitions-per-worker", "15");
    taskNames.clear();
    fixture.harness.setTaskDuration(name -> {
      taskNames.add(name);
      return name.startsWith("plan ") || name.startsWith("reduce ")
          ? Duration.ofMillis(1)
          : TASK_DURATION;
    });
    return fixture;
  }

  private static List<ByteBuffer> readBlocks(ImportFixture fixture, Manifest manifest) {
    return manifest.getEntriesList().stream()
        .map(entry -> fixture.harness.readBlock(entry.getBlock()))
        .map(MemorySegment::asByteBuffer)
        .toList();
  }
}
