package io.stagger.worker.stage;

import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputGenerations.Generation;
import io.stagger.transport.proto.MissedPublication;
import io.stagger.transport.proto.StageAssignment;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The exports that ran without the host of member {@code worker}, on hosts that may be absent. All
 * methods block.
 */
public final class MissedPublications {
  private final StageAssignment assignment;
  private final int worker;
  private final Map<String, Path> realPathsByLocation = new ConcurrentHashMap<>();

  public MissedPublications(StageAssignment assignment, int worker) {
    this.assignment = assignment;
    this.worker = worker;
  }

  /**
   * Finds the publication that has replaced {@code generation} of the real path {@code output}. A
   * copy has none, nor has a directory on a host of the publication: a user has restored those.
   */
  public Optional<MissedPublication> findReplacement(Path output, Generation generation)
      throws IOException {
    return findPublication(
        assignment.getMissedPublicationsList(),
        output,
        publication ->
            !generation.isCopy()
                && publication.getGeneration() > generation.number()
                && decodeStaleMembers(publication).get(worker));
  }

  /** Finds a download that an absent host may have. It also replaces a copy at the same path. */
  public Optional<MissedPublication> findReplacingDownload(Path output, Generation generation)
      throws IOException {
    return findPublication(
        assignment.getReplacingDownloadsList(),
        output,
        download ->
            !download.getHasSameResult() && download.getGeneration() >= generation.number());
  }

  /** Finds a download of the result of {@code generation} that an absent host may have. */
  public Optional<MissedPublication> findSameResultDownload(Path output, Generation generation)
      throws IOException {
    return findPublication(
        assignment.getReplacingDownloadsList(),
        output,
        download -> download.getHasSameResult() && download.getGeneration() == generation.number());
  }

  /** Finds the publication that is or contains {@code location}, if every member has missed it. */
  public Optional<MissedPublication> findAbsentOutput(String location) throws IOException {
    Path path = FileAccess.resolveRealPath(location);
    for (int depth = 0; depth <= OutputGenerations.PART_DEPTH && path != null; depth++) {
      Optional<MissedPublication> found =
          findPublication(assignment.getMissedPublicationsList(), path, this::isMissedByAllMembers);
      if (found.isPresent()) {
        return found;
      }
      path = path.getParent();
    }
    return Optional.empty();
  }

  /** Lists the directory names of the publications that every member has missed. */
  public Stream<String> listAbsentNames() {
    return assignment.getMissedPublicationsList().stream()
        .filter(this::isMissedByAllMembers)
        .map(publication -> new File(publication.getLocation()).getName());
  }

  /** The hash is that of one host's real path, so this host also resolves the export's location. */
  private Optional<MissedPublication> findPublication(
      List<MissedPublication> publications, Path realPath, Predicate<MissedPublication> filter)
      throws IOException {
    List<MissedPublication> candidates =
        publications.stream()
            .filter(filter)
            .sorted(
                Comparator.comparingLong(MissedPublication::getGeneration)
                    .thenComparingLong(MissedPublication::getSubmitMillis)
                    .reversed())
            .toList();
    long pathHash = OutputGenerations.computePathHash(realPath.toString());
    for (MissedPublication publication : candidates) {
      if (publication.getPathHash() == pathHash
          || resolveLocation(publication.getLocation()).equals(realPath)) {
        return Optional.of(publication);
      }
    }
    return Optional.empty();
  }

  private Path resolveLocation(String location) throws IOException {
    Path realPath = realPathsByLocation.get(location);
    if (realPath == null) {
      realPath = FileAccess.resolveRealPath(location);
      realPathsByLocation.put(location, realPath);
    }
    return realPath;
  }

  private boolean isMissedByAllMembers(MissedPublication publication) {
    return decodeStaleMembers(publication).cardinality() == assignment.getMembersCount();
  }

  private static BitSet decodeStaleMembers(MissedPublication publication) {
    return BitSet.valueOf(publication.getStaleMembers().asReadOnlyByteBuffer());
  }
}
