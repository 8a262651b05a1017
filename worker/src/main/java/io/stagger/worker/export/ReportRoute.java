package io.stagger.worker.export;

import io.stagger.formats.output.TopRows;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.TaskExecutor;
import java.util.ArrayList;
import java.util.List;

/**
 * The next hop from this worker to a collector. A report leaves only after the candidates that were
 * added before it. Those that arrive during a transfer are reduced to the highest, so a slow
 * receiver gets fewer rows.
 */
final class ReportRoute {
  private record PendingReport(ExportMessage report, Runnable onSent) {}

  private final int receiver;
  private final int collector;
  private final TopRows top;
  private final TopTransfer transfer;
  private final Channel<ExportMessage> channel;
  private final TaskExecutor executor;
  private final List<PendingReport> pendingReports = new ArrayList<>();
  private boolean isTransferring;

  ReportRoute(
      int receiver,
      int collector,
      TopRows top,
      TopTransfer transfer,
      Channel<ExportMessage> channel,
      TaskExecutor executor) {
    this.receiver = receiver;
    this.collector = collector;
    this.top = top;
    this.transfer = transfer;
    this.channel = channel;
    this.executor = executor;
  }

  /** Returns the candidates that have not left yet. */
  TopRows getTop() {
    return top;
  }

  void sendReport(ExportMessage report, Runnable onSent) {
    pendingReports.add(new PendingReport(report, onSent));
    startTransfer();
  }

  private void startTransfer() {
    if (isTransferring || pendingReports.isEmpty()) {
      return;
    }
    isTransferring = true;
    List<PendingReport> reports = List.copyOf(pendingReports);
    pendingReports.clear();
    if (top.isEnabled()) {
      executor.runBlocking(
          top::takeRows,
          rows -> transfer.sendRows(rows, receiver, collector, () -> finishTransfer(reports)));
    } else {
      finishTransfer(reports);
    }
  }

  private void finishTransfer(List<PendingReport> reports) {
    for (PendingReport pending : reports) {
      channel.send(receiver, pending.report());
      pending.onSent().run();
    }
    isTransferring = false;
    startTransfer();
  }
}
