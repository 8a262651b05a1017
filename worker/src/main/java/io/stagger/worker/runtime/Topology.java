package io.stagger.worker.runtime;

import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.stage.PartitionGroups;
import io.stagger.worker.stage.Placement;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * The workers of an attempt as a grid. Its rows are the partition groups. A <em>column</em> has one
 * worker of each group, so a worker that talks to its row and its column has O(sqrt(N)) peers.
 */
public final class Topology {
  private final int localWorker;
  private final Supplier<Placement> placement;
  private final PartitionGroups groups;

  public Topology(List<WorkerInfo> workers, int localWorker, Supplier<Placement> placement) {
    this(new PartitionGroups(workers), localWorker, placement);
  }

  public Topology(PartitionGroups groups, int localWorker, Supplier<Placement> placement) {
    this.localWorker = localWorker;
    this.placement = placement;
    this.groups = groups;
  }

  public int getLocalWorker() {
    return localWorker;
  }

  /** Counts lost workers too. */
  public int getWorkerCount() {
    return groups.getWorkerCount();
  }

  public WorkerInfo getWorker(int worker) {
    return getPlacement().getWorker(worker);
  }

  public long countThreads() {
    return getPlacement().listWorkers().stream().mapToLong(WorkerInfo::getThreadCount).sum();
  }

  public Placement getPlacement() {
    return placement.get();
  }

  public boolean isLive(int worker) {
    return getPlacement().isLive(worker);
  }

  public int getGroupCount() {
    return groups.getGroupCount();
  }

  public int getGroup(int worker) {
    return groups.getGroup(worker);
  }

  /** Returns the workers of {@code group}, which are consecutive, lost ones included. */
  public int[] listGroupWorkers(int group) {
    return groups.listWorkers(group);
  }

  /** Returns the index of {@code worker} within its group. */
  public int getColumn(int worker) {
    return groups.getColumn(worker);
  }

  /** Returns the worker of {@code group} in {@code column}. Columns wrap in a smaller group. */
  public int getColumnWorker(int group, int column) {
    return groups.getColumnWorker(group, column);
  }

  /** Returns the first usable worker of {@code group} from {@code column} on, or -1 if none is. */
  public int findColumnWorker(int group, int column, IntPredicate isUsable) {
    int[] candidates = listGroupWorkers(group);
    for (int offset = 0; offset < candidates.length; offset++) {
      int worker = candidates[(column + offset) % candidates.length];
      if (isUsable.test(worker)) {
        return worker;
      }
    }
    return -1;
  }
}
