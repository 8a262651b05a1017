package io.stagger.benchmarks.machines;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A checkout or installation of Stagger, with additional options of {@code cluster start}. */
record Build(String label, Path home, List<String> startOptions) {
  static Build getCurrent() {
    return new Build("this", Path.of(System.getProperty("stagger.home")), List.of());
  }

  /** Returns {@code overrides}, after those of {@code defaults} whose names they lack. */
  static List<String> mergeOptions(List<String> defaults, List<String> overrides) {
    List<String> names = overrides.stream().map(option -> option.split("=", 2)[0]).toList();
    return Stream.concat(
            defaults.stream().filter(option -> !names.contains(option.split("=", 2)[0])),
            overrides.stream())
        .toList();
  }

  ProcessBuilder createCommand(List<String> arguments, List<String> options) {
    var builder = new ProcessBuilder(home.resolve("bin/stagger").toString());
    builder.command().addAll(arguments);
    builder.command().addAll(options);
    return builder;
  }
}
