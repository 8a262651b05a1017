package io.stagger.benchmarks.profile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Follows log files, and selects their warnings, errors and stack traces at a bounded rate. */
final class LogTail {
  private static final int MAX_BURST_LINES = 300;
  private static final int MAX_LINE_LENGTH = 400;

  private final Map<Path, Long> offsets = new HashMap<>();
  private int availableLineCount = MAX_BURST_LINES;
  private int omittedLineCount;

  /** Returns the new complete lines. After a burst, each call returns one, and counts the rest. */
  List<String> readLines(Path file) throws IOException {
    List<String> selected = new ArrayList<>();
    availableLineCount = Math.min(MAX_BURST_LINES, availableLineCount + 1);
    for (String line : readNewText(file).lines().toList()) {
      if (line.contains("] INFO ") || line.contains("] DEBUG ")) {
        continue;
      }
      if (availableLineCount == 0) {
        omittedLineCount++;
        continue;
      }
      availableLineCount--;
      selected.add(line.substring(0, Math.min(MAX_LINE_LENGTH, line.length())));
    }
    if (omittedLineCount > 0) {
      selected.add("(%d lines omitted)".formatted(omittedLineCount));
      omittedLineCount = 0;
    }
    return selected;
  }

  private String readNewText(Path file) throws IOException {
    long offset = offsets.getOrDefault(file, 0L);
    long size = file.toFile().length();
    if (size < offset) {
      // The file was rotated or belongs to a new cluster.
      offset = 0;
    }
    int length = 0;
    byte[] bytes = {};
    if (size > offset) {
      try (InputStream input = Files.newInputStream(file)) {
        input.skipNBytes(offset);
        bytes = input.readAllBytes();
      }
      length = bytes.length;
      while (length > 0 && bytes[length - 1] != '\n') {
        length--;
      }
    }
    offsets.put(file, offset + length);
    return new String(bytes, 0, length, UTF_8);
  }
}
