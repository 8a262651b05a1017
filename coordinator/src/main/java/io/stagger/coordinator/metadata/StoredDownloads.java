package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.RecordDownload;
import io.stagger.coordinator.proto.StoredDownload;
import io.stagger.transport.proto.PublishedOutput;
import java.io.File;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Replays the downloads that, in entries of metadata version 0, have replaced one machine's part of
 * an output on the workers. {@link CatalogUpgrade} applies them to the records.
 */
final class StoredDownloads {
  private static final int MAX_DOWNLOADS = 1_000;

  /** Oldest first. */
  private final SequencedSet<StoredDownload> downloads = new LinkedHashSet<>();

  /** The download's machine may have had the current generation, or one that it has replaced. */
  void recordDownload(RecordDownload request, Collection<PublishedOutput> outputs) {
    long generation = request.getGeneration();
    Optional<PublishedOutput> output =
        outputs.stream()
            .filter(other ->
                other.getGeneration() == generation
                    || other.getReplacedGenerationsList().stream()
                        .anyMatch(replaced -> replaced.getGeneration() == generation))
            .findFirst();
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
    StoredDownload download =
        StoredDownload.newBuilder()
            .setPathHash(output.map(PublishedOutput::getPathHash).orElse(request.getPathHash()))
            .setLocation(output.map(PublishedOutput::getLocation).orElse(request.getLocation()))
            .setGeneration(
                output.map(PublishedOutput::getGeneration).orElse(request.getGeneration()))
            .setSubmitMillis(request.getExportMillis())
            .addHosts(request.getHost())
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
                .allMatch(StoredDownload::getHasSameResult);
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
                (download.getPathHash() == output.getPathHash()
                        || download.getLocation().equals(output.getLocation()))
                    && !download.getHasSameResult()
                    && (download.getGeneration() == output.getGeneration()
                        || download.getSubmitMillis() > output.getSubmitMillis()));
  }

  void clearDownloads() {
    downloads.clear();
  }

  List<StoredDownload> listDownloads() {
    return List.copyOf(downloads);
  }

  void restoreDownloads(List<StoredDownload> stored) {
    downloads.addAll(stored);
  }
}
