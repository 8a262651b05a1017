package io.stagger.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs {@code bin/stagger}, whose JVM options a command in the test's process does not have. */
final class Launcher {
  /** The checkout, or the unpacked archive that {@code bin/check-package} names. */
  static final String INSTALLATION =
      System.getProperty("stagger.installation", System.getProperty("stagger.home"));

  record Result(int exitCode, String standardOutput, String standardError) {
    JsonNode parseJson() throws IOException {
      return Json.parseStrictly(standardOutput.getBytes(UTF_8), JsonNode.class);
    }

    Result requireSuccess() {
      assertThat(exitCode).as("%s%s", standardOutput, standardError).isZero();
      return this;
    }
  }

  private Launcher() {}

  /** Runs the space-separated {@code arguments} in {@code directory}. */
  static Result runCommand(Path directory, String arguments) throws IOException {
    return runCommand(directory, buildCommand(directory, arguments));
  }

  /** Runs {@code command}, and keeps its output in files in {@code directory}. */
  static Result runCommand(Path directory, ProcessBuilder command) throws IOException {
    Path output = Files.createTempFile(directory, ".stdout", null);
    Path error = Files.createTempFile(directory, ".stderr", null);
    Process process = command.redirectOutput(output.toFile()).redirectError(error.toFile()).start();
    int exitCode = process.onExit().join().exitValue();
    return new Result(exitCode, Files.readString(output), Files.readString(error));
  }

  static ProcessBuilder buildCommand(Path directory, String arguments) {
    var builder = new ProcessBuilder(INSTALLATION + "/bin/stagger").directory(directory.toFile());
    builder.command().addAll(List.of(arguments.split(" ", -1)));
    builder.environment().put("STAGGER_SKIP_CDS", "1");
    return builder;
  }
}
