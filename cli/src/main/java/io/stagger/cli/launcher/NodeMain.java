package io.stagger.cli.launcher;

import io.stagger.cli.warmup.WarmUp;
import io.stagger.client.ClientConfig;
import io.stagger.client.StaggerClient;
import io.stagger.coordinator.server.CoordinatorAddress;
import io.stagger.coordinator.server.CoordinatorConfig;
import io.stagger.coordinator.server.CoordinatorServer;
import io.stagger.worker.server.WorkerConfig;
import io.stagger.worker.server.WorkerServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.LoggerFactory;

/** The main class of launched nodes. It omits the option parser, which costs start-up time. */
public final class NodeMain {
  /** Makes the process end when the launcher closes its standard input, or dies. */
  static final String ATTACHED_PROPERTY = "stagger.attached";

  // Settings whose defaults depend on the whole machine, which only the launcher sees.
  static final String MEMORY_PROPERTY = "stagger.workerMemory";
  static final String WARM_UP_PROPERTY = "stagger.warmUp";

  // The rest is for the garbage collector, network buffers and blocks in transit.
  static final double JOB_MEMORY_FRACTION = 0.8;

  private NodeMain() {}

  /** Takes the node's role, index and directory. */
  public static void main(String[] arguments) {
    ClassPreloading.preloadNode();
    try {
      if (Boolean.getBoolean(ATTACHED_PROPERTY)) {
        // The launcher writes one byte once the credentials exist.
        System.in.readNBytes(1);
        Thread.ofPlatform().daemon().name("launcher-watch").start(NodeMain::haltAtEndOfInput);
      }
      Path nodeDirectory = Path.of(arguments[2]);
      var cluster = new ClusterDirectory(nodeDirectory.resolve("../..").normalize());
      Node node =
          cluster.getNode(
              nodeDirectory.getFileName().toString(),
              Node.Role.valueOf(arguments[0]),
              Integer.parseInt(arguments[1]));
      Settings settings =
          cluster
              .readSettings(node)
              .withOverrides(
                  Map.of("warm-up", Boolean.toString(Boolean.getBoolean(WARM_UP_PROPERTY))));
      switch (node.role()) {
        case COORDINATOR -> runCoordinator(cluster, node, settings);
        case WORKER ->
            runWorker(
                cluster,
                node,
                settings.withOverrides(
                    Map.of("worker-memory", System.getProperty(MEMORY_PROPERTY))));
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      LoggerFactory.getLogger(NodeMain.class).error("The node has failed: {}", e.toString(), e);
      System.exit(1);
    }
  }

  /** Runs a coordinator until the process ends. */
  public static void runCoordinator(ClusterDirectory cluster, Node node, Settings settings)
      throws IOException, InterruptedException {
    var server = CoordinatorServer.start(createCoordinatorConfig(cluster, node, settings));
    if (settings.isWarmUpEnabled()) {
      new WarmUp(node.getWarmUpDirectory())
          .startOnCoordinator(() -> new StaggerClient(ClientConfig.read(cluster.path())));
    }
    server.awaitTermination();
  }

  static CoordinatorConfig createCoordinatorConfig(
      ClusterDirectory cluster, Node node, Settings settings) {
    // A machine's own name may resolve to a loopback address, so other clusters bind all addresses.
    boolean isLoopbackCluster =
        settings.getCoordinators().stream().anyMatch(CoordinatorAddress::hasLoopbackHost);
    return new CoordinatorConfig(
        node.id(),
        settings.getCoordinators(),
        getDataDirectory(node, settings),
        cluster.getCredentialsDirectory(),
        Boolean.parseBoolean(settings.values().get("force-vote")),
        settings.values().getOrDefault("bind-host", isLoopbackCluster ? null : "0.0.0.0"));
  }

  /** Runs a worker until the process ends. */
  public static void runWorker(ClusterDirectory cluster, Node node, Settings settings)
      throws IOException, InterruptedException {
    var warmUp = new WarmUp(node.getWarmUpDirectory());
    try (var _ = WorkerServer.start(createWorkerConfig(cluster, node, settings), warmUp::cancel)) {
      if (settings.isWarmUpEnabled()) {
        warmUp.startOnWorker(settings.getNativePoolBytes());
      }
      Thread.currentThread().join();
    }
  }

  private static WorkerConfig createWorkerConfig(
      ClusterDirectory cluster, Node node, Settings settings) throws IOException {
    String host = settings.getHost();
    String bindHost = settings.values().getOrDefault("bind-host", settings.isLocal() ? host : null);
    int port = settings.getWorkerPort(node.index());
    return new WorkerConfig(
        node.id(),
        getDataDirectory(node, settings),
        cluster.getCredentialsDirectory(),
        bindHost == null ? new InetSocketAddress(port) : new InetSocketAddress(bindHost, port),
        host,
        settings.getAdvertisedWorkerPort(node.index()),
        settings.getCoordinators().stream()
            .map(peer -> InetSocketAddress.createUnresolved(peer.host(), peer.workerPort()))
            .toList(),
        settings.values().getOrDefault("failure-domain", settings.isLocal() ? node.id() : host),
        settings.getWorkerThreadCount(),
        (long) (JOB_MEMORY_FRACTION * settings.getWorkerDataBytes()),
        settings.getList("allowed-root"));
  }

  private static Path getDataDirectory(Node node, Settings settings) {
    String directory = settings.values().get("data-directory");
    return directory == null ? node.getDataDirectory() : Path.of(directory).toAbsolutePath();
  }

  private static void haltAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }
}
