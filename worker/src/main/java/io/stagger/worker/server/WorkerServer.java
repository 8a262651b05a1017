package io.stagger.worker.server;

import io.stagger.formats.location.FileAccess;
import io.stagger.storage.disk.DiskProbe;
import io.stagger.storage.disk.DiskWatchdog;
import io.stagger.storage.disk.FileDisk;
import io.stagger.storage.replication.ReplicatedBlockStore;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.RelayingNetwork;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.netty.NettyNetwork;
import io.stagger.transport.runtime.TaskPool;
import io.stagger.transport.security.ClusterCredentials;
import io.stagger.worker.StageFactory;
import io.stagger.worker.health.WaitMeter;
import io.stagger.worker.input.MountScanner;
import io.stagger.worker.node.ObservedHistory;
import io.stagger.worker.node.WorkerEnvironment;
import io.stagger.worker.node.WorkerNode;
import io.stagger.worker.node.WorkerRemovedException;
import io.stagger.worker.node.WorkerSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running worker. Its threads are daemons. */
public final class WorkerServer implements AutoCloseable {
  private record ProcessHooks(
      Runnable onAssignment,
      Runnable onRemoval,
      Runnable releaseMemory,
      Consumer<WorkerNode> beforeStart) {}

  private final FileDisk disk;
  private final WorkerThreads threads;
  private final CompletableFuture<WorkerNode> startedNode = new CompletableFuture<>();

  private WorkerServer(FileDisk disk, WorkerThreads threads) {
    this.disk = disk;
    this.threads = threads;
  }

  /**
   * Returns once the worker listens. It joins the cluster after verifying its stored blocks. A
   * fatal error halts the process.
   *
   * @param onAssignment runs on the event loop before each stage
   * @param onRemoval runs before the process halts, if an operator has removed this worker
   * @param releaseMemory frees unreachable native blocks and mappings, without blocking
   */
  public static WorkerServer start(
      WorkerConfig config, Runnable onAssignment, Runnable onRemoval, Runnable releaseMemory)
      throws IOException {
    var server =
        new WorkerServer(
            FileDisk.open(config.dataDirectory()), WorkerThreads.createDedicated(config));
    var haltFile = new HaltFile(config.dataDirectory());
    return bindAndStart(
        server,
        config,
        new ProcessHooks(
            onAssignment,
            onRemoval,
            releaseMemory,
            node -> {
              node.setPreviousHalt(haltFile.getPreviousReport());
              haltFile.writeOnHeapExhaustion(node::getEncodedHaltReport);
            }));
  }

  /**
   * Starts a worker that shares its process, and so leaves its threads, fatal errors and garbage
   * collection to the caller.
   */
  public static WorkerServer startEmbedded(WorkerConfig config, NettyEventLoop loop, TaskPool pool)
      throws IOException {
    var server =
        new WorkerServer(
            FileDisk.open(config.dataDirectory()), WorkerThreads.createShared(loop, pool));
    return bindAndStart(server, config, new ProcessHooks(() -> {}, () -> {}, () -> {}, _ -> {}));
  }

  private static WorkerServer bindAndStart(
      WorkerServer server, WorkerConfig config, ProcessHooks hooks) throws IOException {
    try {
      ClusterCredentials credentials = ClusterCredentials.load(config.credentialsDirectory());
      NettyNetwork network =
          NettyNetwork.bind(
              server.threads.eventLoop(),
              credentials,
              config.bindAddress(),
              config.advertisedHost(),
              config.advertisedPort());
      server.threads.eventLoop().execute(() -> server.startNode(config, network, hooks));
      return server;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  /**
   * Halts the process if the disk dies. While the disk is stalled, the worker pauses, so the
   * cluster continues without it. It does not exit, because a disk that is only overloaded
   * recovers.
   */
  public void watchDisk(DiskProbe probe) {
    NettyEventLoop loop = threads.eventLoop();
    loop.execute(
        new DiskWatchdog(loop, probe::startProbe, WorkerServer::pauseUntilWritten)::startProbe);
  }

  private static void pauseUntilWritten(Duration stallTime, CompletableFuture<?> write) {
    Logger log = LoggerFactory.getLogger(WorkerServer.class);
    log.error(
        "A write to or read from the disk has taken {} s; this worker pauses until it ends",
        stallTime.toSeconds());
    write.handle((_, _) -> true).join();
    log.warn("The write or read has ended; this worker continues");
  }

  /** Tells the leader that this worker will stop. The result completes once it may. */
  public CompletableFuture<Void> requestStop() {
    var permit = new CompletableFuture<Void>();
    return startedNode
        .thenAcceptAsync(node -> node.requestStop(() -> permit.complete(null)), threads.eventLoop())
        .thenCompose(_ -> permit);
  }

  @Override
  public void close() {
    threads.onClose().run();
    try {
      disk.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void startNode(WorkerConfig config, NettyNetwork transport, ProcessHooks hooks) {
    NettyEventLoop eventLoop = threads.eventLoop();
    var cpuClock = new SystemCpuClock();
    var relays = new RelayingNetwork(transport);
    var waitMeter =
        new WaitMeter(
            eventLoop, cpuClock::getThreadNanos, cpuClock::getMutatorNanosPerCore, relays);
    Network network = waitMeter.getNetwork();
    var random = new SplittableRandom(network.getLocalPeer().incarnation());
    var store =
        new ReplicatedBlockStore(eventLoop, threads.diskPool(), network, disk, random.split());
    var environment =
        new WorkerEnvironment(
            eventLoop,
            cpuClock,
            threads.computePool(),
            threads.blockingPool(),
            network,
            store,
            new FileAccess(
                config.allowedRoots(),
                List.of(config.credentialsDirectory(), config.dataDirectory())),
            random,
            hooks.releaseMemory());
    List<Peer> coordinators =
        config.coordinators().stream()
            .map(address ->
                new Peer(address.getHostString(), address.getPort(), Peer.ANY_INCARNATION))
            .toList();
    var settings =
        new WorkerSettings(
            config.nodeId(),
            config.failureDomain(),
            config.memoryBytes(),
            coordinators,
            config.dataDirectory(),
            config.isEphemeral());
    var node =
        new WorkerNode(
            environment,
            settings,
            new ObservedHistory(disk, threads.diskPool()),
            waitMeter,
            relays,
            context -> {
              hooks.onAssignment().run();
              return StageFactory.createStage(context, config.dataDirectory());
            },
            cause -> {
              if (cause instanceof WorkerRemovedException) {
                hooks.onRemoval().run();
              }
              throw new IllegalStateException(
                  "Worker " + config.nodeId() + " cannot continue: " + cause.getMessage(), cause);
            });
    eventLoop.setFailedAllocationListener(node::onOutOfMemory);
    hooks.beforeStart().accept(node);
    new MountScanner(config.allowedRoots())
        .startScans(eventLoop, threads.blockingPool(), node::setMounts);
    node.start();
    startedNode.complete(node);
  }
}
