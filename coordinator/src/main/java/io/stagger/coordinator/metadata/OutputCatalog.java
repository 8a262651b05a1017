package io.stagger.coordinator.metadata;

import io.stagger.formats.output.OutputGenerations;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PublicationAttempt;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.ReplacedGeneration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of the outputs on the workers, by the hashes of their real paths. Storing a record
 * pins its centroid block. A record is found by its real path or by its export's location, since
 * hosts may resolve that location differently. Of several matches, the highest generation counts.
 */
public final class OutputCatalog {
  /** A record with the normalized path by which it was found. */
  public record Match(String path, PublishedOutput output) {
    /** Returns whether {@code path} had a symbolic link at the time of the export. */
    public boolean isByLink() {
      return OutputGenerations.hashRealPath(path) != output.getPathHash();
    }
  }

  private static final int DIRECTIVE_PAGE_SIZE = 100;

  private static final Comparator<Match> GENERATION_ORDER =
      Comparator.comparingLong(match -> match.output().getGeneration());

  private final BlockTable blocks;

  /** Entries of metadata version 0 evict the first. */
  private final SequencedMap<Long, PublishedOutput> outputsByPathHash = new LinkedHashMap<>();

  private final NavigableMap<String, Set<Long>> pathHashesByName = new TreeMap<>();
  private final NavigableSet<PublishedOutput> outputsByVersion =
      new TreeSet<>(
          Comparator.comparingLong(PublishedOutput::getVersion)
              .thenComparingLong(PublishedOutput::getPathHash));

  /** Those of the records with an attempt that has not ended. */
  private final Set<Long> activePathHashes = new TreeSet<>();

  OutputCatalog(BlockTable blocks) {
    this.blocks = blocks;
  }

  /** Removes repeated and trailing slashes, and {@code .} segments. */
  public static String normalizePath(String path) {
    return Stream.of(path.split("/", -1))
        .filter(name -> !name.isEmpty() && !name.equals("."))
        .collect(Collectors.joining("/", "/", ""));
  }

  /** Returns whether the export of the record's generation may still rename directories. */
  public static boolean isPublishing(PublishedOutput output) {
    return output.getAttemptsList().stream()
        .anyMatch(attempt -> attempt.getIsConfirmed() && !attempt.getHasEnded());
  }

