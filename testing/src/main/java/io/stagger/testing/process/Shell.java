package io.stagger.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;

/** Runs the system programs that inject faults. */
final class Shell {
  private Shell() {}

  /** Runs {@code script} with {@code arguments} as $1, $2 and so on, and returns its output. */
  static String runScript(String script, Object... arguments) throws IOException {
    var builder = new ProcessBuilder("sh", "-ec", script, "sh").redirectErrorStream(true);
    Arrays.stream(arguments).map(Object::toString).forEach(builder.command()::add);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(
          "%s exited with code %d: %s".formatted(builder.command(), exitCode, output));
    }
    return output;
  }
}
