package io.stagger.formats.location;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.SourceInputStream;
import io.stagger.formats.store.FileStore;
import io.stagger.formats.store.NameFilter;
import io.stagger.formats.store.StoreRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The files and manifests that one process finds at a location. A manifest exists if the listing
 * has its name, so one that cannot be read is an error.
 */
public final class LocationListing {
  private final FileStore store;
  private final String root;
  private final String glob;
  private final FileCount fileCount;
  private final List<InputFile> files;
  private final Map<String, Long> aliasSizes = new TreeMap<>();

  /** A directory that may be a table whose log the credentials hide. */
  private final @Nullable String possibleTable;

  /** The directory of each manifest relative to {@code root}, by the manifest's location. */
  private final NavigableMap<String, Path> manifestDirectories = new TreeMap<>();

  /** Lists the files below {@code root} that match {@code glob}, which may be empty. */
  LocationListing(
      FileStore store, String root, String glob, FileCount fileCount, Consumer<Path> onDirectory)
      throws IOException {
    this.store = store;
    this.root = root;
    this.glob = glob;
    this.fileCount = fileCount;
    Set<Path> hiddenPaths = new TreeSet<>();
    Consumer<Path> onHiddenPath =
        path -> {
          TransactionLogs.checkNotLog(path);
          hiddenPaths.add(path);
        };
    List<InputFile> found =
        store.listFiles(root, new NameFilter(glob, onHiddenPath, onDirectory)).stream()
            .sorted(Comparator.comparing(InputFile::name))
            .toList();
    found = HuggingFaceFiles.selectShards(root, found);
    new UnfinishedWrites(store, root, found).checkHiddenPaths(hiddenPaths);
    for (Path path : hiddenPaths) {
      if (NameFilter.isManifest(path)) {
        manifestDirectories.put(
            FileAccess.resolveName(root, path.toString()), path.resolveSibling(""));
      }
    }
    if (!found.isEmpty() && !found.getFirst().name().equals(root)) {
      found.forEach(UnfinishedWrites::checkNotTemporary);
      possibleTable = TransactionLogs.checkFiles(store, root + glob, found).orElse(null);
    } else {
      possibleTable = null;
    }
    if (!FileAccess.isS3Location(root)) {
      var aliases = new LinkAliases(Path.of(root));
      found.forEach(file -> aliasSizes.put(file.name(), file.size()));
      found = aliases.removeAliases(found);
      found.forEach(file -> aliasSizes.remove(file.name()));
      List<String> manifestNames = List.copyOf(manifestDirectories.keySet());
      manifestDirectories.keySet().retainAll(aliases.selectNames(manifestNames).values());
      checkSharedTargetsAreStated(LinkAliases.findSharedTargets(found));
    }
    ShardNames.checkNoCompressedCopy(found.stream().map(InputFile::name).toList());
    files = found;
  }

  /** Returns the location without its glob. */
  public String getRoot() {
    return root;
  }

  /** Returns the end of the location that is a glob, or an empty string. */
  public String getGlob() {
    return glob;
  }

  /** Returns the files in name order. */
  public List<InputFile> getFiles() {
    return files;
  }

  /** Returns the sizes of the second names that links give to files. These are not read. */
  public Map<String, Long> getAliasSizes() {
    return Collections.unmodifiableMap(aliasSizes);
  }

  /** Returns the content of the manifest in the root directory. */
  public Optional<byte[]> readManifest() {
    return findManifestName().map(this::readFile);
  }

  /** Returns what the manifest in the root directory says of the selected files. */
  public Optional<InputManifest> findManifest() {
    return findManifestName().map(name -> parseManifest(name, Path.of("")));
  }

  /**
   * Returns the manifests of subdirectories by their locations. A manifest in the root directory
   * supersedes them.
   */
  public Map<String, InputManifest> readNestedManifests() {
    return readManifests(
        name -> findManifestName().isEmpty() && !ShardManifests.isShardManifest(name));
  }

