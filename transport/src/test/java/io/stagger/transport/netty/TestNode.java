package io.stagger.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A network on loopback that records what it receives. */
final class TestNode implements AutoCloseable {
  record Message(Peer sender, Service service, byte[] header, ByteBuffer payload) {}

  final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  final BlockingQueue<Peer> exitedPeers = new LinkedBlockingQueue<>();
  final BlockingQueue<Throwable> uncaughtExceptions = new LinkedBlockingQueue<>();
  final NettyEventLoop eventLoop;
  final NettyNetwork network;
  final Peer peer;

  TestNode(ClusterCredentials credentials, int ioThreadCount) throws IOException {
    this(credentials, ioThreadCount, 0);
  }

  TestNode(ClusterCredentials credentials, int ioThreadCount, int advertisedPort)
      throws IOException {
    eventLoop = new NettyEventLoop("test-loop", ioThreadCount, uncaughtExceptions::add);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    network = NettyNetwork.bind(eventLoop, credentials, address, "127.0.0.1", advertisedPort);
    peer = network.getLocalPeer();
    eventLoop.execute(() -> {
      network.setExitListener(exitedPeers::add);
      for (Service service : Service.values()) {
        network.setReceiver(
            service,
            (sender, header, payload) ->
                messages.add(new Message(sender, service, header, payload)));
      }
    });
  }

  void sendMessage(Peer target, Service service, int tag, ByteBuffer payload) {
    eventLoop.execute(() -> network.send(target, service, new byte[] {(byte) tag}, payload));
  }

  void sendMessage(Peer target, int tag) {
    sendMessage(target, Service.CONTROL, tag, ByteBuffer.allocate(0));
  }

  Message takeMessage() throws InterruptedException {
    Message message = messages.poll(30, TimeUnit.SECONDS);
    assertThat(message).isNotNull();
    return message;
  }

  @Override
  public void close() {
    eventLoop.close();
    assertThat(uncaughtExceptions).isEmpty();
  }
}
