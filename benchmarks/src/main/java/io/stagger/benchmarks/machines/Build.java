package io.stagger.benchmarks.machines;

import java.nio.file.Path;
import java.util.List;

/** A checkout or installation of Stagger, with additional options of {@code cluster start}. */
record Build(String label, Path home, List<String> startOptions) {
  static Build getCurrent() {
    return new Build("this", Path.of(System.getProperty("stagger.home")), List.of());
  }

  ProcessBuilder createCommand(List<String> arguments, List<String> options) {
    var builder = new ProcessBuilder(home.resolve("bin/stagger").toString());
    builder.command().addAll(arguments);
    builder.command().addAll(options);
    return builder;
  }
}
