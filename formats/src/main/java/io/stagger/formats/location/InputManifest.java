package io.stagger.formats.location;

import io.stagger.api.StaggerException;
import io.stagger.formats.store.NameFilter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The list of all files of an input, which proves that a listing is complete. Each line has a name
 * and, optionally, a tab and the size in bytes.
 */
public final class InputManifest {
  public static final String FILE_NAME = NameFilter.MANIFEST_NAME;

  private static final Pattern LINE = Pattern.compile("\uFEFF?([^\\t]+)(?:\\t(\\d{1,18}))?");
  private static final long UNKNOWN_SIZE = -1;

  private final NavigableMap<String, Long> sizesByName = new TreeMap<>();

  /** Names the manifest in messages. */
  private final String fileName;

  private InputManifest(String fileName) {
    this.fileName = fileName;
  }

  /** Throws if {@link #parse} could not read a name back. */
  static InputManifest of(Map<String, Long> sizesByName) {
    for (String name : sizesByName.keySet()) {
      if (name.matches("(?s)\uFEFF.*|.*[\\t\\n\\r].*")) {
        throw StaggerException.invalidInput(
            "a manifest cannot list '%s', whose name has a tab, a line break or a byte order mark; rename the file"
                .formatted(name));
      }
    }
    var manifest = new InputManifest(FILE_NAME);
    manifest.sizesByName.putAll(sizesByName);
    return manifest;
  }

  /** Returns the union of {@code manifests}, which are keyed by location and must be disjoint. */
  static InputManifest mergeManifests(String fileName, Map<String, InputManifest> manifests) {
    var union = new InputManifest(fileName);
    Map<String, String> locationsByName = new HashMap<>();
    manifests.forEach((location, manifest) -> {
      for (String name : manifest.sizesByName.keySet()) {
        String other = locationsByName.put(name, location);
        // One surviving file would satisfy both manifests.
        if (other != null) {
          throw StaggerException.invalidInput(
              "%s and %s both list %s; give each shard its own file names, and write its manifest before you copy other shards to its directory"
                  .formatted(other, location, name));
        }
      }
      union.sizesByName.putAll(manifest.sizesByName);
    });
    return union;
  }

  /** Parses {@code text}. Errors name {@code source}. */
  public static InputManifest parse(String source, String text) {
    var manifest = new InputManifest(FILE_NAME);
    for (String line : text.lines().filter(candidate -> !candidate.isBlank()).toList()) {
      Matcher fields = LINE.matcher(line);
      if (!fields.matches()) {
        throw StaggerException.invalidInput(
            "%s must have lines of NAME or NAME<TAB>BYTES, but has '%.200s'"
                .formatted(source, line));
      }
      manifest.sizesByName.put(
          fields.group(1),
          fields.group(2) == null ? UNKNOWN_SIZE : Long.parseLong(fields.group(2)));
    }
    return manifest;
  }

  /**
   * Returns the entries that {@code filter} accepts, under the names that a listing of {@code root}
   * has. The manifest lies in {@code directory}, which is relative to {@code root}.
   */
  InputManifest selectFiles(NameFilter filter, String root, Path directory) {
    UnaryOperator<String> resolveName =
        name -> FileAccess.resolveName(root, directory.resolve(name).toString());
    var selected = new InputManifest(fileName);
    sizesByName.forEach((name, size) -> {
      Path path = Path.of(name).normalize();
      if (path.isAbsolute() || path.startsWith("..")) {
        throw StaggerException.invalidInput(
            "the names in %s must be relative to its directory and below it, but one is %s"
                .formatted(resolveName.apply(FILE_NAME), name));
      }
      if (filter.acceptsFile(directory.resolve(path))) {
        selected.sizesByName.put(resolveName.apply(path.toString()), size);
      }
    });
    return selected;
  }

  /** Returns the canonical text, which {@link #parse} reads. */
  public String formatText() {
    StringBuilder text = new StringBuilder();
    sizesByName.forEach((name, size) ->
        text.append(name).append(size == UNKNOWN_SIZE ? "" : "\t" + size).append('\n'));
    return text.toString();
  }

  boolean containsFile(String name) {
    return sizesByName.containsKey(name);
  }

  /** Throws if the manifest states another size for the file {@code name}. */
  void checkSize(String name, long size) {
    long expectedSize = sizesByName.getOrDefault(name, UNKNOWN_SIZE);
    if (expectedSize != UNKNOWN_SIZE && expectedSize != size) {
      throw StaggerException.invalidInput(
          "%s has %d bytes, but the input's %s says %d"
              .formatted(name, size, fileName, expectedSize));
    }
  }

  /**
   * Says which files are absent. Throws if a present file does not match.
   *
   * @param aliasSizes the second names of listed files, which the manifest may have or omit
   */
  Optional<String> describeMissingFiles(
      Map<String, Long> listedSizes, Map<String, Long> aliasSizes) {
    for (String name : listedSizes.keySet()) {
      if (!sizesByName.containsKey(name)) {
        throw StaggerException.invalidInput(
            "%s is not in the input's %s, which must list the files of all machines"
                .formatted(name, fileName));
      }
    }
    List<String> missing = new ArrayList<>();
    for (String name : sizesByName.keySet()) {
      Long size = listedSizes.getOrDefault(name, aliasSizes.get(name));
      if (size == null) {
        missing.add(name);
      } else {
        checkSize(name, size);
      }
    }
    return missing.stream()
        .findFirst()
        .map(name ->
            "the input lacks %d of the %d files in its %s, such as %s"
                .formatted(missing.size(), sizesByName.size(), fileName, name));
  }
}
