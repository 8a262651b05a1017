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

/** A running worker. Its threads are daemons, and a fatal error halts the process. */
public final class WorkerServer implements AutoCloseable {
  /** A smaller heap grows too little for a full collection to pay. */
  private static final long MIN_COMPACTED_HEAP_BYTES = 256 << 20;

  /** Enough that a small block finds a thread while large ones wait for fsync. */
  private static final int DISK_THREAD_COUNT = 12;

  private static final int MIN_BLOCKING_THREAD_COUNT = 4;

  /** Small workers get fewer threads: 1,000 must fit in Linux's default 32,768 process ids. */
  private static final long MEMORY_BYTES_PER_IO_THREAD = 20 << 20;

  private final FileDisk disk;
  private final NettyEventLoop eventLoop;
  private final ThreadTaskPool computePool;
  private final ThreadTaskPool blockingPool;
  private final ThreadTaskPool diskPool;

  private WorkerServer(WorkerConfig config) throws IOException {
    disk = FileDisk.open(config.dataDirectory());
    eventLoop = new NettyEventLoop("event-loop");
    computePool = new ThreadTaskPool("compute", config.threadCount(), eventLoop);
    int ioThreadLimit =
        Math.clamp(config.memoryBytes() / MEMORY_BYTES_PER_IO_THREAD, 2, Integer.MAX_VALUE);
    int blockingThreadCount =
        Math.max(Math.min(MIN_BLOCKING_THREAD_COUNT, ioThreadLimit), config.threadCount());
    blockingPool = new ThreadTaskPool("blocking", blockingThreadCount, eventLoop);
    diskPool = new ThreadTaskPool("disk", Math.min(DISK_THREAD_COUNT, ioThreadLimit), eventLoop);
  }

  /** Returns once the worker listens. It joins the cluster after verifying its stored blocks. */
  public static WorkerServer start(WorkerConfig config) throws IOException {
    ClusterCredentials credentials = ClusterCredentials.load(config.credentialsDirectory());
    var server = new WorkerServer(config);
    try {
      NettyNetwork network =
          NettyNetwork.bind(
              server.eventLoop,
              credentials,
              config.bindAddress(),
              config.advertisedHost(),
              config.advertisedPort());
      server.eventLoop.execute(() -> server.startNode(config, network));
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

  /**
   * The collector grows the heap instead of collecting the old generation, and promotion into new
   * pages pauses for longer than one full collection. See journal/fixed-point-move-cost.md.
   */
  private static void compactHeapIfFull() {
    long totalBytes = Runtime.getRuntime().totalMemory();
    long usedBytes = totalBytes - Runtime.getRuntime().freeMemory();
    if (usedBytes > Math.max(MIN_COMPACTED_HEAP_BYTES, totalBytes / 3 * 2)) {
      System.gc();
    }
  }

  private void startNode(WorkerConfig config, NettyNetwork network) {
    var random = new SplittableRandom(network.getLocalPeer().incarnation());
    var store = new ReplicatedBlockStore(eventLoop, diskPool, network, disk, random.split());
    var environment =
        new WorkerEnvironment(
            eventLoop,
            computePool,
            blockingPool,
            network,
            store,
            new FileAccess(
                config.allowedRoots(),
                List.of(config.credentialsDirectory(), config.dataDirectory())),
            random,
            System::gc,
            WorkerServer::compactHeapIfFull);
    List<Peer> coordinators =
        config.coordinators().stream()
            .map(address ->
                new Peer(address.getHostString(), address.getPort(), Peer.ANY_INCARNATION))
            .toList();
    var settings =
        new WorkerSettings(
            config.nodeId(), config.failureDomain(), config.memoryBytes(), coordinators);
    new WorkerNode(
            environment,
            settings,
            StageFactory::createStage,
            cause -> {
              throw new IllegalStateException(
                  "Worker " + config.nodeId() + " cannot continue: " + cause.getMessage(), cause);
            })
        .start();
  }
}
