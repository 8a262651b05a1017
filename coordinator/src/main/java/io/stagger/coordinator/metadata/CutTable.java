package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.Cut;
import io.stagger.coordinator.proto.CutSide;
import io.stagger.coordinator.proto.CutUpdate;
import io.stagger.transport.proto.WorkerInfo;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The sets of workers that answer the leader, but cannot reach each other. */
public final class CutTable {
  private final Set<Cut> cuts = new LinkedHashSet<>();

  /** Returns whether the two workers are on different sides of {@code cut}. */
  public static boolean separates(Cut cut, WorkerInfo first, WorkerInfo second) {
    return (contains(cut.getSource(), first) && contains(cut.getTarget(), second))
        || (contains(cut.getSource(), second) && contains(cut.getTarget(), first));
  }

  /** Returns those of {@code workers} that are on {@code side}. */
  public static List<WorkerInfo> selectSide(CutSide side, Collection<WorkerInfo> workers) {
    return workers.stream().filter(worker -> contains(side, worker)).toList();
  }

  private static boolean contains(CutSide side, WorkerInfo worker) {
    return side.getFailureDomainsList().contains(worker.getFailureDomain())
        || side.getHostsList().contains(worker.getHost())
        || side.getIncarnationsList().contains(worker.getIncarnation());
  }

  public List<Cut> listCuts() {
    return List.copyOf(cuts);
  }

  public boolean areSeparated(WorkerInfo first, WorkerInfo second) {
    return cuts.stream().anyMatch(cut -> separates(cut, first, second));
  }

  /** Returns whether no known cut keeps {@code worker} from all of {@code peers}. */
  public boolean canReachAny(WorkerInfo worker, List<WorkerInfo> peers) {
    return cuts.isEmpty() || peers.stream().anyMatch(peer -> !areSeparated(worker, peer));
  }

  void addCut(Cut cut) {
    cuts.add(cut);
  }

  void applyUpdate(CutUpdate update) {
    update.getRemovedList().forEach(cuts::remove);
    cuts.addAll(update.getAddedList());
  }
}
