package io.stagger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stagger.client.model.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Arrays;

/** The exit code and the one JSON document of a command that ran in this process. */
record CommandResult(int exitCode, JsonNode json) {
  /** Runs {@code commandLine}, in which each {@code @} stands for {@code directory}. */
  static CommandResult runCommand(Path directory, String commandLine) throws IOException {
    String[] arguments = (commandLine + " --json").split(" ", -1);
    Arrays.setAll(arguments, index -> arguments[index].replace("@", directory + "/"));
    PrintStream original = System.out;
    var output = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      return new CommandResult(
          Main.runCommand(arguments), Json.parseStrictly(output.toByteArray(), JsonNode.class));
    } finally {
      System.setOut(original);
    }
  }

  JsonNode requireSuccess() {
    assertThat(exitCode).as("%s", json).isZero();
    return json;
  }

  void requireError(int expectedExitCode, String expectedText) {
    assertThat(json.at("/error/message").asText()).contains(expectedText);
    assertThat(exitCode).isEqualTo(expectedExitCode);
  }
}
