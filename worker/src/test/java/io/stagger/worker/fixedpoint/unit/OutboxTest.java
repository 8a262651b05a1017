package io.stagger.worker.fixedpoint.unit;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.graph.BreadthFirstSearch;
import io.stagger.algorithms.graph.PageRank;
import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.worker.dataset.StoredGraphMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutboxTest {
  private static final int[] ALL_UNITS = IntStream.range(0, 8).toArray();

  private final SplittableRandom random = new SplittableRandom(1);
  private final EdgeList edges = EdgeList.generateWeb(random, 20_000, false);
  private final StoredGraphMetadata graph = edges.cutUnits(random, ALL_UNITS.length);

  private UnitJob createJob(FixedPointAlgorithm algorithm, Map<String, String> parameters) {
    return UnitJob.create(algorithm, new JobParameters(parameters, Map.of()), graph, Map.of());
  }

  private List<Unit> openUnits(UnitJob job) {
    return Arrays.stream(ALL_UNITS)
        .mapToObj(unit -> job.openUnit(unit, edges.encodeUnit(graph, unit), Map.of()))
        .toList();
  }

  /** The lower tolerance makes the index merge the rows of each target. */
  @ParameterizedTest
  @ValueSource(strings = {"1e-6", "1e-10"})
  void concurrentAddsAndDrainsLoseNoChange(String tolerance) {
    UnitJob job = createJob(new PageRank(), Map.of("tolerance", tolerance));
    List<Unit> units = openUnits(job);
    SourceIndex index = SourceIndex.derive(job, 0, units);
    Outbox outbox = index.createOutbox();
    Queue<Section> sections = new ConcurrentLinkedQueue<>();
    int repetitionCount = 20;

    IntStream.range(0, repetitionCount * units.size())
        .parallel()
        .forEach(task -> {
          int unit = task % units.size();
          int[] positions = index.getRows(unit).positions();
          double[] changes = new double[positions.length];
          Arrays.fill(changes, 1);
          if (task % 3 == 0) {
            int[] rows = IntStream.range(0, positions.length).toArray();
            long[] targets = units.get(unit).getBlock().readFarTargets();
            int[] targetUnits = Arrays.stream(targets).mapToInt(graph::findUnit).toArray();
            SlowEdges.FarRows farRows =
                new SlowEdges.FarRows(targetUnits, new int[rows.length], positions);
            outbox.getUrgentLog().addChanges(farRows, rows, changes, rows.length);
          } else {
            outbox.createPublisher(unit).acceptRows(0, changes, changes.length);
          }
          sections.addAll(
              task % 2 == 0
                  ? outbox.drainSections(ALL_UNITS, 0)
                  : outbox.drainUrgentSections(ALL_UNITS));
        });
    while (outbox.getPendingChange() > 0) {
      sections.addAll(outbox.drainSections(ALL_UNITS, 0));
    }

    SectionCodec codec = SectionCodec.getThreadInstance();
    double sentChange = 0;
    for (Section section : sections) {
      int count = codec.decodeEntries(section, null);
      sentChange += Arrays.stream(codec.getValues(), 0, count).sum();
    }
    int rowCount = units.stream().mapToInt(unit -> unit.getBlock().getFarRowCount()).sum();
    assertThat(sentChange).isEqualTo((double) repetitionCount * rowCount);
  }

  @Test
  void minimaAreSentOnceAndAConvergedUnitNeedsNoTask() {
    UnitJob job = createJob(new BreadthFirstSearch(), Map.of("source", "1"));
    Unit unit = openUnits(job).getFirst();
    Outbox outbox = SourceIndex.derive(job, 0, List.of(unit)).createOutbox();
    double[] aggregates = unit.publishValues(outbox).aggregates();
    while (unit.needsDenseTask(outbox.getPendingChange(0), 1)) {
      unit.runTask(aggregates, 1, List.of(outbox), outbox);
    }
    assertThat(outbox.drainSections(ALL_UNITS, 0)).isNotEmpty();

    unit.runTask(aggregates, 1, List.of(outbox), outbox);
    assertThat(unit.getLastWork()).isZero();
    unit.publishValues(outbox);

    assertThat(outbox.drainSections(ALL_UNITS, 0)).isEmpty();
  }
}
