package io.stagger.cli.cluster;

import io.stagger.api.StaggerException;
import io.stagger.cli.console.ClusterCommand;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeMain;
import io.stagger.coordinator.raft.MetadataBackup;
import io.stagger.coordinator.server.CoordinatorAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** {@code stagger coordinator restore}. */
@Command(
    name = "restore",
    description = {
      "Replace a stopped coordinator's metadata by a backup, and declare the restore.",
      "Run it for every coordinator, each with its own backup, before any of them starts."
    },
    footer = {
      "%nExample:",
      "  stagger coordinator restore /backups/coordinator-0 --cluster /var/lib/stagger"
    })
final class RestoreCommand extends ClusterCommand {
  private record Report(
      String restored, String dataDirectory, @Nullable String discardedDirectory) {}

  @Parameters(
      paramLabel = "BACKUP",
      description = "A copy of a data directory. It names its coordinator.")
  Path backupPath = Path.of("");

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "Default: nodes/ID/data in the cluster directory.")
  @Nullable Path dataDirectory;

  @ParentCommand CoordinatorCommand parent = new CoordinatorCommand();

  @Override
  public Integer call() throws IOException {
    if (parent.hasOptions()) {
      throw StaggerException.invalidInput(
          "the options of 'coordinator restore' must follow 'restore'");
    }
    ClusterDirectory cluster = ClusterDirectory.open(getClusterPath());
    cluster.checkUser();
    var backup = new MetadataBackup(backupPath);
    List<String> nodeIds =
        cluster.readSettings().getCoordinators().stream().map(CoordinatorAddress::id).toList();
    if (!nodeIds.contains(backup.getNodeId())) {
      throw StaggerException.invalidInput(
          "backup %s belongs to '%s', but the cluster's coordinators are %s"
              .formatted(backupPath, backup.getNodeId(), String.join(", ", nodeIds)));
    }
    List<String> ownIds =
        cluster.listNodes().stream()
            .filter(own -> own.role() == Node.Role.COORDINATOR)
            .map(Node::id)
            .toList();
    if (dataDirectory == null && !ownIds.isEmpty() && !ownIds.contains(backup.getNodeId())) {
      throw StaggerException.invalidInput(
          "backup %s belongs to '%s', but this machine runs %s; restore each coordinator from its own backup"
              .formatted(backupPath, backup.getNodeId(), String.join(", ", ownIds)));
    }
    Node node = cluster.getNode(backup.getNodeId(), Node.Role.COORDINATOR, 0);
    Path target =
        dataDirectory == null
            ? NodeMain.getDataDirectory(node, cluster.readSettings(node))
            : dataDirectory;
    Optional<String> discarded = backup.restoreTo(target).map(Path::toString);
    return printResult(
        new Report(node.id(), target.toString(), discarded.orElse(null)),
        "Restored %s in %s.%s"
            .formatted(
                node.id(),
                target,
                discarded.map(" Its earlier metadata is in %s."::formatted).orElse("")));
  }
}
