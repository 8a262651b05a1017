package io.stagger.cli.warmup;

import io.stagger.client.StaggerClient;
import io.stagger.coordinator.server.CoordinatorAddress;
import io.stagger.coordinator.server.TransientCoordinator;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.runtime.TaskPool;
import io.stagger.transport.runtime.ThreadTaskPool;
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
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster inside this process, on loopback ports. It has credentials of its own, so its nodes and
 * those of the real cluster cannot connect to each other.
 *
 * <p>Its nodes share one event loop and one task thread, so the real node keeps a share of its
 * core. A low priority would instead delay the real node at every lock and safepoint.
 */
final class PrivateCluster implements AutoCloseable {
  /** Enough for several partition groups. */
  private static final int WORKER_COUNT = 9;

  private static final String HOST = "127.0.0.1";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /** Drops the tasks that have not started when the warm-up is cancelled. */
  private record CancellablePool(ThreadTaskPool pool, BooleanSupplier isCancelled)
      implements TaskPool {
    @Override
    public int getThreadCount() {
      return pool.getThreadCount();
    }

    @Override
    public <T> void submit(Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
      pool.<Runnable>submit(
          () -> {
            if (isCancelled.getAsBoolean()) {
              return () -> {};
            }
            T result = task.call();
            return () -> onSuccess.accept(result);
          },
          Runnable::run,
          onFailure);
    }
  }

  private final NettyEventLoop loop;
  private final CancellablePool tasks;
  private final List<WorkerServer> workers = new ArrayList<>();
  private @Nullable TransientCoordinator coordinator;

  /** {@code onFatalError} replaces the halt of the process. */
  PrivateCluster(BooleanSupplier isCancelled, Consumer<Throwable> onFatalError) {
    loop = new NettyEventLoop(WarmUp.THREAD_PREFIX + "loop", onFatalError);
    tasks =
        new CancellablePool(
            new ThreadTaskPool(WarmUp.THREAD_PREFIX + "task", 1, loop), isCancelled);
  }

  /** Returns a client once the cluster accepts jobs on files below {@code directory}. */
  StaggerClient startNodes(Path directory) throws IOException {
    Path credentialsDirectory = directory.resolve("credentials");
    coordinator =
        new TransientCoordinator(
            new CoordinatorAddress("warm-up", HOST, 0, 0, 0),
            ClusterCredentials.generate(credentialsDirectory, List.of()),
            loop);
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
              List.of(directory.toString()),
              /* isEphemeral= */ false);
      workers.add(WorkerServer.startEmbedded(config, loop, tasks));
    }
    StaggerClient client = coordinator.createClient();
    client.waitForWorkers(WORKER_COUNT, START_TIMEOUT);

    return client;
  }

  @Override
  public void close() {
    if (coordinator != null) {
      coordinator.close();
    }
    loop.close();
    tasks.pool().close();
    workers.forEach(WorkerServer::close);
  }
}
