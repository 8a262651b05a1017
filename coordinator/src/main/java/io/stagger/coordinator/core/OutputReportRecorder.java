package io.stagger.coordinator.core;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.LeaderReply;
import io.stagger.transport.proto.OutputReport;
import java.util.HashSet;
import java.util.Set;

/** Commits the pages of outputs that workers report before they register after a restore. */
final class OutputReportRecorder {
  private final Term term;
  private final Set<Long> proposedRequestIds = new HashSet<>();

  OutputReportRecorder(Term term) {
    this.term = term;
  }

  /** Every worker reports nearly the same outputs, so only the unknown ones enter the log. */
  void recordReport(Peer sender, OutputReport report) {
    long requestId = report.getRequestId();
    OutputReport.Builder unknown = OutputReport.newBuilder();
    report.getOutputsList().stream()
        .filter(output -> !term.getState().getOutputs().isRecorded(output))
        .forEach(unknown::addOutputs);
    if (unknown.getOutputsCount() == 0) {
      sendReply(sender, requestId);
    } else if (proposedRequestIds.add(requestId)) {
      term.proposeEntry(
          LogEntry.newBuilder().setReportOutputs(unknown),
          _ -> {
            proposedRequestIds.remove(requestId);
            sendReply(sender, requestId);
          },
          _ -> proposedRequestIds.remove(requestId));
    }
  }

  private void sendReply(Peer worker, long requestId) {
    term.sendMessage(
        worker,
        LeaderMessage.newBuilder().setReply(LeaderReply.newBuilder().setRequestId(requestId)));
  }
}
