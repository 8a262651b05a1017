package io.stagger.formats.output;

import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.NameFilter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The list of all parts of an output on the workers, of which every machine has a copy. */
public final class OutputParts {
  /** Each line has a part's path in the output, a tab, and the host that wrote it. */
  public static final String FILE_NAME = "_GENERATION_PARTS";

  private OutputParts() {}

  /** Adds the list to an output that is not published yet. */
  public static void writeParts(
      FileAccess files, String stagingLocation, Map<String, String> hostsByPart) {
    String lines =
        hostsByPart.entrySet().stream()
            .map(part -> part.getKey() + "\t" + part.getValue())
            .sorted()
            .collect(Collectors.joining("\n"));
    try {
      OutputGenerations.writeLine(files, stagingLocation, FILE_NAME, lines);
    } catch (IOException e) {
      throw ResultWriter.createWriteError(stagingLocation, e);
    }
  }

  /**
   * Returns the host of each part of a table that {@code glob} selects, by {@link #formatPartId}.
   * Returns nothing for another directory, or for an output of an earlier release.
   *
   * @param realTable the real path of the table's directory
   * @param listedTable the path of that directory relative to the start of {@code glob}
   */
  public static Map<String, String> readSelectedParts(Path realTable, Path listedTable, String glob)
      throws IOException {
    String content =
        OutputGenerations.readIfPresent(realTable.resolveSibling(FILE_NAME)).orElse("");
    NameFilter filter = new NameFilter(glob, _ -> {});
    String prefix = realTable.getFileName() + "/";
    Map<String, String> hostsByPartId = new TreeMap<>();
    for (String line : content.lines().filter(text -> text.startsWith(prefix)).toList()) {
      String[] fields = line.substring(prefix.length()).split("\t", 2);
      if (fields.length == 2 && filter.acceptsFile(listedTable.resolve(fields[0]))) {
        hostsByPartId.put(formatPartId(realTable, Path.of(fields[0])), fields[1]);
      }
    }
    return hostsByPartId;
  }

  /** Returns an id such as {@code ranks/part-00003}, which compressing {@code file} preserves. */
  public static String formatPartId(Path realTable, Path file) {
    return realTable.getFileName() + "/" + String.valueOf(file.getFileName()).split("\\.", 2)[0];
  }
}
