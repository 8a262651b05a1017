package io.stagger.worker.input;

import io.stagger.worker.stage.PartitionGroups;
import io.stagger.worker.stage.SpanningTree;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A spanning tree of depth two, in which no worker has more than about 2 sqrt(N) children. The root
 * is the parent of the first worker of each group, which is the parent of the rest of its group.
 */
public record WorkerTree(PartitionGroups groups) implements SpanningTree {
  public static final int ROOT = 0;

  @Override
  public int getRoot() {
    return ROOT;
  }

  @Override
  public int getParent(int worker) {
    int groupLeader = groups.listWorkers(groups.getGroup(worker))[0];
    return worker == groupLeader ? ROOT : groupLeader;
  }

  @Override
  public int[] listChildren(int worker) {
    IntStream groupLeaders =
        IntStream.range(1, worker == ROOT ? groups.getGroupCount() : 1)
            .map(group -> groups.listWorkers(group)[0]);
    return IntStream.concat(groupLeaders, Arrays.stream(listSubtree(worker)).skip(1)).toArray();
  }

  /** Returns {@code worker} and its descendants within its group. */
  int[] listSubtree(int worker) {
    int[] group = groups.listWorkers(groups.getGroup(worker));
    return worker == group[0] ? group : new int[] {worker};
  }
}
