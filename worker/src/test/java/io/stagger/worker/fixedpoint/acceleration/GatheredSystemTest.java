package io.stagger.worker.fixedpoint.acceleration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatheredSystemTest {
  private static final int SOLVER_VERTEX_COUNT = 300;
  private static final int OUT_DEGREE = 3;
  private static final int PASS_COUNT = 500;

  /** Gathered vertices are even. One edge in ten leads to an odd vertex, and must be dropped. */
  @ParameterizedTest
  @CsvSource({"1, 0.85", "4, 0.85", "3, 0.99"})
  void solversTogetherSatisfyEveryEquationForTwoResiduals(int solverCount, float damping) {
    SplittableRandom random = new SplittableRandom(solverCount);
    int vertexCount = solverCount * SOLVER_VERTEX_COUNT;
    int[] targets =
        random
            .ints(OUT_DEGREE * (long) vertexCount, 0, vertexCount)
            .map(target -> 2 * target + random.nextInt(10) / 9)
            .toArray();
    List<GatheredSystem> systems =
        IntStream.range(0, solverCount)
            .mapToObj(solver ->
                new GatheredSystem(
                    Map.of(solver, createSubgraph(solver, targets, damping).encode()), solverCount))
            .toList();
    List<List<ByteString>> requests =
        exchangeMessages(
            solverCount,
            solver ->
                systems
                    .get(solver)
                    .listTargets(vertex -> vertex / 2 / SOLVER_VERTEX_COUNT, solver));
    List<List<ByteString>> slots =
        exchangeMessages(
            solverCount, solver -> systems.get(solver).assignSlots(requests.get(solver)));
    IntStream.range(0, solverCount)
        .forEach(solver -> systems.get(solver).buildEdges(slots.get(solver)));

    assertSolution(runPasses(systems), targets, damping, 1);

    ByteString residuals =
        FloatVectors.encodeFloats(createConstantVector(-2), 0, SOLVER_VERTEX_COUNT);
    IntStream.range(0, solverCount)
        .forEach(solver -> systems.get(solver).resetResiduals(Map.of(solver, residuals)));

    assertSolution(runPasses(systems), targets, damping, -2);
  }

  private static Subgraph createSubgraph(int solver, int[] targets, float damping) {
    int first = solver * SOLVER_VERTEX_COUNT;
    return new Subgraph(
        IntStream.range(first, first + SOLVER_VERTEX_COUNT).map(vertex -> 2 * vertex).toArray(),
        createConstantVector(1),
        createConstantVector(damping / OUT_DEGREE),
        IntStream.range(0, OUT_DEGREE * SOLVER_VERTEX_COUNT)
            .map(edge -> edge / OUT_DEGREE)
            .toArray(),
        Arrays.copyOfRange(targets, OUT_DEGREE * first, OUT_DEGREE * (first + SOLVER_VERTEX_COUNT)),
        new float[0]);
  }

  private static float[] createConstantVector(float value) {
    float[] vector = new float[SOLVER_VERTEX_COUNT];
    Arrays.fill(vector, value);
    return vector;
  }

  /** Returns what each solver receives from each solver. */
  private static List<List<ByteString>> exchangeMessages(
      int solverCount, IntFunction<List<ByteString>> sender) {
    List<List<ByteString>> sent = IntStream.range(0, solverCount).mapToObj(sender).toList();
    return IntStream.range(0, solverCount)
        .mapToObj(receiver -> sent.stream().map(messages -> messages.get(receiver)).toList())
        .toList();
  }

  private static float[] runPasses(List<GatheredSystem> systems) {
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      systems.forEach(GatheredSystem::pushResiduals);
      List<List<ByteString>> received =
          exchangeMessages(systems.size(), solver -> systems.get(solver).takeOutboundResiduals());
      IntStream.range(0, systems.size())
          .forEach(solver -> systems.get(solver).addResiduals(received.get(solver)));
    }
    float[] corrections = new float[systems.size() * SOLVER_VERTEX_COUNT];
    for (int solver = 0; solver < systems.size(); solver++) {
      float[] part = FloatVectors.decodeFloats(systems.get(solver).encodeCorrections().get(solver));
      System.arraycopy(part, 0, corrections, solver * SOLVER_VERTEX_COUNT, part.length);
    }
    return corrections;
  }

  private static void assertSolution(
      float[] corrections, int[] targets, float damping, float residual) {
    float[] expected = new float[corrections.length];
    Arrays.fill(expected, residual);
    for (int edge = 0; edge < targets.length; edge++) {
      if (targets[edge] % 2 == 0) {
        expected[targets[edge] / 2] += damping / OUT_DEGREE * corrections[edge / OUT_DEGREE];
      }
    }
    assertThat(corrections).containsExactly(expected, within(1e-3f));
  }
}
