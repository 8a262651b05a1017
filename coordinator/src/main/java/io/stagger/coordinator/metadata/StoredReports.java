package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.ReportedOutput;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.Registration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Replays the outputs that, in entries of metadata version 0, hosts have found on their disks after
 * a restore. {@link CatalogUpgrade} applies them to the records.
 */
final class StoredReports {
  private static final int MAX_OUTPUTS = 1_000;

  /** Oldest first. */
  private final NavigableMap<PublishedOutput, ReportedOutput> reportsByOutput =
      new TreeMap<>(
          Comparator.comparingLong(PublishedOutput::getSubmitMillis)
              .thenComparingLong(PublishedOutput::getGeneration)
              .thenComparing(PublishedOutput::getLocation));

  /** Returns the values, since a snapshot lacks the keys, which may have another host's hash. */
  List<PublishedOutput> takeReports() {
    List<PublishedOutput> outputs =
        reportsByOutput.values().stream().map(ReportedOutput::getOutput).toList();
    reportsByOutput.clear();
    return outputs;
  }

  void recordOutputs(Registration registration, long version) {
    String host = registration.getWorker().getHost();
    for (PublishedOutput output : registration.getLocalOutputsList()) {
      ReportedOutput report =
          reportsByOutput.getOrDefault(output, ReportedOutput.getDefaultInstance());
      if (!report.getHostsList().contains(host)) {
        reportsByOutput.put(
            output,
            report.toBuilder()
                .setOutput(output.toBuilder().setVersion(version))
                .addHosts(host)
                .build());
      }
      if (reportsByOutput.size() > MAX_OUTPUTS) {
        reportsByOutput.pollFirstEntry();
      }
    }
  }

  void removeReplacedOutputs(PublishedOutput published) {
    reportsByOutput.values().removeIf(report -> hasSamePath(report.getOutput(), published));
  }

  private static boolean hasSamePath(PublishedOutput first, PublishedOutput second) {
    return first.getPathHash() == second.getPathHash()
        || first.getLocation().equals(second.getLocation());
  }

  Snapshot.Builder addToSnapshot(Snapshot.Builder snapshot) {
    return snapshot.addAllReportedOutputs(reportsByOutput.values());
  }

  void restoreSnapshot(Snapshot snapshot) {
    snapshot
        .getReportedOutputsList()
        .forEach(report -> reportsByOutput.put(report.getOutput(), report));
  }
}
