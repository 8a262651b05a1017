package io.stagger.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import io.stagger.worker.stage.PartitionGroups;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GridRouterTest {
  private final Simulator simulator = new Simulator(1);
  private final PartitionGroups groups = PartitionGroups.ofSizes(List.of(6, 5, 5, 5));

  /** The slots that the current frame has reached. */
  private final List<Integer> hops = new ArrayList<>();

  private final List<GridRouter> routers =
      IntStream.range(0, groups.getWorkerCount()).mapToObj(this::createRouter).toList();

  private GridRouter createRouter(int slot) {
    return new GridRouter(
        new SimulatedProcess(simulator),
        groups,
        slot,
        _ -> true,
        (batch, hop) -> {
          hops.add(hop);
          routers.get(hop).onBatch(batch);
        },
        (_, _, _) -> {});
  }

  private List<Integer> traceRoute(int source, int target, int byteCount) {
    hops.clear();
    hops.add(source);
    routers.get(source).sendFrame(target, new byte[1], ByteBuffer.allocate(byteCount));
    simulator.runFor(Duration.ofMillis(10));
    return List.copyOf(hops);
  }

  @Test
  void bothEndsOfEachRouteUseTheSameRelays() {
    for (int source = 0; source < routers.size(); source++) {
      for (int target = 0; target < source; target++) {
        for (int step = 0; step < GridRouter.ROUTE_CYCLE_LENGTH; step++) {
          List<Integer> route = traceRoute(source, target, 1);

          assertThat(route).endsWith(target).doesNotHaveDuplicates();
          assertThat(traceRoute(target, source, 1)).isEqualTo(route.reversed());

          routers.get(source).advanceRoute(target);
          routers.get(target).advanceRoute(source);
        }
      }
    }
  }

  @Test
  void aTimeoutChangesTheRouteOnlyAfterABulkExchange() {
    List<Integer> firstRoute = traceRoute(1, 14, 1);
    traceRoute(2, 1, 3 << 20);

    routers.get(1).advanceRoute(14);
    assertThat(traceRoute(1, 14, 1)).isEqualTo(firstRoute);

    simulator.runFor(Duration.ofSeconds(1));
    routers.get(1).advanceRoute(14);
    assertThat(traceRoute(1, 14, 1)).isNotEqualTo(firstRoute).hasSize(3);
  }
}
