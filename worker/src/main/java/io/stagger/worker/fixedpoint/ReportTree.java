package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.proto.ReportOrBuilder;
import io.stagger.worker.fixedpoint.proto.Totals;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import io.stagger.worker.runtime.TaskExecutor;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reduces reports to an epoch's root through one reducer in each group, and sends directives the
 * other way. A sum is complete when it covers every unit, whichever workers have run them. Totals
 * are reduced in the order of their units, so the result does not depend on owners or timing.
 */
final class ReportTree {
  /** The events of this worker's roles. */
  interface Listener {
    /** At the root. {@code totals} is null for blocks. */
    void onGlobalReport(Report report, @Nullable UnitTotals totals);

    void onDirective(Directive directive);
  }

  private record Key(long epochId, Report.Kind kind, boolean isGroupTotal) {}

  private final Grid grid;
  private final UnitJob job;
  private final TaskExecutor executor;
  private final Links links;
  private final Listener listener;
  private final Map<Key, Report.Builder> sums = new HashMap<>();

  ReportTree(Grid grid, UnitJob job, TaskExecutor executor, Links links, Listener listener) {
    this.grid = grid;
    this.job = job;
    this.executor = executor;
    this.links = links;
    this.listener = listener;
  }

  void startEpoch(Epoch epoch) {
    boolean keepsBlocks = epoch.getSnapshot() == Epoch.Snapshot.NONE;
    sums.keySet().removeIf(key -> key.kind() != Report.Kind.BLOCKS || !keepsBlocks);
  }

  private int findReducer(Epoch epoch, int group) {
    return grid.findRelay(group, epoch.getRoot(), Grid.toBitSet(epoch.getAvoidedSlotsList()));
  }

  void sendReport(Epoch epoch, Report.Builder report) {
    links.send(
        findReducer(epoch, grid.getLocalGroup()),
        Message.newBuilder().setReport(report.setEpochId(epoch.getId()).setRoot(epoch.getRoot())));
  }

  private boolean isCurrent(ReportOrBuilder report) {
    return report.getKind() == Report.Kind.BLOCKS
        || report.getEpochId() == links.getEpoch().getId();
  }

  void onReport(Report report) {
    if (!isCurrent(report)) {
      return;
    }
    Key key = new Key(report.getEpochId(), report.getKind(), report.getIsGroupTotal());
    Report.Builder sum = sums.get(key);
    if (sum == null) {
      sum = report.toBuilder();
      sums.put(key, sum);
    } else {
      sum.setUnitCount(sum.getUnitCount() + report.getUnitCount())
          .setToken(sum.getToken() + report.getToken())
          .setExchangeBytes(sum.getExchangeBytes() + report.getExchangeBytes())
          .setCertificateBytes(sum.getCertificateBytes() + report.getCertificateBytes())
          .putAllTotals(report.getTotalsMap())
          .addAllEntries(report.getEntriesList());
    }
    int unitCount =
        key.isGroupTotal() ? grid.getUnitCount() : grid.listUnits(grid.getLocalGroup()).length;
    if (sum.getUnitCount() >= unitCount) {
      sums.remove(key);
      reduceSum(sum);
    }
  }

  private void reduceSum(Report.Builder sum) {
    if (sum.getKind() == Report.Kind.BLOCKS) {
      forwardSum(sum, null);
      return;
    }
    Collection<Totals> totals = new TreeMap<>(sum.getTotalsMap()).values();
    if (totals.size() == 1) {
      forwardSum(sum, TotalsCodec.decodeTotals(totals.iterator().next()));
      return;
    }
    executor.submitTask(
        TaskExecutor.Priority.URGENT,
        "reduce",
        () ->
            TotalsCodec.reduceTotals(job, totals.stream().map(TotalsCodec::decodeTotals).toList()),
        reduced -> forwardSum(sum, reduced));
  }

  private void forwardSum(Report.Builder sum, @Nullable UnitTotals totals) {
    if (!isCurrent(sum)) {
      return;
    }
    sum.clearTotals();
    if (sum.getIsGroupTotal()) {
      listener.onGlobalReport(sum.build(), totals);
      return;
    }
    if (totals != null) {
      sum.putTotals(grid.getLocalGroup(), TotalsCodec.encodeTotals(totals));
    }
    links.send(sum.getRoot(), Message.newBuilder().setReport(sum.setIsGroupTotal(true)));
  }

  /** Sends {@code directive} from the root to all workers. */
  void sendDirective(Directive.Builder directive) {
    for (int group = 0; group < grid.getGroupCount(); group++) {
      int reducer = findReducer(links.getEpoch(), group);
      if (reducer >= 0) {
        links.send(reducer, Message.newBuilder().setDirective(directive));
      }
    }
  }

  void onDirective(Directive directive) {
    if (!directive.getIsForwarded()) {
      Directive forwarded = directive.toBuilder().setIsForwarded(true).build();
      for (int peer : grid.listSlots(grid.getLocalGroup())) {
        if (peer != grid.getLocalSlot() && grid.getPlacement().isLive(peer)) {
          links.send(peer, Message.newBuilder().setDirective(forwarded));
        }
      }
    }
    listener.onDirective(directive);
  }
}
