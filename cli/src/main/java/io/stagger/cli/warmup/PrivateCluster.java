package io.stagger.cli.warmup;

import io.stagger.client.StaggerClient;
import io.stagger.coordinator.server.CoordinatorAddress;
import io.stagger.coordinator.server.TransientCoordinator;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.security.ClusterCredentials;
import io.stagger.worker.server.WorkerConfig;
import io.stagger.worker.server.WorkerServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster inside this process, on loopback ports. It has credentials of its own, so its nodes and
 * those of the real cluster cannot connect to each other.
 */
final class PrivateCluster implements AutoCloseable {
  /** Enough for several partition groups. */
  private static final int WORKER_COUNT = 9;

  private static final String HOST = "127.0.0.1";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final List<WorkerServer> workers = new ArrayList<>();
  private @Nullable TransientCoordinator coordinator;

  /**
   * Returns a client once the cluster accepts jobs on files below {@code directory}.
   *
   * @param onFatalError replaces the halt of the process
   */
  StaggerClient startNodes(Path directory, Consumer<Throwable> onFatalError) throws IOException {
    Path credentialsDirectory = directory.resolve("credentials");
    coordinator =
        new TransientCoordinator(
            new CoordinatorAddress("warm-up", HOST, 0, 0, 0),
            ClusterCredentials.generate(credentialsDirectory, List.of()),
            new NettyEventLoop(WarmUp.THREAD_PREFIX + "coordinator", onFatalError));
    for (int index = 0; index < WORKER_COUNT; index++) {
      String id = "warm-up-" + index;
      var config =
          new WorkerConfig(
              id,
              directory.resolve(id),
              credentialsDirectory,
              new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
              HOST,
              0,
              List.of(coordinator.getWorkerAddress()),
              id,
              1,
              Runtime.getRuntime().maxMemory() / WORKER_COUNT,
              List.of(directory.toString()));
      workers.add(WorkerServer.startEmbedded(config, WarmUp.THREAD_PREFIX, onFatalError));
    }
    StaggerClient client = coordinator.createClient();
    client.waitForWorkers(WORKER_COUNT, START_TIMEOUT);
    // The real node must keep its core. The event loops start all pool threads, which inherit this.
    ThreadPriorities.lowerPriorities(WarmUp.THREAD_PREFIX);
    return client;
  }

  @Override
  public void close() {
    if (coordinator != null) {
      coordinator.close();
    }
    workers.forEach(WorkerServer::close);
  }
}
