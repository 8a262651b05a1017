package io.stagger.testing.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** The sorted {@code id<TAB>value} lines of an exported table. */
record TableRows(List<String> lines) {
  static TableRows read(Path directory) throws IOException {
    List<String> lines = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        lines.addAll(
            file.toString().endsWith(".parquet")
                ? ParquetFiles.readLines(file)
                : Files.readAllLines(file));
      }
    }
    lines.sort(null);
    return new TableRows(lines);
  }

  static long parseId(String line) {
    return Long.parseLong(line.substring(0, line.indexOf('\t')));
  }

  static double parseValue(String line) {
    return Double.parseDouble(line.substring(line.indexOf('\t')));
  }

  String computeDigest(MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest(String.join("\n", lines).getBytes(UTF_8)));
  }
}
