package io.stagger.benchmarks.profile;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads files of {@code /proc}. That of an ended process or an absent feature is empty. */
final class ProcFiles {
  /** Linux reports CPU time in ticks of this length on every architecture. */
  static final int TICK_MILLIS = 10;

  private static final Path ROOT = Path.of("/proc");
  private static final Pattern SPACES = Pattern.compile("\\s+");

  /** The fields of a process's {@code stat}. */
  record ProcessStat(long parentId, long majorFaults, long userTicks, long systemTicks) {}

  private ProcFiles() {}

  static String readText(String path) {
    try {
      return Files.readString(ROOT.resolve(path));
    } catch (IOException e) {
      return "";
    }
  }

  /** Returns the fields of each line. */
  static List<String[]> readRows(String path) {
    return readText(path).lines().map(ProcFiles::splitFields).toList();
  }

  static String[] splitFields(String line) {
    return SPACES.split(line.strip(), -1);
  }

  /** Returns the text after the colon of the first line that starts with {@code key}. */
  static String findValue(String text, String key) {
    return text.lines()
        .filter(line -> line.startsWith(key))
        .map(line -> line.substring(line.indexOf(':') + 1).strip())
        .findFirst()
        .orElse("");
  }

  /** Returns a field in kB as MiB, or 0 if {@code text} lacks it. */
  static long findMib(String text, String key) {
    String value = findValue(text, key + ":");
    return value.isEmpty() ? 0 : Long.parseLong(splitFields(value)[0]) / 1024;
  }

  /** Lists the process or thread ids in {@code directory}. */
  static List<String> listIds(String directory) {
    String[] names = ROOT.resolve(directory).toFile().list();
    return names == null
        ? List.of()
        : Stream.of(names).filter(name -> Character.isDigit(name.charAt(0))).toList();
  }

  static Optional<ProcessStat> readStat(String processId) {
    String text = readText(processId + "/stat");
    if (text.isEmpty()) {
      return Optional.empty();
    }
    String[] fields = splitFields(text.substring(text.lastIndexOf(')') + 1));
    return Optional.of(
        new ProcessStat(
            Long.parseLong(fields[1]),
            Long.parseLong(fields[9]),
            Long.parseLong(fields[11]),
            Long.parseLong(fields[12])));
  }
}
