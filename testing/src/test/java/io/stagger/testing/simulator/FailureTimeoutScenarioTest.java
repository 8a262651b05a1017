package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A destroyed machine closes no connection, so only its silence shows that it is gone. */
class FailureTimeoutScenarioTest extends EphemeralScenario {
  private static final int POOL_COUNT = 2;
  private static final int WORKER_COUNT = 48;

  @Test
  void aBurstInOnePoolIsNoOverloadAlthoughAnotherWorkerIsSilent() {
    startPools(POOL_COUNT, WORKER_COUNT, 2);

    pauseWorkers(IntStream.range(0, 22).map(index -> index * POOL_COUNT));
    pauseWorkers(IntStream.of(1));
    simulator.runFor(Duration.ofSeconds(11));

    assertThat(countDownWorkers()).isEqualTo(23);
  }

  @Test
  void manySilentWorkersInAllPoolsGetALongerTimeout() {
    startPools(POOL_COUNT, WORKER_COUNT, 2);

    pauseWorkers(IntStream.range(0, 23));
    simulator.runFor(Duration.ofSeconds(55));
    assertThat(countDownWorkers()).isZero();
    simulator.runFor(Duration.ofSeconds(6));

    assertThat(countDownWorkers()).isEqualTo(23);
  }

  @Test
  void aWorkerWithANoticeGetsAShorterTimeout() {
    startPools(POOL_COUNT, 2, 2);
    importDatasets(0);
    // No other worker can take its blocks, so it does not exit.
    WorkerSlot worker = cluster.listWorkers().getFirst();
    worker.requestStop();
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(countDownWorkers()).isZero();

    pauseWorkers(IntStream.of(0, 1));
    simulator.runFor(Duration.ofSeconds(4));

    assertThat(countDownWorkers()).isEqualTo(1);
  }

  private void pauseWorkers(IntStream indexes) {
    indexes.forEach(index -> cluster.listWorkers().get(index).getProcess().pause());
  }

  private long countDownWorkers() {
    return getState().getWorkers().listWorkers().stream().filter(worker -> !worker.getUp()).count();
  }
}
