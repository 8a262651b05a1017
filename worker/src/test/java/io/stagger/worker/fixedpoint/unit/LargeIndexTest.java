package io.stagger.worker.fixedpoint.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.algorithms.graph.PageRank;
import io.stagger.algorithms.graph.ShortestPaths;
import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.dataset.UnitEdges;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two small units of a graph with 5 billion vertices, which are 2^32 indexes apart. */
class LargeIndexTest {
  private static final int UNIT_COUNT = 16_386;
  private static final int MIDDLE_UNIT = UNIT_COUNT - 2;
  private static final int LAST_UNIT = UNIT_COUNT - 1;
  private static final long MIDDLE_VERTEX = 1L << 32;
  private static final double UNREACHED = Double.POSITIVE_INFINITY;

  private final StoredGraphMetadata graph = createGraph();

  private static StoredGraphMetadata createGraph() {
    LongStream fillers = LongStream.range(1, MIDDLE_UNIT).map(unit -> 3 + ((unit - 1) << 18));
    long[] firstVertices =
        LongStream.concat(
                LongStream.concat(LongStream.of(0), fillers),
                LongStream.of(MIDDLE_VERTEX, MIDDLE_VERTEX + 3, 5_000_000_000L))
            .toArray();
    return new StoredGraphMetadata(firstVertices, 128_000_000_000L, false, true, false);
  }

  private UnitJob createJob(FixedPointAlgorithm algorithm, Map<String, String> parameters) {
    return UnitJob.create(algorithm, new JobParameters(parameters, Map.of()), graph, Map.of());
  }

  /** Vertex 0 of the unit has an edge of weight {@code i + 1} to target {@code i}. */
  private Unit openUnit(UnitJob job, int index, long... targets) {
    long first = graph.firstVertices()[index];
    UnitEdges edges =
        new UnitEdges(
            first,
            new VertexIds.Numeric(LongStream.range(first, first + 3).toArray()),
            targets.length,
            new int[targets.length],
            targets,
            LongStream.rangeClosed(1, targets.length).asDoubleStream().toArray());
    return job.openUnit(index, EdgeList.encodeBlock(edges), Map.of());
  }

  @Test
  void minimaReachTheTargetsOnBothSidesOf2To32() {
    UnitJob job = createJob(new ShortestPaths(), Map.of("source", "0"));
    Unit first = openUnit(job, 0, MIDDLE_VERTEX, 4_999_999_999L, MIDDLE_VERTEX + 2);
    Unit middle = openUnit(job, MIDDLE_UNIT, 1);
    SourceIndex index = SourceIndex.derive(job, 0, List.of(first, middle));
    Outbox outbox = index.createOutbox();
    double[] aggregates = first.publishValues(outbox).aggregates();

    middle.addTargetList(index.listTargets(MIDDLE_UNIT));
    outbox.drainSections(new int[] {MIDDLE_UNIT}, 0).forEach(middle::queueSection);
    middle.runTask(aggregates, 0, List.of(), outbox);
    first.runTask(aggregates, 0, List.of(outbox), outbox);

    assertThat(middle.copyValues()).containsExactly(1, UNREACHED, 3);
    assertThat(first.copyValues()).containsExactly(0, 2, UNREACHED);
    assertThat(index.listTargets(LAST_UNIT).decodeTargets())
        .containsExactly((int) (4_999_999_999L - MIDDLE_VERTEX - 3));
  }

  /** At the higher tolerance, a target list may have a term of each unit for one target. */
  @ParameterizedTest
  @CsvSource({"1e-10, 0", "1e-6, " + UNIT_COUNT})
  void depthCoversEveryCombinationOnTheRouteOfAHub(String tolerance, int repeatCount) {
    UnitJob job = createJob(new PageRank(), Map.of("tolerance", tolerance));
    long[] hubEdges = LongStream.generate(() -> MIDDLE_VERTEX).limit(100_000).toArray();
    Unit first = openUnit(job, 0, hubEdges);
    Unit middle = openUnit(job, MIDDLE_UNIT);
    SourceIndex index = SourceIndex.derive(job, 0, List.of(first, middle));
    TotalsOutbox outbox = index.createTotalsOutbox();
    UnitTotals published =
        job.reduceTotals(first.publishTotals(outbox, false), middle.publishTotals(outbox, false));
    Relay relay = new Relay(job, 1, MIDDLE_UNIT, List.of(index.listTargets(MIDDLE_UNIT)));
    middle.addTargetList(relay.listTargets());

    List<Section> totals = relay.combineTotals(outbox.listSections(new int[] {MIDDLE_UNIT}));
    int depth = middle.applyTotals(totals, published).depth();

    // The first edge passes through its chunk, the 9 levels above 391 chunks, the outbox, the relay
    // and the unit.
    int routeLength = Kernel.CHUNK_EDGES + 9 + 1 + 2 + 1 + 2;
    assertThat(depth).isBetween(routeLength + repeatCount, routeLength + repeatCount + 2);
    assertThat(
            middle.applyTotals(totals, new UnitTotals(0, published.aggregates(), 50_000)).depth())
        .isEqualTo(50_000);
  }

  @Test
  void refusesAnAlgorithmWithIntIndexes() {
    assertThatThrownBy(() -> createJob(new UnitPropertyTest.ReleasedJob(), Map.of()))
        .hasMessageContaining("5000000000 vertices")
        .hasMessageContaining("LargeGraphAlgorithm");
  }
}
