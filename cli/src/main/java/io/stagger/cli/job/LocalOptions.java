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
          "With --local: the worker processes that share the cores. Default: one for every 4 cores, at least 2.")
  @Nullable Integer workerCount;

  @Option(
      names = "--worker-java-option",
      paramLabel = "OPTION",
      description = "With --local: an additional JVM option for workers. Repeatable.")
  @Nullable List<String> javaOptions;
}