  /** Lists the known generations that the path of {@code output} has had before its own. */
  public static List<Long> listEarlierGenerations(PublishedOutput output) {
    return Stream.of(
            output.getEarlierGenerationsList().stream(),
            output.getReplacedGenerationsList().stream().map(ReplacedGeneration::getGeneration),
            output.getAttemptsList().stream().map(PublicationAttempt::getGeneration))
        .flatMap(generations -> generations)
        .filter(generation -> generation < output.getGeneration())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns false for the generation of an output that was exported to another path. */
  static boolean hasHadGeneration(PublishedOutput output, long generation) {
    return generation == output.getGeneration()
        || generation <= output.getMaxForgottenGeneration()
        || listEarlierGenerations(output).contains(generation);
  }

  /** Finds the record of the one directory that has the names {@code paths}. */
  public Optional<Match> findOutput(List<String> paths) {
    return paths.stream().flatMap(this::streamMatches).max(GENERATION_ORDER);
  }

  /** Like {@link #findOutput}, for a location that may also be a table or a part of the output. */
  public Optional<Match> findEnclosingOutput(List<String> paths) {
    return findOutput(listEnclosingPaths(paths));
  }

  /** Lists {@code paths}, and the ancestors of which they may be a table or a part. */
  static List<String> listEnclosingPaths(List<String> paths) {
    return paths.stream()
        .flatMap(path ->
            Stream.iterate(normalizePath(path), name -> name.replaceFirst("/[^/]*$", ""))
                .limit(OutputGenerations.PART_DEPTH + 1))
        .distinct()
        .toList();
  }

  private Stream<Match> streamMatches(String path) {
    String name = normalizePath(path);
    // A record of an earlier release has only the hash of its real path.
    PublishedOutput owner = getOutput(OutputGenerations.hashRealPath(name));
    // One host's outdated link must not give a record the real path of another.
    Stream<PublishedOutput> others =
        pathHashesByName.getOrDefault(name, Set.of()).stream()
            .map(this::getOutput)
            .filter(output ->
                owner.getGeneration() == 0 || normalizePath(output.getLocation()).equals(name));
    return Stream.concat(Stream.of(owner), others)
        .filter(output -> output.getGeneration() > 0)
        .map(output -> new Match(name, output));
  }

  /**
   * Lists the children of the one directory that has the names {@code parents}, in descending order
   * of their names, starting after {@code before}.
   */
  public List<Match> listChildren(List<String> parents, @Nullable String before, int limit) {
    List<String> prefixes =
        parents.stream().map(parent -> normalizePath(parent).replaceFirst("/?$", "/")).toList();
    NavigableSet<String> childNames = new TreeSet<>();
    for (String prefix : prefixes) {
      streamNames(before == null ? prefix + Character.MAX_VALUE : prefix + before)
          .takeWhile(name -> name.startsWith(prefix))
          .map(name -> name.substring(prefix.length()))
          .filter(name -> !name.contains("/"))
          .limit(limit)
          .forEach(childNames::add);
    }
    return childNames.reversed().stream()
        .limit(limit)
        .flatMap(
            name -> findOutput(prefixes.stream().map(prefix -> prefix + name).toList()).stream())
        .toList();
  }

  /**
   * Lists the records in descending order of their paths, starting after {@code before}. A record
   * has its real path only if its location now names another record.
   */
  public List<Match> listOutputs(@Nullable String before, int limit) {
    return streamNames(before)
        .flatMap(name -> findOutput(List.of(name)).stream())
        .filter(match ->
            findOutput(List.of(match.output().getLocation()))
                .filter(named -> named.output().equals(match.output()))
                .map(named -> named.path().equals(match.path()))
                .orElse(true))
        .limit(limit)
        .toList();
  }

  private Stream<String> streamNames(@Nullable String before) {
    return (before == null ? pathHashesByName : pathHashesByName.headMap(before, false))
        .descendingKeySet().stream();
  }

  /**
   * Lists the first records that have changed after the state version {@code version}, newest
   * first. The changes of one log entry are never split, since a worker acknowledges a version.
   */
  public List<PublishedOutput> listForHost(String host, long version) {
    List<PublishedOutput> page = new ArrayList<>();
    PublishedOutput cursor =
        PublishedOutput.newBuilder().setVersion(version).setPathHash(Long.MAX_VALUE).build();
    for (PublishedOutput output : outputsByVersion.tailSet(cursor, false)) {
      if (page.size() >= DIRECTIVE_PAGE_SIZE && output.getVersion() > page.getLast().getVersion()) {
        break;
      }
      PublishedOutput.Builder record = output.toBuilder().clearRealPathsByHost();
      if (output.containsRealPathsByHost(host)) {
        record.putRealPathsByHost(host, output.getRealPathsByHostOrThrow(host));
      }
      page.add(
          record
              .clearAbsentHosts()
              .clearPartHosts()
              .clearJobJson()
              .clearEarlierGenerations()
              .clearCentroids()
              .clearFallback()
              .setIsReceiverAbsent(output.getAbsentHostsList().contains(host))
              .build());
    }
    return page.reversed();
  }

  /** Returns a record without a generation if there is none. */
  public PublishedOutput getOutput(long pathHash) {
    PublishedOutput output = outputsByPathHash.get(pathHash);
    return output == null ? PublishedOutput.newBuilder().setPathHash(pathHash).build() : output;
  }

  boolean isNamed(long pathHash) {
    return !listNames(getOutput(pathHash)).isEmpty();
  }

  boolean containsOutput(long pathHash) {
    return outputsByPathHash.containsKey(pathHash);
  }

  List<Long> listPathHashes(String path) {
    return streamMatches(path).map(match -> match.output().getPathHash()).distinct().toList();
  }

  /** Returns a view of all records, least recently changed first. */
  Collection<PublishedOutput> getOutputs() {
    return Collections.unmodifiableCollection(outputsByPathHash.values());
  }

  /** Streams the records that no user has deleted. */
  Stream<PublishedOutput> streamCurrentOutputs() {
    return outputsByPathHash.values().stream().filter(output -> !output.getIsDeleted());
  }

  /** Lists the records with an attempt that has not ended. */
  List<PublishedOutput> listActiveOutputs() {
    return activePathHashes.stream().map(this::getOutput).toList();
  }

  void putOutput(PublishedOutput output) {
    PublishedOutput previous = getOutput(output.getPathHash());
    removeFromIndexes(previous);
    outputsByPathHash.put(output.getPathHash(), output);
    outputsByVersion.add(output);
    listNames(output)
        .forEach(name ->
            pathHashesByName.computeIfAbsent(name, _ -> new TreeSet<>()).add(output.getPathHash()));
    if (output.getAttemptsList().stream().anyMatch(attempt -> !attempt.getHasEnded())) {
      activePathHashes.add(output.getPathHash());
    }
    blocks.replaceReferences(listPins(previous), listPins(output));
  }

  void putLastOutput(PublishedOutput output) {
    putOutput(output);
    outputsByPathHash.putLast(output.getPathHash(), output);
  }

  void removeOutput(PublishedOutput output) {
    removeFromIndexes(output);
    outputsByPathHash.remove(output.getPathHash());
    blocks.replaceReferences(listPins(output), List.of());
  }

  private static List<Manifest> listPins(PublishedOutput output) {
    return List.of(output.getCentroids(), output.getFallback().getCentroids());
  }

  private void removeFromIndexes(PublishedOutput output) {
    outputsByVersion.remove(output);
    activePathHashes.remove(output.getPathHash());
    for (String name : listNames(output)) {
      pathHashesByName.computeIfPresent(
          name,
          (_, pathHashes) -> {
            pathHashes.remove(output.getPathHash());
            return pathHashes.isEmpty() ? null : pathHashes;
          });
    }
  }

  private static List<String> listNames(PublishedOutput output) {
    return Stream.concat(
            Stream.of(output.getLocation(), output.getRealPath()),
            output.getRealPathsByHostMap().values().stream())
        .filter(path -> !path.isEmpty())
        .map(OutputCatalog::normalizePath)
        .toList();
  }
}
