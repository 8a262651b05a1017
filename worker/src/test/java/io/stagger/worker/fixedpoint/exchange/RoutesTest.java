package io.stagger.worker.fixedpoint.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.Placement;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutesTest {
  private static final int WORKER_COUNT = 16;
  private static final int PARTITION_COUNT = 50_000;
  private static final int THREAD_COUNT = 4;

  @Test
  void relaysOfOneWorkerCreateTheirStreamsConcurrently() throws Exception {
    List<WorkerInfo> workers =
        IntStream.range(0, WORKER_COUNT)
            .mapToObj(index ->
                WorkerInfo.newBuilder()
                    .setFailureDomain("d" + index)
                    .setThreadCount(THREAD_COUNT)
                    .build())
            .toList();
    var topology =
        new Topology(
            workers,
            0,
            () -> Placement.of(StageAssignment.newBuilder().addAllMembers(workers).build()));
    int[] firstVertices = IntStream.rangeClosed(0, PARTITION_COUNT).toArray();
    int[] origins =
        IntStream.range(0, PARTITION_COUNT).map(index -> index % WORKER_COUNT).toArray();
    var barrier = new CyclicBarrier(THREAD_COUNT);

    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (int trial = 0; trial < 30; trial++) {
        var routes = new Routes(topology, firstVertices, origins);
        int[] shards = routes.computeShards(origins);
        List<Callable<Integer>> tasks =
            IntStream.range(0, THREAD_COUNT)
                .<Callable<Integer>>mapToObj(relay ->
                    () -> {
                      barrier.await();
                      return routes.createStreams(PARTITION_COUNT + relay, shards).size();
                    })
                .toList();
        for (Future<Integer> streamCount : threads.invokeAll(tasks)) {
          assertThat(streamCount.get()).isPositive();
        }
      }
    }
  }
}
