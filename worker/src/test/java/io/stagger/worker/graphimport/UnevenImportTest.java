package io.stagger.worker.graphimport;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.StageFactory;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.stage.StageContext;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports whose workers or tasks have unequal speeds. Durations are simulated time. */
class UnevenImportTest {
  private static final int SLOW_WORKER = 1;

  @TempDir Path directory;
  private final List<String> taskNames = new ArrayList<>();
  private final List<String> slowWorkerTaskNames = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"4, 1", "7, 3", "30, 1"})
  void slowWorkerReadsLessThanAThirdOfItsSplits(int workerCount, int threadCount)
      throws IOException {
    Path edges = Files.writeString(directory.resolve("edges.tsv"), "a.io\tb.io\n".repeat(10_000));
    ImportFixture fixture =
        new ImportFixture(edges, new StageHarness(workerCount, workerCount, threadCount, 2));
    fixture.spec.putTuning("split-bytes", "10");
    fixture.harness.setTaskDuration(_ -> Duration.ofMillis(20));
    fixture.harness.getProcess(SLOW_WORKER).setSlowdown(10);

    assertThat(importAndReadEdges(fixture)).hasSize(10_000).containsOnly("a.io b.io");
    assertThat(3 * workerCount * Collections.frequency(slowWorkerTaskNames, "parse"))
        .isLessThan(Collections.frequency(taskNames, "parse"));
  }

  @Test
  void slowWorkerBuildsUnitsInProportionToItsSpeed() throws IOException {
    assertThat(countBuildsOfSlowWorker()).isBetween(4, 8);
  }

  @Test
  void workerThatSlowsDownDuringClusteringBuildsUnitsInProportionToItsSpeed() throws IOException {
    assertThat(countBuildsAfterSlowdownDuringClustering()).isBetween(4, 8);
  }

  private int countBuildsOfSlowWorker() throws IOException {
    Path edges = Files.createDirectory(directory.resolve("edges"));
    List<String> lines = GraphImportStageTest.createLines(Integer::toString);
    for (int part = 0; part < 20; part++) {
      Files.write(
          edges.resolve("part-" + (10 + part)), lines.subList(part * 2000, (part + 1) * 2000));
    }
    ImportFixture fixture = new ImportFixture(edges, 4, 1);
    fixture.harness.setTaskDuration(_ -> Duration.ofMillis(150));
    fixture.harness.getProcess(SLOW_WORKER).setSlowdown(3);
    return importAndCountSlowBuilds(fixture);
  }

  private int countBuildsAfterSlowdownDuringClustering() throws IOException {
    Path edges =
        Files.write(
            directory.resolve("edges"), GraphImportStageTest.createLines(Integer::toString));
    ImportFixture fixture = new ImportFixture(edges, 4, 1);
    fixture.spec.putTuning("partitioner", "cluster");
    fixture.harness.setTaskDuration(name -> {
      if (name.equals("move")) {
        fixture.harness.getProcess(SLOW_WORKER).setSlowdown(3);
      }
      return Duration.ofMillis(150);
    });
    return importAndCountSlowBuilds(fixture);
  }

  /** Of the 60 units, a worker at a third of the speed has the capacity for 6. */
  private int importAndCountSlowBuilds(ImportFixture fixture) {
    fixture.spec.putTuning("partitions-per-worker", "15");
    assertThat(importAndReadEdges(fixture)).hasSize(40_000);
    return Collections.frequency(slowWorkerTaskNames, "build");
  }

  @Test
  void clustersWhenTasksOfOneWorkerEndOutOfOrder() throws IOException {
    Path edges = directory.resolve("edges");
    new GraphGenerator(GraphShape.HASHED, 100_000, 5).writeShard(edges, 2, 0, 1);
    List<String> expected = importAndReadEdges(new ImportFixture(edges, 2, 5));
    ImportFixture fixture = new ImportFixture(edges, 2, 5);
    fixture.spec.putTuning("partitioner", "cluster");
    SplittableRandom random = new SplittableRandom(1);
    fixture.harness.setTaskDuration(_ -> Duration.ofMillis(random.nextInt(3) == 0 ? 300 : 1));

    assertThat(importAndReadEdges(fixture)).hasSize(100_000).isEqualTo(expected);
    assertThat(taskNames).contains("last-vote");
  }

  private List<String> importAndReadEdges(ImportFixture fixture) {
    fixture.harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_IMPORT).setSpec(fixture.spec),
        context -> StageFactory.createStage(recordTaskNames(context)));
    return fixture.readEdgeLines(fixture.harness.awaitFinalCommit());
  }

  private StageContext recordTaskNames(StageContext context) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("compute")) {
            taskNames.add((String) arguments[0]);
            if (context.getWorkerIndex() == SLOW_WORKER) {
              slowWorkerTaskNames.add((String) arguments[0]);
            }
          }
          return method.invoke(context, arguments);
        };
    return (StageContext)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {StageContext.class}, handler);
  }
}
