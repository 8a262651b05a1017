package io.stagger.cli.cluster;

import io.stagger.cli.console.NamedOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The coordinators' policy for the copies of blocks. */
final class ReplicationOptions extends NamedOptions {
  @Option(
      names = "--copies",
      paramLabel = "2|3",
      description =
          "The failure domains that hold each block. The coordinators add a third copy in the background. Default: 2.")
  @Nullable Integer copyCount;
}
