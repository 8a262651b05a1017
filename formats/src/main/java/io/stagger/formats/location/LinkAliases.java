package io.stagger.formats.location;

import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Removes the second names that symbolic links give to the local files of one listing. */
final class LinkAliases {
  private final Path root;
  private final Path realRoot;
  private final Map<Path, Path> realDirectories = new HashMap<>();

  LinkAliases(Path root) throws IOException {
    this.root = root;
    realRoot = root.toRealPath();
  }

  /**
   * Keeps one name of each directory entry, and drops links to files that are listed themselves, or
   * through a link with their own name. Other links to one file elsewhere all remain: see {@link
   * #findSharedTargets}.
   */
  List<InputFile> removeAliases(List<InputFile> files) throws IOException {
    Map<Path, String> namesByEntry = selectNames(files.stream().map(InputFile::name).toList());
    Map<Path, Set<Path>> targetsByEntry = new HashMap<>();
    Set<Path> sameNameTargets = new HashSet<>();
    for (Path entry : namesByEntry.keySet()) {
      Set<Path> targets = listTargets(entry);
      targetsByEntry.put(entry, targets);
      targets.stream()
          .takeWhile(target -> haveSameName(entry, target))
          .forEach(sameNameTargets::add);
    }
    Set<String> names = new HashSet<>(namesByEntry.values());
    targetsByEntry.forEach((entry, targets) -> {
      for (Path target : targets) {
        if (namesByEntry.containsKey(target)
            || (sameNameTargets.contains(target) && !haveSameName(entry, target))) {
          names.remove(namesByEntry.get(entry));
        }
      }
    });
    return files.stream().filter(file -> names.contains(file.name())).toList();
  }

  /**
   * Returns each group of non-empty {@code files} that link to one file. They are equal shards that
   * a cache stores once, or one shard with a second name.
   */
  static List<List<String>> findSharedTargets(List<InputFile> files) throws IOException {
    Map<Path, List<String>> namesByTarget = new LinkedHashMap<>();
    for (InputFile file : files) {
      Path path = Path.of(file.name());
      if (file.size() > 0 && Files.isSymbolicLink(path)) {
        namesByTarget.computeIfAbsent(path.toRealPath(), _ -> new ArrayList<>()).add(file.name());
      }
    }
    return namesByTarget.values().stream().filter(names -> names.size() > 1).toList();
  }

  /** Returns the entries after {@code path} in its chain of links, in that order. */
  private Set<Path> listTargets(Path path) throws IOException {
    Set<Path> targets = new LinkedHashSet<>();
    while (Files.isSymbolicLink(path)) {
      path = resolveEntry(path.resolveSibling(Files.readSymbolicLink(path)));
      if (!targets.add(path)) {
        break;
      }
    }
    return targets;
  }

  private static boolean haveSameName(Path first, Path second) {
    return Objects.equals(first.getFileName(), second.getFileName());
  }

  /** Maps each directory entry to its name without links, or else to its first name. */
  Map<Path, String> selectNames(List<String> names) throws IOException {
    Map<Path, String> namesByEntry = new LinkedHashMap<>();
    for (String name : names) {
      Path path = Path.of(name);
      Path entry = resolveEntry(path);
      if (namesByEntry.putIfAbsent(entry, name) != null
          && realRoot.resolve(root.relativize(path)).equals(entry)) {
        namesByEntry.put(entry, name);
      }
    }
    return namesByEntry;
  }

  /** Resolves the links in the directory of {@code file}, but not {@code file} itself. */
  private Path resolveEntry(Path file) throws IOException {
    Path directory = Objects.requireNonNullElse(file.getParent(), Path.of(""));
    Path realDirectory = realDirectories.get(directory);
    if (realDirectory == null) {
      realDirectory = directory.toRealPath();
      realDirectories.put(directory, realDirectory);
    }
    return realDirectory.resolve(file.getFileName());
  }
}
