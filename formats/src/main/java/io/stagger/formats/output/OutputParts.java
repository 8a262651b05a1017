package io.stagger.formats.output;

import io.stagger.formats.file.Compression;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.NameFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares a listing with the list of all parts of an output on the workers, of which every machine
 * has a copy.
 */
public final class OutputParts {
  /** Each line has a part's path in the output, the host that wrote it, and its size in bytes. */
  public static final String FILE_NAME = "_GENERATION_PARTS";

  private static final Pattern LINE =
      Pattern.compile("(?<table>[^/\t]+)/(?<name>[^/\t]+)\t(?<host>[^\t]*)(\t(?<size>\\d{1,18}))?");

  /**
   * The selected parts, by ids such as {@code ranks/part-00003}, which compression preserves.
   *
   * @param hostsByMissingPart the host that wrote each part that is absent or truncated here
   */
  public record Comparison(
      Set<String> foundParts, NavigableMap<String, String> hostsByMissingPart) {}

  private final Path root;
  private final NameFilter filter;

  /** The sizes of the listed files, grouped by their paths without a compression suffix. */
  private final Map<Path, Map<Path, Long>> sizesByPart = new HashMap<>();

  /** {@code sizesByName} has the files and aliases that {@code glob} selects below {@code root}. */
  public OutputParts(Path root, String glob, Map<String, Long> sizesByName) {
    this.root = root;
    filter = new NameFilter(glob, _ -> {});
    sizesByName.forEach((name, size) ->
        sizesByPart
            .computeIfAbsent(Path.of(Compression.removeSuffix(name)), _ -> new HashMap<>())
            .put(Path.of(name), size));
  }

  /**
   * Returns the real path of {@code directory}, except for a table that was moved out of its output
   * and linked back: the path of that link leads to the list.
   */
  public static Path resolveDirectory(Path directory) throws IOException {
    Path realPath = directory.toRealPath();
    Path path = directory.toAbsolutePath();
    while (Files.isSymbolicLink(path) && !Files.exists(realPath.resolveSibling(FILE_NAME))) {
      Path link = path.resolveSibling("").toRealPath().resolve(path.getFileName());
      if (readLinesByTable(link.resolveSibling("")).keySet().stream().anyMatch(link::endsWith)) {
        return link;
      }
      path = link.resolveSibling(Files.readSymbolicLink(link));
    }
    return realPath;
  }

  static String formatLine(String partName, String host, long size) {
    return partName + "\t" + host + "\t" + size;
  }

  /** Lists the distinct hosts that {@code lines} name. */
  public static List<String> listHosts(Collection<String> lines) {
    return lines.stream()
        .map(LINE::matcher)
        .filter(Matcher::matches)
        .map(line -> line.group("host"))
        .distinct()
        .toList();
  }

  /** Adds the list to an output that is not published yet. */
  public static void writeParts(FileAccess files, String stagingLocation, List<String> lines) {
    try {
      OutputGenerations.writeLine(files, stagingLocation, FILE_NAME, String.join("\n", lines));
    } catch (IOException e) {
      throw ResultWriter.createWriteError(stagingLocation, e);
    }
  }

  /**
   * Compares the parts of a table, or those of an output's deleted tables. The result is empty for
   * another directory, and for an output of an earlier release.
   *
   * @param directory a directory that the listing has entered, which {@link #resolveDirectory}
   *     resolves to {@code realPath}
   */
  public Comparison compareDirectory(Path directory, Path realPath) throws IOException {
    var comparison = new Comparison(new TreeSet<>(), new TreeMap<>());
    for (var entry : readLinesByTable(realPath.resolveSibling("")).entrySet()) {
      // The table may be a link to a sibling.
      Path table = realPath.resolveSibling(entry.getKey());
      if (Files.isDirectory(table) && Files.isSameFile(table, realPath)) {
        entry.getValue().forEach(line -> comparePart(directory, line, comparison));
      }
    }
    for (var entry : readLinesByTable(realPath).entrySet()) {
      Path table = directory.resolve(entry.getKey());
      if (!Files.isDirectory(table)) {
        entry.getValue().forEach(line -> comparePart(table, line, comparison));
      }
    }
    return comparison;
  }

  /** Returns the path of a part as it was written, and then with each compression suffix. */
  private static List<Path> listPartPaths(Path table, Matcher line) {
    return Stream.concat(Stream.of(""), Compression.SUFFIXES.stream())
        .map(suffix -> table.resolve(line.group("name") + suffix))
        .toList();
  }

  private static Map<String, List<Matcher>> readLinesByTable(Path output) throws IOException {
    return OutputGenerations.readIfPresent(output.resolve(FILE_NAME))
        .orElse("")
        .lines()
        .map(LINE::matcher)
        .filter(Matcher::matches)
        .collect(Collectors.groupingBy(line -> line.group("table")));
  }

  private void comparePart(Path table, Matcher line, Comparison comparison) {
    List<Path> candidates = listPartPaths(table, line);
    Path part = candidates.getFirst();
    if (candidates.stream().noneMatch(this::isSelected)) {
      return;
    }
    long size = line.group("size") == null ? 0 : Long.parseLong(line.group("size"));
    boolean isListed =
        sizesByPart.getOrDefault(part, Map.of()).entrySet().stream()
            .anyMatch(file -> canContainPart(file.getKey(), file.getValue(), size));
    // A glob such as *.gz excludes a part that exists with another extension.
    boolean isExcluded =
        !isListed
            && !isSelected(part)
            && candidates.stream().anyMatch(file -> !isSelected(file) && Files.exists(file));
    String partId = line.group("table") + "/" + removeExtensions(part).getFileName();
    if (isListed || isExcluded) {
      comparison.foundParts().add(partId);
    } else {
      comparison.hostsByMissingPart().put(partId, line.group("host"));
    }
  }

  private static boolean canContainPart(Path file, long fileSize, long partSize) {
    // A part that was truncated before its compression is a valid file for the reader.
    return Compression.hasSuffix(file.toString())
        ? Compression.hasContentBytes(file, partSize)
        : fileSize >= partSize;
  }

  private boolean isSelected(Path file) {
    return filter.acceptsFile(root.relativize(file));
  }

  /** Returns the stem of {@code file}, which compression preserves. */
  public static Path removeExtensions(Path file) {
    return file.resolveSibling(String.valueOf(file.getFileName()).split("\\.", 2)[0]);
  }
}
