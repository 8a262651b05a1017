package io.stagger.cli.job;

import io.stagger.cli.console.NamedOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Overrides for the temporary cluster of {@code --local}. */
final class LocalOptions extends NamedOptions {
  @Option(
      names = "--workers",
      paramLabel = "N",
      description =
          "With --local: the workers that share the cores. Default: one for every 8 cores, at least 2.")
  @Nullable Integer workerCount;

  @Option(
      names = "--worker-java-option",
      paramLabel = "OPTION",
      description =
          "With --local: run the workers in JVMs of their own, with this option. Repeatable.")
  @Nullable List<String> javaOptions;
}
