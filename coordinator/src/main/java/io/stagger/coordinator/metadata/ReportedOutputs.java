package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.ReportedOutput;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.Registration;
import io.stagger.transport.proto.StageAssignment;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The outputs that hosts have found on their disks after a rollback of the metadata. Only readers
 * use a report; it never makes a worker delete an output.
 */
final class ReportedOutputs {
  private static final int MAX_OUTPUTS = 1_000;

  /** Oldest first. */
  private final NavigableMap<PublishedOutput, ReportedOutput> reportsByOutput =
      new TreeMap<>(
          Comparator.comparingLong(PublishedOutput::getSubmitMillis)
              .thenComparingLong(PublishedOutput::getGeneration)
              .thenComparing(PublishedOutput::getLocation));

  /** Removes the reports that entries of metadata version 0 have stored, and returns them. */
  List<PublishedOutput> takeStoredReports() {
    List<PublishedOutput> outputs = List.copyOf(reportsByOutput.keySet());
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

  /** Adds what the absent hosts of {@code assignment} have, and {@code recorded} lacks. */
  void addToAssignment(
      StageAssignment.Builder assignment,
      Collection<PublishedOutput> recorded,
      PublicationHosts hosts) {
    Set<String> absentHosts = Set.copyOf(assignment.getAbsentHostsList());
    for (ReportedOutput report : reportsByOutput.values()) {
      PublishedOutput output = report.getOutput();
      List<String> holders = report.getHostsList().stream().filter(absentHosts::contains).toList();
      if (holders.isEmpty()) {
        continue;
      }
      if (isUnrecordedGeneration(output, recorded)) {
        Set<String> reporters = Set.copyOf(report.getHostsList());
        hosts.addIfMissed(output, holders, host -> !reporters.contains(host), assignment);
      } else if (output.getGeneration() == 0 && assignment.getSpec().getListingOnly()) {
        addReplacingDownload(output, holders, recorded, assignment);
      }
    }
  }

  private void addReplacingDownload(
      PublishedOutput download,
      List<String> holders,
      Collection<PublishedOutput> recorded,
      StageAssignment.Builder assignment) {
    List<PublishedOutput> reported =
        reportsByOutput.values().stream()
            .map(ReportedOutput::getOutput)
            .filter(other -> hasSamePath(other, download))
            .toList();
    boolean followsOtherJob =
        reported.stream()
            .anyMatch(other -> other.getGeneration() == 0 && !hasSameJob(other, download));
    Stream.concat(
            recorded.stream()
                .filter(other -> other.getGeneration() > 0 && hasSamePath(other, download)),
            reported.stream().filter(other -> isUnrecordedGeneration(other, recorded)))
        .max(Comparator.comparingLong(PublishedOutput::getGeneration))
        .filter(current -> download.getSubmitMillis() > current.getSubmitMillis())
        .filter(current -> followsOtherJob || !hasSameJob(current, download))
        .ifPresent(current ->
            assignment.addReplacingDownloads(
                PublicationHosts.describePublication(current)
                    .setSubmitMillis(download.getSubmitMillis())
                    .addAllPossibleHolders(holders)));
  }

  /** The workers revert a recorded attempt unless its export confirms it. */
  private static boolean isUnrecordedGeneration(
      PublishedOutput output, Collection<PublishedOutput> recorded) {
    long generation = output.getGeneration();
    return generation > 0
        && recorded.stream()
            .filter(other -> hasSamePath(other, output))
            .noneMatch(other ->
                other.getGeneration() >= generation
                    || other.getAttemptsList().stream()
                        .anyMatch(attempt -> attempt.getGeneration() == generation));
  }

  private static boolean hasSamePath(PublishedOutput first, PublishedOutput second) {
    return first.getPathHash() == second.getPathHash()
        || first.getLocation().equals(second.getLocation());
  }

  private static boolean hasSameJob(PublishedOutput first, PublishedOutput second) {
    return !first.getSourceJobId().isEmpty()
        && first.getSourceJobId().equals(second.getSourceJobId());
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
