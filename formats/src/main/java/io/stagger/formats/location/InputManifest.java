package io.stagger.formats.location;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.store.NameFilter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The list of all files of an input, which proves that a listing is complete. Each line has a name
 * and, optionally, a tab and the size in bytes.
 */
public final class InputManifest {
  public static final String FILE_NAME = "_MANIFEST";

  private static final Pattern LINE = Pattern.compile("\uFEFF?([^\\t]+)(?:\\t(\\d{1,18}))?");
  private static final long UNKNOWN_SIZE = -1;

  private final SortedMap<String, Long> sizesByName = new TreeMap<>();

  private InputManifest() {}

  /** Parses {@code text}. Errors name {@code source}. */
  public static InputManifest parse(String source, String text) {
    var manifest = new InputManifest();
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

  /** Returns the entries that {@code filter} accepts, under the names that a listing has. */
  InputManifest selectFiles(NameFilter filter, UnaryOperator<String> resolveName) {
    var selected = new InputManifest();
    sizesByName.forEach((name, size) -> {
      Path path = Path.of(name).normalize();
      if (path.isAbsolute() || path.startsWith("..")) {
        throw StaggerException.invalidInput(
            "the names in %s must be relative to its directory and below it, but one is %s"
                .formatted(resolveName.apply(FILE_NAME), name));
      }
      if (filter.acceptsFile(path)) {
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

  /** Throws unless {@code files} are exactly the files of this manifest. */
  public void checkFiles(List<InputFile> files) {
    Optional<String> missing =
        describeMissingFiles(
            files.stream().collect(Collectors.toMap(InputFile::name, InputFile::size)));
    if (missing.isPresent()) {
      throw StaggerException.invalidInput(missing.get());
    }
  }

  /** Says which files are not in {@code listedSizes}. Throws if a listed file does not match. */
  public Optional<String> describeMissingFiles(Map<String, Long> listedSizes) {
    listedSizes.forEach((name, size) -> {
      Long expectedSize = sizesByName.get(name);
      if (expectedSize == null) {
        throw StaggerException.invalidInput(
            "%s is not in the input's %s, which must list the files of all machines"
                .formatted(name, FILE_NAME));
      }
      if (expectedSize != UNKNOWN_SIZE && !expectedSize.equals(size)) {
        throw StaggerException.invalidInput(
            "%s has %d bytes, but the input's %s says %d"
                .formatted(name, size, FILE_NAME, expectedSize));
      }
    });
    List<String> missing =
        sizesByName.keySet().stream().filter(name -> !listedSizes.containsKey(name)).toList();
    return missing.stream()
        .findFirst()
        .map(name ->
            "the input lacks %d of the %d files in its %s, such as %s"
                .formatted(missing.size(), sizesByName.size(), FILE_NAME, name));
  }
}
