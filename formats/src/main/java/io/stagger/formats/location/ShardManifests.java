package io.stagger.formats.location;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.files.FileOperations;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.store.NameFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.stream.IntStream;

/**
 * The files {@code _MANIFEST-I-of-N} of one directory. Each of N producers lists its own files in
 * one, so all N together list the whole input.
 */
public final class ShardManifests {
  private static final String GENERIC_NAME = formatName("I", "N");

  private record Shard(int index, int count) {
    static Shard parse(String location) {
      Matcher name = NameFilter.SHARD_MANIFEST_NAME.matcher(getFileName(location));
      if (!name.matches() || Integer.parseInt(name.group(1)) >= Integer.parseInt(name.group(2))) {
        throw StaggerException.invalidInput(
            "%s must be named %s, with I from 0 to N - 1".formatted(location, GENERIC_NAME));
      }
      return new Shard(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2)));
    }
  }

  private final String directory;
  private final int shardCount;
  private final Map<Integer, String> locationsByIndex = new HashMap<>();
  private final InputManifest union;

  /** {@code manifests} has one or more manifests of {@code directory}, by their locations. */
  ShardManifests(String directory, NavigableMap<String, InputManifest> manifests) {
    this.directory = directory;
    shardCount = Shard.parse(manifests.firstKey()).count();
    for (String location : manifests.keySet()) {
      Shard shard = Shard.parse(location);
      checkShardCount(location, manifests.firstKey(), shardCount);
      String other = locationsByIndex.put(shard.index(), location);
      if (other != null) {
        throw StaggerException.invalidInput(
            "%s and %s describe the same shard; delete the outdated one"
                .formatted(other, location));
      }
    }
    union = InputManifest.mergeManifests(GENERIC_NAME, manifests);
  }

  /**
   * Writes the manifest of the files in {@code directory} that no other shard's manifest there
   * lists, and returns its path.
   */
  public static Path writeManifest(Path directory, int shardIndex, int shardCount)
      throws IOException {
    Path manifest = resolveManifest(directory, shardIndex, shardCount);
    // The listing must not refuse files that the manifest is about to state.
    LocationListing listing =
        FileAccess.createUnrestricted()
            .listLocation(
                directory.toAbsolutePath().toString(),
                FileCount.parse(Map.of(FileCount.OPTION, "any")),
                _ -> {});
    Map<String, InputManifest> others = new TreeMap<>(listing.readShardManifests());
    others
        .keySet()
        .removeIf(location -> !getParent(location).equals(getParent(manifest.toString())));
    others.keySet().forEach(location -> checkShardCount(location, manifest.toString(), shardCount));
    others.keySet().removeIf(location -> Shard.parse(location).index() == shardIndex);
    InputManifest otherFiles = InputManifest.mergeManifests(GENERIC_NAME, others);
    List<Path> files =
        listing.getFiles().stream()
            .map(InputFile::name)
            .filter(name -> !otherFiles.containsFile(name))
            .map(Path::of)
            .toList();
    return writeManifest(directory, shardIndex, shardCount, files);
  }

  /** Writes the manifest of {@code files}, which lie below {@code directory}; returns its path. */
  public static Path writeManifest(
      Path directory, int shardIndex, int shardCount, Collection<Path> files) throws IOException {
    Path manifest = resolveManifest(directory, shardIndex, shardCount);
    Map<String, Long> sizesByName = new HashMap<>();
    for (Path file : files) {
      // A manifest must not outlive the content of its files in a power loss.
      FileOperations.syncPath(file);
      sizesByName.put(
          directory.toAbsolutePath().relativize(file.toAbsolutePath()).toString(),
          Files.size(file));
    }
    FileOperations.writeAtomically(
        manifest, InputManifest.of(sizesByName).formatText().getBytes(UTF_8));
    return manifest;
  }

  /** Withdraws a producer's manifest, if it exists, before that producer rewrites its files. */
  public static void deleteManifest(Path directory, int shardIndex, int shardCount)
      throws IOException {
    if (Files.deleteIfExists(directory.resolve(formatName(shardIndex, shardCount)))) {
      FileOperations.syncPath(directory);
    }
  }

  static boolean isShardManifest(String location) {
    return NameFilter.SHARD_MANIFEST_NAME.matcher(getFileName(location)).matches();
  }

  /** Returns the directory of {@code location}, with a final '/'. */
  static String getParent(String location) {
    return location.substring(0, location.lastIndexOf('/') + 1);
  }

  /**
   * Says which manifests or files are absent. Throws if a present file does not match.
   *
   * @param listedSizes the files below the directory
   */
  Optional<String> describeMissingFiles(
      Map<String, Long> listedSizes, Map<String, Long> aliasSizes) {
    if (locationsByIndex.size() == shardCount) {
      return union.describeMissingFiles(listedSizes, aliasSizes);
    }
    listedSizes.forEach(union::checkSize);
    int missingIndex =
        IntStream.range(0, shardCount)
            .filter(index -> !locationsByIndex.containsKey(index))
            .findFirst()
            .orElseThrow();
    return Optional.of(
        "the input lacks %d of its %d shard manifests, such as %s"
            .formatted(
                shardCount - locationsByIndex.size(),
                shardCount,
                directory + formatName(missingIndex, shardCount)));
  }

  private static Path resolveManifest(Path directory, int shardIndex, int shardCount) {
    String name = formatName(shardIndex, shardCount);
    if (shardIndex >= shardCount || !isShardManifest(name)) {
      throw StaggerException.invalidInput(
          "--shard I/N must have I from 0 to N - 1, and N below 1,000,000,000, but is %d/%d"
              .formatted(shardIndex, shardCount));
    }
    if (!Files.isDirectory(directory)) {
      throw StaggerException.invalidInput(directory + " is not a directory");
    }
    return directory.toAbsolutePath().resolve(name);
  }

  private static void checkShardCount(String location, String otherLocation, int expectedCount) {
    if (Shard.parse(location).count() != expectedCount) {
      throw StaggerException.invalidInput(
          "%s and %s state different shard counts, so they are of different runs; delete the outdated manifests and their files"
              .formatted(otherLocation, location));
    }
  }

  private static String formatName(Object index, Object count) {
    return InputManifest.FILE_NAME + "-" + index + "-of-" + count;
  }

  private static String getFileName(String location) {
    return location.substring(getParent(location).length());
  }
}
