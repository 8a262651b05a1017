package io.stagger.cli.cluster;

import io.stagger.cli.console.ClusterCommand;
import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.ForegroundWorker;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeMain;
import io.stagger.cli.launcher.Settings;
import io.stagger.cli.logging.LogConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stagger worker}. */
@Command(
    name = "worker",
    description = {
      "Run one worker in the foreground.",
      "Unless --workers says otherwise, it uses all cores and memory of the machine or container."
    },
    footer = {
      "%nExample:",
      "  stagger worker --cluster /var/lib/stagger --host host-a --worker-threads 8"
    })
public final class WorkerCommand extends ClusterCommand {
  @Option(
      names = "--index",
      paramLabel = "I",
      description = "The worker's number on this machine, which sets its id and port. Default: 0.")
  int index;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "Default: nodes/ID/data in the cluster directory.")
  @Nullable Path dataDirectory;

  @Mixin WorkerOptions options = new WorkerOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.setProperty(LogConfiguration.LEVEL_PROPERTY, "info");
    ClusterDirectory cluster = ClusterDirectory.open(getClusterPath());
    Map<String, String> overrides = options.toMap();
    if (dataDirectory != null) {
      overrides.put("data-directory", dataDirectory.toString());
    }
    Node node = cluster.getWorker(cluster.readSettings().withOverrides(overrides), index);
    Settings settings =
        ForegroundWorker.addDefaults(cluster.readSettings(node).withOverrides(overrides));
    if (ForegroundWorker.isSizingRun()) {
      ForegroundWorker.writeJvmOptions(settings);
      return ExitCodes.SUCCESS;
    }
    NodeMain.runWorker(cluster, node, settings);
    return ExitCodes.SUCCESS;
  }
}
