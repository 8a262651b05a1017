package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A cluster whose operator declares a restore, and starts some of the workers. */
abstract class RestoreScenario extends CoordinatorScenario {
  void declareRestore(Backup backup, int... workerIndexes) {
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().declareRestore(backup);
    startWorkers(workerIndexes);
  }

  void restartWithWorkers(int... workerIndexes) {
    cluster.listWorkers().forEach(NodeSlot::losePower);
    startWorkers(workerIndexes);
  }

  /** Also starts the coordinators. */
  void startWorkers(int... workerIndexes) {
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    IntStream.of(workerIndexes).forEach(index -> cluster.listWorkers().get(index).startIfStopped());
    simulator.runFor(Duration.ofSeconds(15));
  }

  void removeWorker(String name) {
    client.call(service -> service.removeWorker(name).thenApply(_ -> name));
  }

  List<String> listUnreportedNames() {
    return client.call(ClusterService::getCluster).getUnreportedNamesList();
  }

  /** Sends one request, without the client's retries. */
  void assertRequestFails(
      Function<ClusterService, CompletableFuture<?>> request, String expectedMessage) {
    CompletableFuture<?> reply = request.apply(cluster.findLeader().getService());
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(reply).isCompletedExceptionally();
    assertThat(reply.exceptionNow()).hasMessageContaining(expectedMessage);
  }
}
