package io.stagger.benchmarks;

import io.stagger.client.model.Json;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the JSON files that a command's arguments name. */
public final class JsonFiles {
  private JsonFiles() {}

  /** Throws an input error that names {@code file} if it is unreadable or malformed. */
  public static <T> T readJson(Path file, Class<T> type) {
    try {
      return Json.parse(Files.readAllBytes(file), type);
    } catch (IOException e) {
      throw InputFile.createReadError(file.toString(), e);
    }
  }
}
