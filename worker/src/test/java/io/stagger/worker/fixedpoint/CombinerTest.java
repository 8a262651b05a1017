package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.graph.PageRank;
import io.stagger.api.JobParameters;
import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.fixedpoint.unit.Outbox;
import io.stagger.worker.fixedpoint.unit.Relay;
import io.stagger.worker.fixedpoint.unit.SourceIndex;
import io.stagger.worker.fixedpoint.unit.TargetList;
import io.stagger.worker.fixedpoint.unit.Unit;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CombinerTest {
  /** Changes can reach a relay while it still waits for the totals of a worker of its group. */
  @Test
  void frameOfTotalsTakesNoChangesFromTheRelay() {
    TestGraph graph = TestGraph.generateWeb(1, 200);
    GraphMetadata metadata = graph.createMetadata(2);
    JobParameters parameters = new JobParameters(Map.of(), Map.of());
    UnitJob job =
        UnitJob.create(
            new PageRank(), parameters, StoredGraphMetadata.decode(metadata.encode()), Map.of());
    Unit unit =
        job.openUnit(
            0, GraphBlockCodec.encodePartition(graph.createPartition(metadata, 0)), Map.of());
    SourceIndex index = SourceIndex.derive(job, 0, List.of(unit));
    Outbox outbox = index.createOutbox();
    UnitTotals _ = unit.publishValues(outbox);
    TargetList list = index.listTargets(1);
    List<Parcel> changes =
        outbox.drainSections(new int[] {1}, 0).stream()
            .map(section -> new Parcel(section, list))
            .toList();
    Combiner combiner = new Combiner(() -> new Relay(job, 1, 1, List.of(list)));

    assertThat(combiner.combineParcels(changes, 0, 0, Flush.Kind.URGENT_CHANGES)).isEmpty();
    assertThat(combiner.combineParcels(List.of(), 0, 0, Flush.Kind.TOTALS)).isEmpty();
    assertThat(combiner.combineParcels(List.of(), 0, 0, Flush.Kind.ALL_CHANGES)).hasSize(1);
  }
}
