package io.stagger.cli.cluster;

import io.stagger.api.StaggerException;
import io.stagger.cli.console.ClusterCommand;
import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.console.NamedOptions;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeMain;
import io.stagger.cli.logging.LogConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stagger coordinator}. */
@Command(
    name = "coordinator",
    description = {
      "Run one coordinator in the foreground.",
      "On an empty data directory it replaces the coordinator that had its id."
    },
    footer = {"%nExample:", "  stagger coordinator --cluster /var/lib/stagger --id coordinator-0"},
    subcommands = RestoreCommand.class)
public final class CoordinatorCommand extends ClusterCommand {
  static final class Options extends NamedOptions {
    @Option(
        names = "--data-directory",
        paramLabel = "DIR",
        description = "Default: nodes/ID/data in the cluster directory.")
    @Nullable Path dataDirectory;

    @Option(
        names = "--force-vote",
        description =
            "Vote without comparing logs with coordinators that are down. Entries that only they hold are lost.")
    @Nullable Boolean forceVote;
  }

  // A required option would also be required before a subcommand.
  @Option(names = "--id", paramLabel = "ID", description = "Required. Such as coordinator-0.")
  @Nullable String nodeId;

  @Mixin Options options = new Options();

  boolean hasOptions() {
    return nodeId != null || clusterOption != null || !options.toMap().isEmpty();
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodeId == null) {
      throw StaggerException.invalidInput(
          "the option --id is required, such as --id coordinator-0");
    }
    System.setProperty(LogConfiguration.LEVEL_PROPERTY, "info");
    ClusterDirectory cluster = ClusterDirectory.open(getClusterPath());
    Node node = cluster.getNode(nodeId, Node.Role.COORDINATOR, 0);
    NodeMain.runCoordinator(
        cluster, node, cluster.readSettings(node).withOverrides(options.toMap()));
    return ExitCodes.SUCCESS;
  }
}
