package io.stagger.formats.location;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a listing with what its manifests and file names state. Any statement can disprove that
 * it is complete. Only one about the root directory can prove it, because a machine that does not
 * answer may have another subdirectory.
 *
 * @param root the location without {@code glob}
 * @param manifest the {@code _MANIFEST} of {@code root}
 * @param otherManifests those of subdirectories, and all {@link ShardManifests}, by location
 * @param aliasSizes the second names that links give to listed files
 */
public record InputStatements(
    String root,
    String glob,
    @Nullable InputManifest manifest,
    Map<String, InputManifest> otherManifests,
    NavigableMap<String, Long> sizesByName,
    Map<String, Long> aliasSizes) {

  /** Returns the statement that covers the whole input. It holds only if no file is missing. */
  public Optional<Evidence> findCoveringStatement() {
    if (hasRootManifest()) {
      return Optional.of(manifest == null ? Evidence.SHARD_MANIFESTS : Evidence.MANIFEST);
    }
    boolean isSequence =
        glob.isEmpty()
            && Stream.of(List.copyOf(sizesByName.keySet()), listNamesWithAliases())
                .anyMatch(names ->
                    names.stream().allMatch(this::isInRootDirectory)
                        && ShardNames.isCompleteSequence(names));
    return isSequence ? Optional.of(Evidence.SHARD_NAMES) : Optional.empty();
  }

  /**
   * Describes files that a manifest lists and the listing lacks. Throws if a file contradicts one.
   */
  public Optional<String> describeManifestGap() {
    List<Optional<String>> gaps = new ArrayList<>();
    if (manifest != null) {
      gaps.add(manifest.describeMissingFiles(sizesByName, aliasSizes));
    }
    Map<String, NavigableMap<String, InputManifest>> shardsByDirectory = new TreeMap<>();
    otherManifests.forEach((location, other) -> {
      if (manifest != null && !isInRootDirectory(location)) {
        return;
      }
      String directory = ShardManifests.getParent(location);
      if (ShardManifests.isShardManifest(location)) {
        shardsByDirectory.computeIfAbsent(directory, _ -> new TreeMap<>()).put(location, other);
      } else {
        gaps.add(other.describeMissingFiles(selectFiles(directory), aliasSizes));
      }
    });
    shardsByDirectory.forEach((directory, shards) ->
        gaps.add(
            new ShardManifests(directory, shards)
                .describeMissingFiles(selectFiles(directory), aliasSizes)));
    return gaps.stream().flatMap(Optional::stream).findFirst();
  }

  /** Describes a gap in numbered names, unless a manifest of the root directory supersedes them. */
  public Optional<String> describeSequenceGap() {
    return hasRootManifest()
        ? Optional.empty()
        : ShardNames.describeMissingShards(root, listNamesWithAliases());
  }

  /** Returns whether the root directory has a manifest or a shard manifest. */
  public boolean hasRootManifest() {
    return manifest != null || otherManifests.keySet().stream().anyMatch(this::isInRootDirectory);
  }

  private boolean isInRootDirectory(String location) {
    return ShardManifests.getParent(location)
        .equals(ShardManifests.getParent(FileAccess.resolveName(root, InputManifest.FILE_NAME)));
  }

  /** {@code directory} ends in '/'. */
  private Map<String, Long> selectFiles(String directory) {
    // '0' is the character after '/'.
    return sizesByName.subMap(directory, directory.substring(0, directory.length() - 1) + '0');
  }

  /** A link can be one shard of a numbered sequence. A directory of only links is no sequence. */
  private List<String> listNamesWithAliases() {
    Set<String> directories =
        sizesByName.keySet().stream().map(ShardManifests::getParent).collect(Collectors.toSet());
    return Stream.concat(
            sizesByName.keySet().stream(),
            aliasSizes.keySet().stream()
                .filter(alias -> directories.contains(ShardManifests.getParent(alias))))
        .toList();
  }
}
