package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.graph.ConnectedComponents;
import io.stagger.algorithms.graph.PageRank;
import io.stagger.api.fixedpoint.LargeGraphAlgorithm;
import io.stagger.api.fixedpoint.LargeGraphJob;
import io.stagger.api.graph.GraphUnit;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.worker.dataset.GraphBlock;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.StageContext;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Edges and ids stay off the heap, apart from buffers that have a limit in bytes. */
class WorkerMemoryTest {
  private static final TestGraph GRAPH = TestGraph.generateWeb(1, 2400);
  private static final int UNIT_COUNT = 24;
  private static final int ID_LENGTH = 2000;

  /** Takes the place of one method. It may modify {@code arguments} before it runs {@code call}. */
  interface Interceptor {
    Object intercept(Object[] arguments, Callable<Object> call) throws Exception;
  }

  static <T> T intercept(Class<T> type, T target, String methodName, Interceptor interceptor) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Callable<Object> call = () -> method.invoke(target, arguments);
              try {
                return method.getName().equals(methodName)
                    ? interceptor.intercept(arguments, call)
                    : call.call();
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  /** Returns {@code context} with {@code interceptor} in place of {@link StageBlocks#mapBlock}. */
  static StageContext interceptMappings(StageContext context, Interceptor interceptor) {
    StageBlocks blocks = intercept(StageBlocks.class, context.getBlocks(), "mapBlock", interceptor);
    return intercept(StageContext.class, context, "getBlocks", (_, _) -> blocks);
  }

  /** Returns {@code algorithm}, whose programs get their unit from {@code decorator}. */
  private static LargeGraphAlgorithm decorateUnits(
      LargeGraphAlgorithm algorithm, UnaryOperator<GraphUnit> decorator) {
    Interceptor createProgram =
        (arguments, call) -> {
          arguments[0] = decorator.apply((GraphUnit) arguments[0]);
          return call.call();
        };
    return intercept(
        LargeGraphAlgorithm.class,
        algorithm,
        "createJob",
        (_, call) ->
            intercept(
                LargeGraphJob.class, (LargeGraphJob) call.call(), "createProgram", createProgram));
  }

  @Test
  void blocksWithTransformedWeightsAreMappedFromFiles() {
    TestGraph graph = GRAPH.addWeights(1);
    Arrays.setAll(graph.weights(), edge -> graph.weights()[edge] * 1e-30);
    FixedPointFixture fixture = new FixedPointFixture(1, 2, 1, graph, UNIT_COUNT, 32 << 10);
    List<Boolean> mappedFlags = new ArrayList<>();
    fixture.harness.setAlgorithm(
        decorateUnits(
            new PageRank(),
            unit -> {
              mappedFlags.add(((GraphBlock) unit).getWeights().isMapped());
              return unit;
            }));
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();

    assertThat(mappedFlags).hasSize(UNIT_COUNT).containsOnly(true);
  }

  @Test
  void anAttemptAfterAnOutOfMemoryErrorHasNoCopiesAndHalfOfTheThreads() {
    FixedPointFixture fixture = new FixedPointFixture(1, 2, 4, GRAPH, UNIT_COUNT);
    fixture.assignment.setOutOfMemoryCount(1);
    fixture.harness.setTaskDuration(_ -> Duration.ofMillis(20));
    fixture.harness.setAlgorithm(
        decorateUnits(
            new PageRank(),
            unit -> {
              assertThat(((GraphBlock) unit).getNearSources().isMapped()).isTrue();
              return unit;
            }));
    IntStream.Builder concurrentCounts = countConcurrentTasks(fixture, "sweep");
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();

    assertThat(concurrentCounts.build()).containsOnly(1, 2);
  }

  @Test
  void largeUnitsOpenOneAtATime() {
    FixedPointFixture fixture = new FixedPointFixture(1, 2, 8, GRAPH, UNIT_COUNT, 4 << 10);
    fixture.harness.setTaskDuration(_ -> Duration.ofMillis(20));
    IntStream.Builder concurrentCounts = countConcurrentTasks(fixture, "open");
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();

    assertThat(concurrentCounts.build()).containsOnly(1);
  }

  /** The result gets a worker's count of such tasks whenever it starts one. */
  private static IntStream.Builder countConcurrentTasks(FixedPointFixture fixture, String name) {
    int[] taskCounts = new int[2];
    IntStream.Builder concurrentCounts = IntStream.builder();
    fixture.contextDecorator =
        context ->
            intercept(
                StageContext.class,
                context,
                "compute",
                (arguments, call) -> {
                  if (arguments[0].equals(name)) {
                    concurrentCounts.add(++taskCounts[context.getWorkerIndex()]);
                    arguments[2] =
                        runBefore(() -> taskCounts[context.getWorkerIndex()]--, arguments[2]);
                  }
                  return call.call();
                });
    return concurrentCounts;
  }

  @SuppressWarnings("unchecked")
  private static Consumer<Object> runBefore(Runnable action, Object consumer) {
    return result -> {
      action.run();
      ((Consumer<Object>) consumer).accept(result);
    };
  }

  @Test
  void componentsDoNotLoadStringIds() {
    FixedPointFixture fixture = new FixedPointFixture(1, 2, 1, GRAPH.toUndirected(1), UNIT_COUNT);
    fixture.useTextIds(10);
    List<Integer> loadedUnits = new ArrayList<>();
    fixture.harness.setAlgorithm(
        decorateUnits(
            new ConnectedComponents(),
            unit ->
                intercept(
                    GraphUnit.class,
                    unit,
                    "readIds",
                    (_, call) -> {
                      loadedUnits.add(unit.getIndex());
                      return call.call();
                    })));

    long[] labels = fixture.readLongs(fixture.runToCompletion());

    assertThat(loadedUnits).isEmpty();
    long[] components = fixture.graph.computeComponents();
    List<Long> componentList = Arrays.stream(components).boxed().toList();
    assertThat(labels).isEqualTo(Arrays.stream(components).map(componentList::indexOf).toArray());
  }

  /** A 64th of the memory holds the ids and values of two units. */
  private static FixedPointFixture createLongIdFixture() {
    FixedPointFixture fixture = new FixedPointFixture(1, 2, 1, GRAPH, UNIT_COUNT, 32 << 20);
    fixture.useTextIds(ID_LENGTH);
    return fixture;
  }

  @Test
  void snapshotBlocksCountTheLengthOfIds() {
    FixedPointFixture fixture = createLongIdFixture();
    fixture.startAttempt();

    assertThat(fixture.awaitCertifiedRanks().getEntriesList())
        .allSatisfy(entry -> assertThat(entry.getBlock().getLength()).isLessThan((32 << 20) / 64));
  }

  @Test
  void aRestartReadsFewCheckpointBlocksAtOnce() {
    FixedPointFixture fixture = createLongIdFixture();
    Manifest checkpoint = fixture.runToCompletion();
    List<BlockRef> checkpointBlocks =
        checkpoint.getEntriesList().stream().map(ManifestEntry::getBlock).toList();
    int[] readCounts = new int[2];
    IntStream.Builder concurrentCounts = IntStream.builder();
    fixture.contextDecorator =
        context ->
            interceptMappings(
                context,
                (arguments, call) -> {
                  if (checkpointBlocks.contains((BlockRef) arguments[0])) {
                    concurrentCounts.add(++readCounts[context.getWorkerIndex()]);
                    arguments[1] =
                        runBefore(() -> readCounts[context.getWorkerIndex()]--, arguments[1]);
                  }
                  return call.call();
                });
    fixture.assignment.setCheckpoint(checkpoint);
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();

    assertThat(concurrentCounts.build()).hasSize(UNIT_COUNT).containsOnly(1, 2);
  }
}
