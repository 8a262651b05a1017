package io.stagger.cli.cluster;

import io.stagger.cli.console.NamedOptions;
import io.stagger.formats.location.FileAccess;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings of a machine's workers. */
final class WorkerOptions extends NamedOptions {
  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Workers on this machine. Default: enough to use every core.")
  @Nullable Integer workerCount;

  @Option(
      names = "--worker-threads",
      paramLabel = "T",
      description = "Compute threads of each worker. Default: 1.")
  @Nullable Integer threadCount;

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      description = "Memory of each worker, such as 4g. Default: an equal share of the machine.")
  @Nullable String memory;

  @Option(
      names = "--warm-up",
      arity = "1",
      paramLabel = "true|false",
      description =
          "Whether a new node runs small private jobs until its first real one, which is then faster. Default: if each worker has a core and 1.5 GiB.")
  @Nullable Boolean warmsUp;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description =
          "The name or address at which other machines reach this one. Default: its host name.")
  @Nullable String host;

  @Option(
      names = "--bind-host",
      paramLabel = "HOST",
      description =
          "The address on which nodes listen. Default: all, or loopback for a local cluster.")
  @Nullable String bindHost;

  @Option(
      names = "--worker-port",
      paramLabel = "PORT",
      description =
          "Worker i listens on PORT + i. Default: 7410, or free ports for a local cluster.")
  @Nullable Integer port;

  @Option(
      names = "--advertised-worker-port",
      paramLabel = "PORT",
      description =
          "Peers reach worker i at PORT + i, as through a proxy. Default: its listening port.")
  @Nullable Integer advertisedPort;

  @Option(
      names = "--failure-domain",
      paramLabel = "NAME",
      description =
          "What fails together, such as a rack. Default: the machine, or each process of a local cluster.")
  @Nullable String failureDomain;

  @Option(
      names = "--ephemeral",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description =
          "The machine may vanish with its disk. On SIGTERM, a worker hands over its work and blocks before it exits. The cluster forgets it after 2 minutes of downtime.")
  @Nullable Boolean isEphemeral;

  @Option(
      names = "--allowed-root",
      paramLabel = "PATH",
      converter = RootConverter.class,
      description =
          "A directory or s3:// prefix that jobs may read and write. Repeatable. Default: those of 'cluster init'; everything for a local cluster.")
  @Nullable List<String> allowedRoots;

  /** Makes a root independent of the working directory of a later start. */
  static final class RootConverter implements picocli.CommandLine.ITypeConverter<String> {
    @Override
    public String convert(String root) {
      return FileAccess.resolveLocation(Path.of(""), root);
    }
  }
}
