package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.view.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One member's node in the tree of a view. Directives go down, and merged reports go up. */
final class ReductionTree {
  private record ReportKey(long sequence, boolean hasEntries) {}

  private final Messenger messenger;
  private final View view;
  private final int member;
  private final int[] children;
  private final Consumer<Report> onGlobalReport;
  private final Map<ReportKey, List<Report>> partialReports = new HashMap<>();

  /** {@code onGlobalReport} runs only on the root. */
  ReductionTree(Messenger messenger, View view, int member, Consumer<Report> onGlobalReport) {
    this.messenger = messenger;
    this.view = view;
    this.member = member;
    this.onGlobalReport = onGlobalReport;
    children = view.listChildren(member);
  }

  void forwardDirective(Directive directive) {
    for (int child : children) {
      messenger.send(child, view.createEnvelope().setDirective(directive));
    }
  }

  /** Adds the report of this member or of a child. */
  void addReport(Report report) {
    ReportKey key = new ReportKey(report.getSequence(), report.getEntriesCount() > 0);
    List<Report> parts = partialReports.computeIfAbsent(key, _ -> new ArrayList<>());
    parts.add(report);
    if (parts.size() <= children.length) {
      return;
    }
    partialReports.remove(key);
    Report.Builder merged = Report.newBuilder().setSequence(report.getSequence());
    for (Report part : parts) {
      merged
          .setPartitionCount(merged.getPartitionCount() + part.getPartitionCount())
          .setResidual(merged.getResidual() + part.getResidual())
          .setReductionDepth(Math.max(merged.getReductionDepth(), part.getReductionDepth()))
          .addAllEntries(part.getEntriesList());
    }
    if (member == view.getRoot()) {
      onGlobalReport.accept(merged.build());
    } else {
      messenger.send(view.getParent(member), view.createEnvelope().setReport(merged));
    }
  }
}
