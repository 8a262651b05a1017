package io.stagger.cli.launcher;

import io.stagger.cli.warmup.WarmUp;
import io.stagger.client.ClientConfig;
import io.stagger.client.StaggerClient;
import io.stagger.coordinator.server.CoordinatorAddress;
import io.stagger.coordinator.server.CoordinatorConfig;
import io.stagger.coordinator.server.CoordinatorServer;
import io.stagger.storage.disk.DiskProbe;
import io.stagger.storage.disk.DiskWatchdog;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.runtime.FatalErrors;
import io.stagger.worker.server.WorkerConfig;
import io.stagger.worker.server.WorkerServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
    // The JDK's HTTP dispatcher ends after any Error, and its port then never answers.
    FatalErrors.installHandler(Error.class::isInstance);
    CoordinatorConfig config = createCoordinatorConfig(cluster, node, settings);
    var server = CoordinatorServer.start(config);
    watchCoordinatorDisk(server, config);
    var warmUp = new WarmUp(node.getWarmUpDirectory());
    if (settings.isWarmUpEnabled()) {
      warmUp.startOnCoordinator(() -> new StaggerClient(ClientConfig.read(cluster.path())));
    } else {
      warmUp.deleteFiles();
    }
    server.awaitTermination();
  }

  /** A leader commits nothing that its own disk has not synced, however healthy the others are. */
  private static void watchCoordinatorDisk(CoordinatorServer server, CoordinatorConfig config)
      throws IOException {
    // The coordinator's own loop may block on a log message to the same disk.
    var loop = new NettyEventLoop("disk-watchdog");
    var watchdog =
        new DiskWatchdog(
            loop,
            new DiskProbe(config.dataDirectory())::startProbe,
            (stallTime, _) -> {
              if (config.coordinators().size() > 1
                  && server.stepDown()
                  && stallTime.compareTo(DiskWatchdog.STALL_TIMEOUT.multipliedBy(2)) >= 0) {
                throw new IllegalStateException(
                    "A write to %s has taken %d s, and this leader cannot step down"
                        .formatted(config.dataDirectory(), stallTime.toSeconds()));
              }
            });
    loop.execute(watchdog::startProbe);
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
        settings.values().getOrDefault("bind-host", isLoopbackCluster ? null : "0.0.0.0"),
        settings.getCopyCount());
  }

  /** Runs a worker until the process ends. */
  public static void runWorker(ClusterDirectory cluster, Node node, Settings settings)
      throws IOException, InterruptedException {
    var warmUp = new WarmUp(node.getWarmUpDirectory());
    WorkerConfig config = createWorkerConfig(cluster, node, settings);
    // These can hit a pool's thread between a task and its callback. A job's threads throw others.
    FatalErrors.installHandler(
        cause -> cause instanceof OutOfMemoryError || cause instanceof InternalError);
    // The server can join the cluster before its start returns.
    var startedServer = new CompletableFuture<WorkerServer>();
    StopSignal.installHandler(startedServer, config.isEphemeral());

    try (var guard = MemoryGuard.start(settings.getWorkerMemoryBytes());
        var server =
            WorkerServer.start(config, warmUp::cancel, node::markRemoved, guard::requestRelease)) {
      startedServer.complete(server);
      server.watchDisk(DiskProbe.createForWorker(config.dataDirectory()));
      if (settings.isWarmUpEnabled()) {
        warmUp.startOnWorker(settings.getNativePoolBytes());
      } else {
        warmUp.deleteFiles();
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
        settings.isLocal()
            ? settings.values().getOrDefault("failure-domain", node.id())
            : settings.getMachineFailureDomain(),
        settings.getComputeThreadCount(),
        settings.getJobMemoryBytes(),
        settings.getList("allowed-root"),
        settings.isEphemeral());
  }

  /** Returns the node's data directory, which its settings may move. */
  public static Path getDataDirectory(Node node, Settings settings) {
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
