package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.Cut;
import io.stagger.coordinator.proto.CutSide;
import io.stagger.coordinator.proto.CutUpdate;
import io.stagger.transport.proto.WorkerInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The sets of workers that answer the leader, but cannot reach each other. */
public final class CutTable {
  private final Set<Cut> cuts = new LinkedHashSet<>();

  public static boolean isSource(Cut cut, WorkerInfo worker) {
    return cut.hasSource() ? contains(cut.getSource(), worker) : !contains(cut.getTarget(), worker);
  }

  public static boolean isTarget(Cut cut, WorkerInfo worker) {
    return cut.hasTarget() ? contains(cut.getTarget(), worker) : !contains(cut.getSource(), worker);
  }

  /** Returns whether the two workers are on different sides of {@code cut}. */
  public static boolean separates(Cut cut, WorkerInfo first, WorkerInfo second) {
    return (isSource(cut, first) && isTarget(cut, second))
        || (isSource(cut, second) && isTarget(cut, first));
  }

  private static boolean contains(CutSide side, WorkerInfo worker) {
    return switch (side.getScopeCase()) {
      case INCARNATION -> side.getIncarnation() == worker.getIncarnation();
      case HOST -> side.getHost().equals(worker.getHost());
      case FAILURE_DOMAIN -> side.getFailureDomain().equals(worker.getFailureDomain());
      case SCOPE_NOT_SET -> false;
    };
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
