package io.stagger.formats.output;

import io.stagger.formats.file.Compression;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.NameFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  /** The sizes of the listed files, grouped by their paths without extensions. */
  private final Map<Path, Map<Path, Long>> sizesByStem = new HashMap<>();

  /** {@code sizesByName} has the files and aliases that {@code glob} selects below {@code root}. */
  public OutputParts(Path root, String glob, Map<String, Long> sizesByName) {
    this.root = root;
    filter = new NameFilter(glob, _ -> {});
    sizesByName.forEach((name, size) -> {
      Path file = Path.of(name);
      sizesByStem.computeIfAbsent(removeExtensions(file), _ -> new HashMap<>()).put(file, size);
    });
  }

  static String formatLine(String partName, String host, long size) {
    return partName + "\t" + host + "\t" + size;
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
   * @param directory a directory that the listing has entered, whose real path is {@code realPath}
   */
  public Comparison compareDirectory(Path directory, Path realPath) throws IOException {
    var comparison = new Comparison(new TreeSet<>(), new TreeMap<>());
    for (Matcher line : readLines(realPath.resolveSibling(FILE_NAME))) {
      if (realPath.endsWith(line.group("table"))) {
        comparePart(directory, line, comparison);
      }
    }
    Map<String, List<Matcher>> linesByTable =
        readLines(realPath.resolve(FILE_NAME)).stream()
            .collect(Collectors.groupingBy(line -> line.group("table")));
    for (var entry : linesByTable.entrySet()) {
      Path table = directory.resolve(entry.getKey());
      if (!Files.isDirectory(table)
          && !isTableRenamed(realPath, linesByTable.keySet(), entry.getValue())) {
        entry.getValue().forEach(line -> comparePart(table, line, comparison));
      }
    }
    return comparison;
  }

  /**
   * Returns whether a directory outside {@code tableNames} has one of the parts in {@code lines}.
   */
  private static boolean isTableRenamed(Path output, Set<String> tableNames, List<Matcher> lines)
      throws IOException {
    try (Stream<Path> entries = Files.list(output)) {
      return entries
          .filter(
              entry -> Files.isDirectory(entry) && tableNames.stream().noneMatch(entry::endsWith))
          .flatMap(entry -> lines.stream().flatMap(line -> listPartPaths(entry, line).stream()))
          .anyMatch(Files::exists);
    }
  }

  /** Returns the path of a part as it was written, and then with each compression suffix. */
  private static List<Path> listPartPaths(Path table, Matcher line) {
    return Stream.concat(Stream.of(""), Compression.SUFFIXES.stream())
        .map(suffix -> table.resolve(line.group("name") + suffix))
        .toList();
  }

  private static List<Matcher> readLines(Path file) throws IOException {
    return OutputGenerations.readIfPresent(file)
        .orElse("")
        .lines()
        .map(LINE::matcher)
        .filter(Matcher::matches)
        .toList();
  }

  private void comparePart(Path table, Matcher line, Comparison comparison) {
    List<Path> candidates = listPartPaths(table, line);
    Path part = candidates.getFirst();
    if (candidates.stream().noneMatch(this::isSelected)) {
      return;
    }
    long size = line.group("size") == null ? 0 : Long.parseLong(line.group("size"));
    Path stem = removeExtensions(part);
    boolean isListed =
        sizesByStem.getOrDefault(stem, Map.of()).entrySet().stream()
            .anyMatch(file -> canContainPart(file.getKey(), file.getValue(), size));
    // A glob such as *.gz excludes a part that exists with another extension.
    boolean isExcluded =
        !isListed
            && !isSelected(part)
            && candidates.stream().anyMatch(file -> !isSelected(file) && Files.exists(file));
    String partId = line.group("table") + "/" + stem.getFileName();
    if (isListed || isExcluded) {
      comparison.foundParts().add(partId);
    } else {
      comparison.hostsByMissingPart().put(partId, line.group("host"));
    }
  }

  private static boolean canContainPart(Path file, long fileSize, long partSize) {
    // The reader detects the truncation of a compressed part, but reads an empty file as no rows.
    return fileSize >= partSize || (fileSize > 0 && Compression.hasSuffix(file.toString()));
  }

  private boolean isSelected(Path file) {
    return filter.acceptsFile(root.relativize(file));
  }

  /** Returns the stem of {@code file}, which compression preserves. */
  public static Path removeExtensions(Path file) {
    return file.resolveSibling(String.valueOf(file.getFileName()).split("\\.", 2)[0]);
  }
}
