package io.stagger.cli.console;

import io.stagger.api.StaggerException;
import io.stagger.client.ClientConfig;
import io.stagger.client.StaggerClient;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that takes {@code --cluster}. */
public abstract class ClusterCommand extends BaseCommand {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      order = 900,
      description = "The cluster directory. Default: the variable STAGGER_CLUSTER.")
  protected @Nullable Path clusterOption;

  protected final Path getClusterPath() {
    if (clusterOption != null) {
      return clusterOption;
    }
    String variable = System.getenv("STAGGER_CLUSTER");
    if (variable == null || variable.isEmpty()) {
      throw StaggerException.invalidInput(
          "no cluster is named: pass --cluster DIR or set STAGGER_CLUSTER (jobs also take --local)");
    }
    return Path.of(variable);
  }

  protected final StaggerClient createClient() {
    var client = new StaggerClient(ClientConfig.read(getClusterPath()));
    client.setWaitListener(
        reason -> System.err.printf("%nWaiting: %s%n", TextFormat.escapeControls(reason)));
    return client;
  }
}
