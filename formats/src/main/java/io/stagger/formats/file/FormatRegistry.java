package io.stagger.formats.file;

import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;

/** The providers of {@link FileFormat}, in the order of their service file. */
final class FormatRegistry {
  static final List<FileFormat> FORMATS =
      ServiceLoader.load(FileFormat.class, FileFormat.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .toList();

  private FormatRegistry() {}

  static FileFormat detectFormat(String fileName, int magic) {
    String name = Compression.removeSuffix(fileName).toLowerCase(Locale.ROOT);
    return FORMATS.stream()
        .filter(format -> format.matchesFile(name, magic))
        .findFirst()
        .orElseThrow();
  }
}
