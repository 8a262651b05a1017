package io.stagger.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.Service;
import io.stagger.transport.proto.WorkerInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StandbyPeersTest {
  @Test
  void eachOf800MachinesKeepsItsRowColumnAndReplicaHolders() {
    List<WorkerInfo> workers = createWorkers(800, 1);
    int childCount = 0;
    for (int worker = 0; worker < workers.size(); worker++) {
      var peers = new StandbyPeers(workers, worker).listPeers();
      assertThat(peers.get(Service.STORAGE)).hasSize(16);
      assertThat(peers.get(Service.STAGE))
          .hasSizeBetween(54, 72)
          .containsAll(peers.get(Service.STORAGE));
      childCount += peers.get(Service.CONTROL).size();
    }
    assertThat(childCount).isEqualTo(800 - 28);
  }

  @Test
  void workersOfOneHostKeepNoConnections() {
    assertThat(new StandbyPeers(createWorkers(100, 100), 0).listPeers().values())
        .allMatch(List::isEmpty);
  }

  private static List<WorkerInfo> createWorkers(int workerCount, int workersPerHost) {
    return IntStream.range(0, workerCount)
        .mapToObj(worker -> "host-" + worker / workersPerHost)
        .map(host -> WorkerInfo.newBuilder().setHost(host).setFailureDomain(host).build())
        .toList();
  }
}
