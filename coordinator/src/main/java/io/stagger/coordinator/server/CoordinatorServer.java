package io.stagger.coordinator.server;

import io.netty.util.NetUtil;
import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.CoordinatorStatus;
import io.stagger.client.model.EmbeddedApi;
import io.stagger.client.model.ExportSubmission;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.JobSubmission;
import io.stagger.client.model.Json;
import io.stagger.coordinator.core.Coordinator;
import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.http.ApiServer;
import io.stagger.coordinator.http.LocalCoordinator;
import io.stagger.coordinator.http.Router;
import io.stagger.coordinator.raft.RaftSettings;
import io.stagger.coordinator.raft.RatisLog;
import io.stagger.files.FileOperations;
import io.stagger.storage.replication.RemoteBlockClient;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.netty.NettyNetwork;
import io.stagger.transport.runtime.ThreadTaskPool;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running coordinator. */
public final class CoordinatorServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorServer.class);

  private final Deque<AutoCloseable> resources;
  private final RatisLog log;
  private final Router router;

  private CoordinatorServer(CoordinatorConfig config, Deque<AutoCloseable> resources)
      throws IOException {
    this.resources = resources;
    CoordinatorAddress address = config.getLocalAddress();
    // Start-up is mostly class loading, so independent parts load at once
    // (journal/coordinator-startup.md).
    var credentialLoading = startTask(() -> ClusterCredentials.load(config.credentialsDirectory()));
    var loop = new NettyEventLoop("coordinator-loop");
    resources.push(loop);
    var ioPool = new ThreadTaskPool("coordinator-io", 2, loop);
    resources.push(ioPool);
    ClusterCredentials credentials = awaitTask(credentialLoading);
    var ratisLog = new RatisLog(createRaftSettings(config, credentials), loop);
    log = ratisLog;
    resources.push(log);
    var logLoading =
        startTask(() -> {
          ratisLog.start();
          return ratisLog;
        });
    Network network =
        NettyNetwork.bind(
            loop,
            credentials,
            new InetSocketAddress(config.getBindHost(), address.workerPort()),
            address.host(),
            address.workerPort());
    var coreCreation =
        new FutureTask<>(() ->
            new Coordinator(
                loop,
                network,
                new RemoteBlockClient(loop, ioPool, network),
                ratisLog,
                new SplittableRandom(network.getLocalPeer().incarnation()),
                CoordinatorSettings.DEFAULT.withCopyCount(config.copyCount())));
    loop.execute(coreCreation);
    Coordinator core = awaitTask(coreCreation);
    log.setStateMachine(core);
    core.watchIsolation(
        config.coordinators().stream()
            .filter(peer -> !peer.id().equals(config.nodeId()))
            .map(peer -> new Peer(peer.host(), peer.workerPort(), Peer.ANY_INCARNATION))
            .toList(),
        ratisLog::stepDown);
    awaitTask(logLoading);
    var coordinator =
        new LocalCoordinator(
            config.nodeId(), mapByNodeId(config, CoordinatorAddress::toUrl), log::getStatus);
    router = new Router(core.getService(), coordinator);
    resources.push(
        new ApiServer(
            new InetSocketAddress(config.getBindHost(), address.httpPort()),
            credentials,
            coordinator,
            router));
    LOG.info("Coordinator {} serves {}", config.nodeId(), address.toUrl());
  }

  /**
   * Makes the data directory a founding member of a new cluster. Call it once, when the cluster is
   * created. A coordinator that starts on an unformatted directory joins as a replacement.
   */
  public static void format(CoordinatorConfig config) throws IOException {
    FileOperations.createPrivateDirectories(config.dataDirectory());
    RatisLog.format(config.dataDirectory(), config.nodeId());
  }

  /** Loads, in the background, what {@link #start} would otherwise load last. */
  private static void preloadClasses() {
    Thread.ofPlatform().daemon().name("json-preload").start(CoordinatorServer::preloadJsonCodecs);
    // Ratis registers an MBean unconditionally.
    Thread.ofPlatform()
        .daemon()
        .name("jmx-preload")
        .start(ManagementFactory::getPlatformMBeanServer);
  }

  /** Returns once the ports are open. Catching up and elections continue in the background. */
  public static CoordinatorServer start(CoordinatorConfig config) throws IOException {
    preloadClasses();
    FileOperations.createPrivateDirectories(config.dataDirectory());
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new CoordinatorServer(config, resources);
    } catch (IOException | RuntimeException e) {
      closeResources(resources);
      throw e;
    }
  }

  /** Asks a leader to step down, without waiting. Returns whether this coordinator leads. */
  public boolean stepDown() {
    return log.stepDown();
  }

  public EmbeddedApi getEmbeddedApi() {
    return router;
  }

  /** Blocks until {@link #close}, or throws once the log fails, as it does on a full disk. */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      log.getTermination().get();
    } catch (ExecutionException e) {
      throw new IOException("the replicated log has failed: " + e.getCause(), e);
    }
  }

  @Override
  public synchronized void close() {
    closeResources(resources);
  }

  private static <T> Future<T> startTask(Callable<T> task) {
    var future = new FutureTask<>(task);
    Thread.ofPlatform().daemon().name("coordinator-start").start(future);
    return future;
  }

  private static <T> T awaitTask(Future<T> task) throws IOException {
    try {
      return task.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the start was interrupted");
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IOException(e);
      }
    }
  }

  private static void closeResources(Deque<AutoCloseable> resources) {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOG.warn("A component failed to close", e);
      }
    }
  }

  private static void preloadJsonCodecs() {
    Json.preloadCodecs(
        CoordinatorStatus.class,
        ClusterStatus.class,
        JobSubmission.class,
        JobStatus.class,
        ExportSubmission.class);
  }

  private static RaftSettings createRaftSettings(
      CoordinatorConfig config, ClusterCredentials credentials) {
    return new RaftSettings(
        config.nodeId(),
        mapByNodeId(
            config, address -> NetUtil.toSocketAddressString(address.host(), address.raftPort())),
        config.getBindHost(),
        config.dataDirectory(),
        credentials.createKeyManager(),
        credentials.createTrustManager(),
        config.forceVote(),
        RaftSettings.DEFAULT_ELECTION_TIMEOUT,
        RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
  }

  private static <T> Map<String, T> mapByNodeId(
      CoordinatorConfig config, Function<CoordinatorAddress, T> mapping) {
    return config.coordinators().stream()
        .collect(Collectors.toUnmodifiableMap(CoordinatorAddress::id, mapping));
  }
}
