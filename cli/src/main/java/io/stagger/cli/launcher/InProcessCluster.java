package io.stagger.cli.launcher;

import io.stagger.client.StaggerClient;
import io.stagger.coordinator.server.CoordinatorAddress;
import io.stagger.coordinator.server.TransientCoordinator;
import io.stagger.files.FileOperations;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.security.ClusterCredentials;
import io.stagger.worker.server.WorkerConfig;
import io.stagger.worker.server.WorkerServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster of {@code --local}: a coordinator and workers in this JVM, with their blocks in a
 * temporary directory. They share one start and one JIT compiler; see journal/local-cluster.md.
 */
public final class InProcessCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

  private interface WorkerAction {
    void run(int index) throws IOException;
  }

  private final TemporaryDirectory files = new TemporaryDirectory("stagger-cluster-");
  private final Settings settings;
  private final List<AutoCloseable> nodes = new CopyOnWriteArrayList<>();
  private @Nullable StaggerClient client;

  private InProcessCluster(Settings settings) throws IOException {
    this.settings = settings;
    files.runBeforeDeletion(this::stopNodes);
  }

  /** Returns the settings under which a cluster uses all available cores. */
  public static Settings sizeForMachine(Map<String, String> overrides) {
    // Two workers give two failure domains.
    int coreCount = Runtime.getRuntime().availableProcessors();
    var settings =
        new Settings(ClusterDirectory.LOCAL_SETTINGS)
            .withOverrides(Map.of("workers", "" + Math.max(2, Math.ceilDiv(coreCount, 8))))
            .withOverrides(overrides);
    return settings.withOverrides(
        Map.of("worker-threads", "" + Math.ceilDiv(coreCount, settings.getWorkerCount())));
  }

  /** Returns once the cluster accepts jobs. */
  public static InProcessCluster start(Map<String, String> overrides)
      throws IOException, InterruptedException, ExecutionException {
    var cluster = new InProcessCluster(sizeForMachine(overrides));
    try {
      cluster.startNodes();
      return cluster;
    } catch (IOException | InterruptedException | ExecutionException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  public StaggerClient getClient() {
    return Objects.requireNonNull(client);
  }

  @Override
  public void close() {
    files.close();
  }

  private void startNodes() throws IOException, InterruptedException, ExecutionException {
    Path credentialsDirectory = files.getPath().resolve("credentials");
    var coordinator =
        new TransientCoordinator(
            new CoordinatorAddress("coordinator-0", HOST, 0, 0, 0),
            ClusterCredentials.generate(credentialsDirectory, List.of()),
            new NettyEventLoop("coordinator-loop"));
    nodes.add(coordinator);
    long memoryBytes =
        (long) (NodeMain.JOB_MEMORY_FRACTION * Runtime.getRuntime().maxMemory())
            / settings.getWorkerCount();
    var guard = MemoryGuard.start(Runtime.getRuntime().maxMemory());
    nodes.add(guard);
    runForEachWorker(index -> {
      String id = "worker-" + index;
      nodes.add(
          WorkerServer.start(
              new WorkerConfig(
                  id,
                  getDataDirectory(index),
                  credentialsDirectory,
                  new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
                  HOST,
                  0,
                  List.of(coordinator.getWorkerAddress()),
                  id,
                  settings.getWorkerThreadCount(),
                  memoryBytes,
                  settings.getList("allowed-root"),
                  /* isEphemeral= */ false),
              () -> {},
              () -> {},
              guard::requestRelease));
    });
    client = coordinator.createClient();
    client.waitForWorkers(settings.getWorkerCount(), START_TIMEOUT);
  }

  private void stopNodes() throws Exception {
    for (AutoCloseable node : nodes) {
      node.close();
    }
    runForEachWorker(index -> FileOperations.deleteTree(getDataDirectory(index)));
  }

  private Path getDataDirectory(int index) {
    return files.getPath().resolve("worker-" + index);
  }

  private void runForEachWorker(WorkerAction action)
      throws InterruptedException, ExecutionException {
    List<Callable<Integer>> tasks =
        IntStream.range(0, settings.getWorkerCount())
            .<Callable<Integer>>mapToObj(index ->
                () -> {
                  action.run(index);
                  return index;
                })
            .toList();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Integer> result : executor.invokeAll(tasks)) {
        result.get();
      }
    }
  }
}
