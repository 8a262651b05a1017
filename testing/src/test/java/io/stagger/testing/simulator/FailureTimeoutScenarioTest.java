package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.simulation.SimulatedProcess;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.WorkerMessage;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"20, 27, 31", "100, 55, 61"})
  void aBusySignalPostponesAFailureWithinTheLongerTimeout(
      int signalSeconds, int upSeconds, int downSeconds) {
    startPools(POOL_COUNT, 2, 2);
    long incarnation =
        getState().getWorkers().listWorkers().iterator().next().getInfo().getIncarnation();
    // This process stands for the worker's I/O thread.
    var ioThread = new SimulatedProcess(simulator);
    Network network = cluster.getNetwork().attach(ioThread, new Peer("io-thread", 0, incarnation));
    byte[] signal = WorkerMessage.newBuilder().setIsBusy(true).build().toByteArray();
    for (int second = 0; second < signalSeconds; second++) {
      for (var coordinator : cluster.listCoordinators()) {
        var target = new Peer(coordinator.getHost(), 0, Peer.ANY_INCARNATION);
        ioThread.schedule(
            Duration.ofSeconds(second), () -> network.send(target, Service.CONTROL, signal));
      }
    }

    pauseWorkers(IntStream.of(0, 1));
    simulator.runFor(Duration.ofSeconds(upSeconds));
    assertThat(countDownWorkers()).isEqualTo(1);
    simulator.runFor(Duration.ofSeconds(downSeconds - upSeconds));

    assertThat(countDownWorkers()).isEqualTo(2);
  }

  private void pauseWorkers(IntStream indexes) {
    indexes.forEach(index -> cluster.listWorkers().get(index).getProcess().pause());
  }

  private long countDownWorkers() {
    return getState().getWorkers().listWorkers().stream().filter(worker -> !worker.getUp()).count();
  }
}
