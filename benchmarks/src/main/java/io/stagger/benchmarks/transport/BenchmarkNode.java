package io.stagger.benchmarks.transport;

import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.netty.NettyNetwork;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** An event loop, with {@code -DioThreads} I/O threads, and a network on a free loopback port. */
record BenchmarkNode(NettyEventLoop eventLoop, NettyNetwork network) {
  /** Two nodes encrypt their link if they advertise different hosts. */
  static BenchmarkNode start(ClusterCredentials credentials, String advertisedHost)
      throws IOException {
    var eventLoop = new NettyEventLoop("event-loop", Integer.getInteger("ioThreads", 0));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new BenchmarkNode(
        eventLoop, NettyNetwork.bind(eventLoop, credentials, address, advertisedHost, 0));
  }

  /** Runs {@code action} on the event loop, and returns the future that it completes. */
  CompletableFuture<Boolean> startAction(Consumer<CompletableFuture<Boolean>> action) {
    var completion = new CompletableFuture<Boolean>();
    eventLoop.execute(() -> action.accept(completion));
    return completion;
  }
}
