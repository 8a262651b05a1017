package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.RecordDownload;
import io.stagger.transport.proto.MissedPublication;
import io.stagger.transport.proto.PublishedOutput;
import java.io.File;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;

/** The downloads that have replaced one machine's part of an output on the workers. */
final class DownloadTable {
  private static final int MAX_DOWNLOADS = 1_000;

  /** Oldest first, in the form of {@code StageAssignment.replacing_downloads}. */
  private final SequencedSet<MissedPublication> downloads = new LinkedHashSet<>();

  /** {@code output} is empty if a metadata restore or an eviction has removed its record. */
  void recordDownload(RecordDownload request, Optional<PublishedOutput> output) {
    if (output.filter(found -> mayHaveSamePath(request, found)).isPresent()) {
      addDownload(request, output);
    }
    // A renamed directory keeps its generation.
    if (output.filter(found -> hasSamePath(request, found)).isEmpty()) {
      addDownload(request, Optional.empty());
    }
  }

  private static boolean hasSamePath(RecordDownload request, PublishedOutput output) {
    return request.getPathHash() == output.getPathHash()
        || request.getLocation().equals(output.getLocation());
  }

  /** The hosts may resolve the export's parent directory to different real paths. */
  private static boolean mayHaveSamePath(RecordDownload request, PublishedOutput output) {
    return hasSamePath(request, output)
        || request.getPathHash() == 0
        || new File(request.getLocation())
            .getName()
            .equals(new File(output.getLocation()).getName());
  }

  /** Records {@code request} at the path of {@code output}, or at its own if that is empty. */
  private void addDownload(RecordDownload request, Optional<PublishedOutput> output) {
    MissedPublication download =
        output
            .map(PublicationHosts::describePublication)
            .orElseGet(() ->
                MissedPublication.newBuilder()
                    .setPathHash(request.getPathHash())
                    .setLocation(request.getLocation())
                    .setGeneration(request.getGeneration()))
            .setSubmitMillis(request.getExportMillis())
            .addPossibleHolders(request.getHost())
            .build();
    boolean hasSameJob =
        output
            .map(found -> found.getSourceJobId().equals(request.getJobId()))
            .orElse(request.getReplacesSameJob());
    // After another job's download, the generation stays replaced.
    boolean hasSameResult =
        hasSameJob
            && downloads.stream()
                .filter(other -> other.getGeneration() == download.getGeneration())
                .allMatch(MissedPublication::getHasSameResult);
    downloads.add(download.toBuilder().setHasSameResult(hasSameResult).build());
    if (downloads.size() > MAX_DOWNLOADS) {
      downloads.removeFirst();
    }
  }

  /** Returns whether a download of another job has replaced a part of {@code output}. */
  boolean hasReplaced(PublishedOutput output) {
    return output.getGeneration() > 0
        && downloads.stream()
            .anyMatch(download ->
                download.getPathHash() == output.getPathHash()
                    && !download.getHasSameResult()
                    && (download.getGeneration() == output.getGeneration()
                        || download.getSubmitMillis() > output.getSubmitMillis()));
  }

  void clearDownloads() {
    downloads.clear();
  }

  List<MissedPublication> listDownloads() {
    return List.copyOf(downloads);
  }

  void restoreDownloads(List<MissedPublication> stored) {
    downloads.addAll(stored);
  }
}
