package io.stagger.formats.file;

import java.nio.ByteBuffer;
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

  static FileFormat detectFormat(String fileName, ByteBuffer head) {
    String name = normalizeName(fileName);
    return FORMATS.stream()
        .filter(format -> format.matchesFile(name, head))
        .findFirst()
        .orElseThrow();
  }

  /** Returns whether {@code fileName} states a format whose content starts with a magic number. */
  static boolean predictsMagic(String fileName) {
    return FORMATS.stream().anyMatch(format -> format.predictsMagic(normalizeName(fileName)));
  }

  static String normalizeName(String fileName) {
    return Compression.removeSuffix(fileName).toLowerCase(Locale.ROOT);
  }
}
