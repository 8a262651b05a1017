package io.stagger.worker.server;

import io.stagger.formats.location.FileAccess;
import io.stagger.storage.disk.FileDisk;
import io.stagger.storage.replication.ReplicatedBlockStore;
import io.stagger.transport.Peer;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.netty.NettyNetwork;
import io.stagger.transport.runtime.ThreadTaskPool;
import io.stagger.transport.security.ClusterCredentials;
import io.stagger.worker.StageFactory;
import io.stagger.worker.node.WorkerEnvironment;
import io.stagger.worker.node.WorkerNode;
import io.stagger.worker.node.WorkerSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/** A running worker. Its threads are daemons. */
public final class WorkerServer implements AutoCloseable {
  /** Enough that a small block finds a thread while large ones wait for fsync. */
  private static final int DISK_THREAD_COUNT = 12;

  private static final int MIN_BLOCKING_THREAD_COUNT = 4;

  /** Small workers get fewer threads: 1,000 must fit in Linux's default 32,768 process ids. */
  private static final long MEMORY_BYTES_PER_IO_THREAD = 20 << 20;

  private record ProcessHooks(Runnable onAssignment, Runnable collectGarbage) {}

  private final FileDisk disk;
  private final NettyEventLoop eventLoop;
  private final ThreadTaskPool computePool;
  private final ThreadTaskPool blockingPool;
  private final ThreadTaskPool diskPool;

  private WorkerServer(
      WorkerConfig config, String threadPrefix, Function<String, NettyEventLoop> loopFactory)
      throws IOException {
    disk = FileDisk.open(config.dataDirectory());
    eventLoop = loopFactory.apply(threadPrefix + "event-loop");
    computePool = new ThreadTaskPool(threadPrefix + "compute", config.threadCount(), eventLoop);
    int ioThreadLimit =
        Math.clamp(config.memoryBytes() / MEMORY_BYTES_PER_IO_THREAD, 2, Integer.MAX_VALUE);
    int blockingThreadCount =
        Math.max(Math.min(MIN_BLOCKING_THREAD_COUNT, ioThreadLimit), config.threadCount());
    blockingPool = new ThreadTaskPool(threadPrefix + "blocking", blockingThreadCount, eventLoop);
    diskPool =
        new ThreadTaskPool(
            threadPrefix + "disk", Math.min(DISK_THREAD_COUNT, ioThreadLimit), eventLoop);
  }

  /**
   * Returns once the worker listens. It joins the cluster after verifying its stored blocks. A
   * fatal error halts the process.
   *
   * @param onAssignment runs on the event loop before each stage
   */
  public static WorkerServer start(WorkerConfig config, Runnable onAssignment) throws IOException {
    var server = new WorkerServer(config, "", NettyEventLoop::new);
    server.eventLoop.execute(new MemoryGuard(server.eventLoop)::scheduleCheck);
    return bindAndStart(server, config, new ProcessHooks(onAssignment, System::gc));
  }

  /**
   * Starts a worker that shares its process, and so leaves fatal errors and garbage collection to
   * the caller.
   */
  public static WorkerServer startEmbedded(
      WorkerConfig config, String threadPrefix, Consumer<Throwable> onFatalError)
      throws IOException {
    var server =
        new WorkerServer(config, threadPrefix, name -> new NettyEventLoop(name, onFatalError));
    return bindAndStart(server, config, new ProcessHooks(() -> {}, () -> {}));
  }

  private static WorkerServer bindAndStart(
      WorkerServer server, WorkerConfig config, ProcessHooks hooks) throws IOException {
    try {
      ClusterCredentials credentials = ClusterCredentials.load(config.credentialsDirectory());
      NettyNetwork network =
          NettyNetwork.bind(
              server.eventLoop,
              credentials,
              config.bindAddress(),
              config.advertisedHost(),
              config.advertisedPort());
      server.eventLoop.execute(() -> server.startNode(config, network, hooks));
      return server;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  @Override
  public void close() {
    eventLoop.close();
    computePool.close();
    blockingPool.close();
    diskPool.close();
    try {
      disk.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void startNode(WorkerConfig config, NettyNetwork network, ProcessHooks hooks) {
    var random = new SplittableRandom(network.getLocalPeer().incarnation());
    var store = new ReplicatedBlockStore(eventLoop, diskPool, network, disk, random.split());
    var environment =
        new WorkerEnvironment(
            eventLoop,
            new SystemCpuClock(),
            computePool,
            blockingPool,
            network,
            store,
            new FileAccess(
                config.allowedRoots(),
                List.of(config.credentialsDirectory(), config.dataDirectory())),
            random,
            hooks.collectGarbage());
    List<Peer> coordinators =
        config.coordinators().stream()
            .map(address ->
                new Peer(address.getHostString(), address.getPort(), Peer.ANY_INCARNATION))
            .toList();
    var settings =
        new WorkerSettings(
            config.nodeId(), config.failureDomain(), config.memoryBytes(), coordinators);
    var node =
        new WorkerNode(
            environment,
            settings,
            context -> {
              hooks.onAssignment().run();
              return StageFactory.createStage(context);
            },
            cause -> {
              throw new IllegalStateException(
                  "Worker " + config.nodeId() + " cannot continue: " + cause.getMessage(), cause);
            });
    eventLoop.setFailedAllocationListener(node::onOutOfMemory);
    node.start();
  }
}