  /** Returns the {@link ShardManifests} of all directories by their locations. */
  public Map<String, InputManifest> readShardManifests() {
    return readManifests(ShardManifests::isShardManifest);
  }

  /** Returns whether the user has stated a file count, or these files match a whole statement. */
  boolean hasEvidence() {
    if (fileCount.isStated()) {
      return true;
    }
    InputStatements statements = readStatements();
    return statements.findCoveringStatement().isPresent()
        && statements.describeManifestGap().isEmpty();
  }

  /** Returns whether the location is one file, or its files match a statement of the whole. */
  public boolean isProvenComplete() {
    if (files.size() == 1 && files.getFirst().name().equals(FileAccess.resolveName(root, ""))) {
      return true;
    }
    return fileCount.isExact()
        ? fileCount.getValue() == files.size()
        : !fileCount.isAny() && hasEvidence();
  }

  /** Throws if the files may belong to a table whose log the credentials hide. */
  void checkNoHiddenLog() {
    if (possibleTable != null && !hasEvidence()) {
      throw TransactionLogs.createHiddenLogError(possibleTable);
    }
  }

  /** Throws unless a manifest lists every name in {@code groups} of links to one file. */
  private void checkSharedTargetsAreStated(List<List<String>> groups) {
    Collection<InputManifest> manifests =
        groups.isEmpty() ? List.of() : readManifests(_ -> true).values();
    for (List<String> names : groups) {
      if (!names.stream()
          .allMatch(name -> manifests.stream().anyMatch(manifest -> manifest.containsFile(name)))) {
        throw StaggerException.invalidInput(
            "%s and %s link to the same file, whose rows would be read twice; remove a link, exclude it with a glob, or list all files in a %s if the links are equal shards"
                .formatted(names.get(0), names.get(1), InputManifest.FILE_NAME));
      }
    }
  }

  /** Throws unless the files match the manifests. For a process that sees the whole input. */
  void checkManifests() {
    Optional<String> gap = readStatements().describeManifestGap();
    if (gap.isPresent() && !fileCount.isExact()) {
      throw StaggerException.invalidInput(gap.get());
    }
  }

  private InputStatements readStatements() {
    NavigableMap<String, Long> sizesByName = new TreeMap<>();
    files.forEach(file -> sizesByName.put(file.name(), file.size()));
    Map<String, InputManifest> others = new TreeMap<>(readNestedManifests());
    others.putAll(readShardManifests());
    return new InputStatements(
        root, glob, findManifest().orElse(null), others, sizesByName, aliasSizes);
  }

  private Map<String, InputManifest> readManifests(Predicate<String> isSelected) {
    Map<String, InputManifest> manifests = new ConcurrentSkipListMap<>();
    try {
      StoreRequest.sendConcurrently(
          manifestDirectories.entrySet().stream()
              .filter(entry -> isSelected.test(entry.getKey()))
              .toList(),
          entry -> manifests.put(entry.getKey(), parseManifest(entry.getKey(), entry.getValue())));
    } catch (IOException e) {
      throw InputFile.createReadError(root, e);
    }
    return manifests;
  }

  private Optional<String> findManifestName() {
    return Optional.of(FileAccess.resolveName(root, InputManifest.FILE_NAME))
        .filter(manifestDirectories::containsKey);
  }

  private InputManifest parseManifest(String name, Path directory) {
    try {
      return InputManifest.parse(name, new String(readFile(name), UTF_8))
          .selectFiles(new NameFilter(glob, _ -> {}), root, directory);
    } catch (IllegalArgumentException e) {
      throw InputFile.createReadError(name, e);
    }
  }

  private byte[] readFile(String name) {
    try {
      InputFile file =
          store.listFiles(name, NameFilter.createUnrestricted()).stream()
              .filter(found -> found.name().equals(name))
              .findAny()
              .orElseThrow(
                  () -> StaggerException.invalidInput(name + " is not a readable regular file"));
      try (ByteSource source = file.opener().open()) {
        return new SourceInputStream(source).readAllBytes();
      }
    } catch (IOException e) {
      throw InputFile.createReadError(name, e);
    }
  }
}
