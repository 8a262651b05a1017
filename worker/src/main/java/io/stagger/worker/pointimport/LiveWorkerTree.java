package io.stagger.worker.pointimport;

import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.SpanningTree;
import java.util.stream.IntStream;

/** A tree of depth two over the workers that are live now. Each group's first one is its parent. */
record LiveWorkerTree(Topology topology) implements SpanningTree {
  @Override
  public int getRoot() {
    return streamLiveWorkers().findFirst().orElseThrow();
  }

  @Override
  public int getParent(int worker) {
    int leader = findLeader(topology.getGroup(worker));
    return worker == leader ? getRoot() : leader;
  }

  @Override
  public int[] listChildren(int worker) {
    int group = topology.getGroup(worker);
    if (worker != findLeader(group)) {
      return new int[0];
    }
    IntStream leaders =
        IntStream.range(0, worker == getRoot() ? topology.getGroupCount() : 0)
            .map(this::findLeader);
    return IntStream.concat(leaders, IntStream.of(topology.listGroupWorkers(group)))
        .filter(child -> child > worker && topology.isLive(child))
        .toArray();
  }

  private int findLeader(int group) {
    return topology.findColumnWorker(group, 0, topology::isLive);
  }

  private IntStream streamLiveWorkers() {
    return IntStream.range(0, topology.getWorkerCount()).filter(topology::isLive);
  }
}
