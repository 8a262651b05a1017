package io.stagger.coordinator.server;

import io.stagger.client.ClientConfig;
import io.stagger.client.StaggerClient;
import io.stagger.coordinator.core.Coordinator;
import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.core.term.ReplicatedLog;
import io.stagger.coordinator.http.LocalCoordinator;
import io.stagger.coordinator.http.Router;
import io.stagger.coordinator.raft.RaftStatus;
import io.stagger.storage.replication.RemoteBlockClient;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.netty.NettyNetwork;
import io.stagger.transport.runtime.ThreadTaskPool;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The sole coordinator of a cluster that ends with this process and has no other client. Nothing
 * could read its metadata after a restart, so it keeps no log and opens no API port.
 */
public final class TransientCoordinator implements AutoCloseable {
  private static final long TERM = 1;

  private final CoordinatorAddress address;
  private final NettyEventLoop loop;
  private final ThreadTaskPool ioPool;
  private final NettyNetwork network;
  private final Coordinator core;

  /** Starts to lead on {@code loop}, which it closes at the end. A worker port of 0 is any port. */
  public TransientCoordinator(
      CoordinatorAddress address, ClusterCredentials credentials, NettyEventLoop loop)
      throws IOException {
    this.address = address;
    this.loop = loop;
    ioPool = new ThreadTaskPool("coordinator-io", 2, loop);
    var bindAddress = new InetSocketAddress(address.host(), address.workerPort());
    network =
        NettyNetwork.bind(loop, credentials, bindAddress, address.host(), address.workerPort());
    core =
        new Coordinator(
            loop,
            network,
            new RemoteBlockClient(loop, ioPool, network),
            new ImmediateLog(),
            new SplittableRandom(network.getLocalPeer().incarnation()),
            CoordinatorSettings.DEFAULT);
    loop.execute(() -> core.onLeadershipGained(TERM));
  }

  public InetSocketAddress getWorkerAddress() {
    return InetSocketAddress.createUnresolved(address.host(), network.getLocalPeer().port());
  }

  public StaggerClient createClient() {
    Map<String, URI> urls = Map.of(address.id(), address.toUrl());
    var status = new RaftStatus(true, true, address.id(), TERM, 0);
    return StaggerClient.createEmbedded(
        new ClientConfig(urls, "unused", ""),
        new Router(core.getService(), new LocalCoordinator(address.id(), urls, () -> status)));
  }

  @Override
  public void close() {
    loop.close();
    ioPool.close();
  }

  private final class ImmediateLog implements ReplicatedLog {
    @Override
    public void appendEntry(
        byte[] entry, Consumer<byte[]> onApplied, Consumer<Throwable> onFailure) {
      loop.execute(() -> onApplied.accept(core.applyEntry(entry)));
    }

    @Override
    public void awaitCurrentState(Runnable onCurrent, Consumer<Throwable> onFailure) {
      loop.execute(onCurrent);
    }
  }
}
