package io.stagger.benchmarks.profile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/**
 * Appends each machine's lines to {@code recordings/NAME.tsv.gz}. It writes complete gzip members,
 * so the files are readable during a run and after a crash.
 */
public final class RecordingFiles implements Closeable {
  static final String DIRECTORY_NAME = "recordings";
  static final String SUFFIX = ".tsv.gz";

  private static final int MEMBER_CHARS = 8 << 10;

  private final Path directory;
  private final Map<String, StringBuilder> pendingText = new HashMap<>();

  public RecordingFiles(Path resultDirectory) {
    directory = resultDirectory.resolve(DIRECTORY_NAME);
  }

  public synchronized void writeLine(String machineName, String line) throws IOException {
    StringBuilder text = pendingText.computeIfAbsent(machineName, _ -> new StringBuilder());
    if (text.append(line).append('\n').length() >= MEMBER_CHARS) {
      writeMember(machineName);
    }
  }

  public synchronized void flushLines() throws IOException {
    for (String machineName : pendingText.keySet().toArray(String[]::new)) {
      writeMember(machineName);
    }
  }

  @Override
  public void close() throws IOException {
    flushLines();
  }

  private void writeMember(String machineName) throws IOException {
    Path file = Files.createDirectories(directory).resolve(machineName + SUFFIX);
    try (OutputStream output =
        new GZIPOutputStream(
            Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND),
            MEMBER_CHARS)) {
      output.write(String.valueOf(pendingText.remove(machineName)).getBytes(UTF_8));
    }
  }
}
