package io.stagger.coordinator.core.membership;

import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.CutTable;
import io.stagger.coordinator.proto.Cut;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.RelayRoute;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Gives the workers on each side of a cut their routes to the other, over workers on neither. */
final class RelayPlanner {
  /** Spreads one worker's messages, and bounds its directive. */
  private static final int MAX_RELAYS_PER_ROUTE = 4;

  private record Sides(Set<WorkerInfo> sources, Set<WorkerInfo> targets) {}

  private RelayPlanner() {}

  /** Returns the routes of each worker that needs any, by its incarnation. */
  static Map<Long, List<RelayRoute>> planRoutes(ClusterState state, WorkerSessions sessions) {
    List<Cut> cuts = state.getCuts().listCuts();
    if (cuts.isEmpty()) {
      return Map.of();
    }
    List<WorkerRecord> records =
        state.getWorkers().listWorkers().stream().filter(WorkerRecord::getUp).toList();
    List<WorkerInfo> workers = records.stream().map(WorkerRecord::getInfo).toList();
    List<Sides> allSides =
        cuts.stream()
            .map(cut ->
                new Sides(
                    new LinkedHashSet<>(CutTable.selectSide(cut.getSource(), workers)),
                    new LinkedHashSet<>(CutTable.selectSide(cut.getTarget(), workers))))
            .toList();
    List<WorkerInfo> healthy =
        records.stream()
            .filter(record -> record.getExclusionReason().isEmpty())
            .map(WorkerRecord::getInfo)
            .filter(sessions::isResponsive)
            .toList();
    Map<Long, List<RelayRoute>> routes = new HashMap<>();
    for (Sides sides : allSides) {
      Set<WorkerInfo> ends = new HashSet<>(sides.sources());
      ends.addAll(sides.targets());
      List<WorkerInfo> relays = new ArrayList<>(healthy);
      relays.removeAll(ends);
      for (Sides other : allSides) {
        if (!Collections.disjoint(ends, other.sources())) {
          relays.removeAll(other.targets());
        }
        if (!Collections.disjoint(ends, other.targets())) {
          relays.removeAll(other.sources());
        }
      }
      if (!relays.isEmpty()) {
        addRoutes(routes, sides.sources(), sides.targets(), relays);
        addRoutes(routes, sides.targets(), sides.sources(), relays);
      }
    }
    return Map.copyOf(routes);
  }

  /** Rotates {@code relays}, so that all get an equal share. */
  private static void addRoutes(
      Map<Long, List<RelayRoute>> routes,
      Set<WorkerInfo> senders,
      Set<WorkerInfo> receivers,
      List<WorkerInfo> relays) {
    List<Long> targets = receivers.stream().map(WorkerInfo::getIncarnation).toList();
    for (WorkerInfo sender : senders) {
      RelayRoute.Builder route = RelayRoute.newBuilder().addAllTargetIncarnations(targets);
      relays.stream()
          .limit(MAX_RELAYS_PER_ROUTE)
          .forEach(relay -> route.addRelays(Peer.of(relay).toWorkerInfo()));
      Collections.rotate(relays, -1);
      routes.computeIfAbsent(sender.getIncarnation(), _ -> new ArrayList<>()).add(route.build());
    }
  }
}
