package io.stagger.cli.cluster;

import io.stagger.api.StaggerException;
import io.stagger.cli.console.ClusterCommand;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Settings;
import io.stagger.coordinator.server.CoordinatorAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Create the credentials and configuration of a cluster of several machines.",
      "Copy the directory to each machine, and run 'cluster start' there."
    },
    footer = {
      "%nExample:",
      "  stagger cluster init --cluster prod --coordinator-hosts host-a,host-b,host-c --allowed-root /data"
    })
final class InitCommand extends ClusterCommand {
  @Option(
      names = "--coordinator-hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The 1, 3 or 5 machines that run a coordinator.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "Coordinators serve clients on PORT, Raft on PORT + 1 and workers on PORT + 2. Default: 7400.")
  int port = 7400;

  @Option(
      names = "--allowed-root",
      paramLabel = "PATH",
      converter = WorkerOptions.RootConverter.class,
      description =
          "A directory or s3:// prefix that jobs may read and write. Repeatable. With none, clients upload and download all data.")
  List<String> allowedRoots = new ArrayList<>();

  @Mixin ReplicationOptions replicationOptions = new ReplicationOptions();

  @Override
  public Integer call() throws IOException {
    if (Set.copyOf(hosts).size() < hosts.size()
        || !hosts.stream().allMatch(host -> host.matches("[\\w.:-]+"))) {
      throw StaggerException.invalidInput(
          "--coordinator-hosts must be distinct host names or addresses, but is " + hosts);
    }
    if (port < 1 || port > 65533) {
      throw StaggerException.invalidInput("--port must be from 1 to 65533, but is " + port);
    }
    List<CoordinatorAddress> coordinators =
        IntStream.range(0, hosts.size())
            .mapToObj(index ->
                new CoordinatorAddress(
                    "coordinator-" + index, hosts.get(index), port, port + 1, port + 2))
            .toList();
    Map<String, String> settings = replicationOptions.toMap();
    settings.put("copies", Integer.toString(new Settings(settings).getCopyCount()));
    settings.put("allowed-root", String.join("\n", allowedRoots));
    ClusterDirectory cluster = ClusterDirectory.create(getClusterPath(), coordinators, settings);
    return printResult(
        Map.of("coordinators", coordinators),
        """
        Created %s. It contains the cluster's private key.
        Copy it to each machine, and run there: stagger cluster start --cluster DIR --no-wait
        A client needs only its client.json.\
        """
            .formatted(cluster.path()));
  }
}
