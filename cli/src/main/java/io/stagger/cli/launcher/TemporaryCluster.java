package io.stagger.cli.launcher;

import io.stagger.client.StaggerClient;
import io.stagger.coordinator.server.CoordinatorAddress;
import io.stagger.coordinator.server.CoordinatorServer;
import io.stagger.files.FileOperations;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A local cluster whose processes and files are removed on close, or when this process ends. */
public final class TemporaryCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final int DELETION_THREAD_COUNT = 8;

  private final ClusterDirectory directory;
  private final NodeLauncher launcher;
  private final TemporaryDirectory files;
  private @Nullable StaggerClient client;
  private volatile Runnable closeEmbeddedCoordinator = () -> {};

  private TemporaryCluster(int coordinatorCount) throws IOException {

    files = new TemporaryDirectory("stagger-cluster-");
    directory = ClusterDirectory.prepareLocal(files.getPath(), coordinatorCount);

    launcher = new NodeLauncher(directory, true);
    files.runBeforeDeletion(this::stopNodes);
  }

  /** Returns once the cluster accepts jobs. A sole coordinator runs inside this process. */
  public static TemporaryCluster start(int coordinatorCount, Map<String, String> settings)
      throws IOException, InterruptedException {
    return start(coordinatorCount, settings, _ -> Map.of());
  }

  /** {@code workerSettings} returns the additional settings of the worker at an index. */
  public static TemporaryCluster start(
      int coordinatorCount,
      Map<String, String> settings,
      IntFunction<Map<String, String>> workerSettings)
      throws IOException, InterruptedException {
    TemporaryCluster cluster = new TemporaryCluster(coordinatorCount);
    try {
      cluster.startNodes(coordinatorCount == 1, settings, workerSettings);
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public StaggerClient getClient() {
    return Objects.requireNonNull(client);
  }

  /** Launches an empty worker with the next index and additional {@code settings}. */
  public Node addWorker(Map<String, String> settings) throws IOException {
    int index = directory.readSettings().getWorkerCount();
    directory.updateMachineSettings(Map.of("workers", Integer.toString(index + 1)));
    Node worker = directory.getWorker(directory.readSettings(), index);
    directory.writeNodeSettings(worker, settings);
    launcher.startNodes(List.of(worker));
    return worker;
  }

  @Override
  public void close() {
    files.close();
  }

  private void startNodes(
      boolean embedCoordinator,
      Map<String, String> settings,
      IntFunction<Map<String, String>> workerSettings)
      throws IOException, InterruptedException {

    // Jobs follow the start at once, which leaves no idle time for a warm-up.
    directory.updateMachineSettings(
        new Settings(Map.of("warm-up", "false")).withOverrides(settings).values());
    List<Node> nodes = directory.listNodes();
    for (Node node : nodes) {
      if (node.role() == Node.Role.WORKER) {
        directory.writeNodeSettings(node, workerSettings.apply(node.index()));
      }
    }
    List<CoordinatorAddress> addresses = directory.readSettings().getCoordinators();
    List<Node> launched =
        launcher.launchNodes(nodes.subList(embedCoordinator ? 1 : 0, nodes.size()));
    ClusterCredentials credentials = directory.createCredentials(addresses);
    launcher.sendStartSignal(launched);

    if (embedCoordinator) {
      CoordinatorServer coordinator =
          CoordinatorServer.start(
              NodeMain.createCoordinatorConfig(
                  directory, nodes.getFirst(), directory.readSettings()));
      closeEmbeddedCoordinator = coordinator::close;
      client =
          StaggerClient.createEmbedded(
              directory.writeClientConfig(addresses, credentials), coordinator.getEmbeddedApi());
    } else {
      client = new StaggerClient(directory.writeClientConfig(addresses, credentials));
    }
    launcher.waitUntilReady(client, START_TIMEOUT);
  }

  /**
   * Deleting a gigabyte of blocks takes tenths of a second, so the nodes are removed in parallel.
   */
  private void stopNodes() throws IOException, InterruptedException, ExecutionException {
    List<Node> nodes = directory.listNodes();
    try (ExecutorService executor = Executors.newFixedThreadPool(DELETION_THREAD_COUNT)) {
      executor.execute(closeEmbeddedCoordinator);
      launcher.stopNodes(nodes);
      List<Future<?>> deletions = new ArrayList<>();
      for (Node node : nodes) {
        if (node.role() == Node.Role.WORKER) {
          deletions.add(
              executor.submit(() -> {
                FileOperations.deleteTree(node.directory());
                return node;
              }));
        }
      }
      for (Future<?> deletion : deletions) {
        deletion.get();
      }
    }
  }
}
