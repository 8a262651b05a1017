package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import java.util.Locale;
import java.util.Map;

/** The file format of a result's tables. Arrays are always {@code .npy} files. */
public enum OutputFormat {
  TSV,
  PARQUET;

  /** Reads the option {@code format}. */
  public static OutputFormat parse(Map<String, String> options) {
    String name = options.getOrDefault(ExportOptions.FORMAT, TSV.getExtension());
    for (OutputFormat format : values()) {
      if (format.getExtension().equals(name)) {
        return format;
      }
    }
    throw StaggerException.invalidInput(
        "the output format must be 'tsv' or 'parquet', but is '%s'".formatted(name));
  }

  String getExtension() {
    return name().toLowerCase(Locale.ROOT);
  }
}
