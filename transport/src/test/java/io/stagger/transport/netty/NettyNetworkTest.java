package io.stagger.transport.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.netty.proto.Hello;
import io.stagger.transport.security.ClusterCredentials;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {0, 2})
class NettyNetworkTest {
  private static ClusterCredentials credentials;
  @Parameter int ioThreadCount;
  private TestNode sender;
  private TestNode receiver;

  @BeforeAll
  static void generateCredentials(@TempDir Path directory) throws IOException {
    credentials = ClusterCredentials.generate(directory, List.of());
  }

  @BeforeEach
  void startNodes() throws IOException {
    sender = new TestNode(credentials, ioThreadCount);
    receiver = new TestNode(credentials, ioThreadCount);
  }

  @AfterEach
  void stopNodes() {
    sender.close();
    receiver.close();
  }

  @Test
  void deliversHeapAndNativePayloadsInBothDirections() throws Exception {
    for (int length : new int[] {0, 1, Connection.BUFFER_BYTES - 9, 5_000_001}) {
      byte[] content = new byte[length];
      new Random(length).nextBytes(content);
      sender.sendMessage(receiver.peer, Service.STAGE, 7, ByteBuffer.wrap(content));
      TestNode.Message message = receiver.takeMessage();
      assertThat(message.sender()).isEqualTo(sender.peer);
      assertThat(message.service()).isEqualTo(Service.STAGE);
      assertThat(message.header()).containsExactly(7);
      assertThat(message.payload()).isEqualTo(ByteBuffer.wrap(content));
      assertThat(message.payload().order()).isEqualTo(ByteOrder.LITTLE_ENDIAN);

      MemorySegment copy = Arena.ofAuto().allocate(length).copyFrom(MemorySegment.ofArray(content));
      receiver.sendMessage(message.sender(), Service.STAGE, 8, copy.asReadOnly().asByteBuffer());
      assertThat(sender.takeMessage().payload()).isEqualTo(ByteBuffer.wrap(content));
    }
  }

  @Test
  void deliversEveryMessageWhenBothSidesConnectAtOnce() {
    for (int i = 0; i < 2000; i++) {
      sender.sendMessage(receiver.peer, Service.STAGE, i, ByteBuffer.allocate(i));
      receiver.sendMessage(sender.peer, Service.STAGE, i, ByteBuffer.allocate(i));
    }
    await().until(() -> sender.messages.size() == 2000 && receiver.messages.size() == 2000);
  }

  @Test
  void dropsMessagesAboveTheQueuedByteLimitAndDeliversLaterOnes() throws Exception {
    // Each frame also has a prefix, so 255 of them fit in 256 MiB.
    assertThat(countDeliveredOfBurst(300, 1 << 20)).isEqualTo(255);
  }

  @Test
  void dropsMessagesAboveTheQueuedFrameLimitAndDeliversLaterOnes() throws Exception {
    assertThat(countDeliveredOfBurst(140_000, 0)).isEqualTo(131_072);
  }

  @Test
  void discardsTheQueuedMessagesOfAServiceAndDeliversLaterOnes() throws Exception {
    sender.sendMessage(receiver.peer, Service.STAGE, 1, ByteBuffer.allocate(0));
    assertThat(receiver.takeMessage().header()).containsExactly(1);

    sender.eventLoop.execute(() -> {
      sender.network.send(receiver.peer, Service.STAGE, new byte[] {2});
      sender.network.discardQueuedMessages(receiver.peer, Service.STAGE);
      sender.network.send(receiver.peer, Service.STAGE, new byte[] {3});
    });

    assertThat(receiver.takeMessage().header()).containsExactly(3);
  }

  /** Sends in one event loop action, and returns the length of the prefix that arrives intact. */
  private int countDeliveredOfBurst(int messageCount, int payloadBytes) throws Exception {
    var deliveredCount = new AtomicInteger();
    var isDrained = new AtomicBoolean();
    Network.Receiver counter =
        (_, header, payload) -> {
          assertThat(payload.remaining()).isEqualTo(payloadBytes);
          if (header.length == 0) {
            isDrained.set(true);
          } else {
            assertThat(ByteBuffer.wrap(header).getInt())
                .isEqualTo(deliveredCount.getAndIncrement());
          }
        };
    receiver
        .eventLoop
        .getGroup()
        .submit(() -> receiver.network.setReceiver(Service.STAGE, counter))
        .get();
    ByteBuffer payload = ByteBuffer.allocate(payloadBytes);
    sender.eventLoop.execute(() -> {
      for (int index = 0; index < messageCount; index++) {
        byte[] header = ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
        sender.network.send(receiver.peer, Service.STAGE, header, payload);
      }
      sender.network.send(receiver.peer, Service.CONTROL, new byte[] {1});
    });

    assertThat(receiver.takeMessage().service()).isEqualTo(Service.CONTROL);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> {
          sender.eventLoop.execute(
              () -> sender.network.send(receiver.peer, Service.STAGE, new byte[0], payload));
          return isDrained.get();
        });
    return deliveredCount.get();
  }

  @Test
  void deliversToBothProcessesThatAdvertiseOneAddress() throws Exception {
    receiver.sendMessage(sender.peer, 1);
    sender.takeMessage();
    try (var replaced = new TestNode(credentials, ioThreadCount, receiver.peer.port())) {
      replaced.sendMessage(sender.peer, 2);
      sender.takeMessage();

      sender.sendMessage(receiver.peer, 3);
      sender.sendMessage(replaced.peer, 4);
      assertThat(receiver.takeMessage().header()).containsExactly(3);
      assertThat(replaced.takeMessage().header()).containsExactly(4);
    }
    await().until(() -> !sender.exitedPeers.isEmpty());
    sender.sendMessage(receiver.peer, 5);
    assertThat(receiver.takeMessage().header()).containsExactly(5);
    assertThat(sender.exitedPeers).doesNotContain(receiver.peer);
  }

  @Test
  void probeSucceedsOnlyForTheProcessThatListensAtTheAddress() throws Exception {
    try (var replaced = new TestNode(credentials, ioThreadCount, receiver.peer.port())) {
      replaced.sendMessage(sender.peer, Service.STAGE, 1, ByteBuffer.allocate(0));
      sender.takeMessage();

      assertThat(probeAddress(receiver.peer)).isTrue();
      assertThat(probeAddress(replaced.peer)).isFalse();
      receiver.close();
      assertThat(probeAddress(replaced.peer)).isFalse();
    }
  }

  private boolean probeAddress(Peer peer) throws Exception {
    var result = new CompletableFuture<Boolean>();
    sender.eventLoop.execute(() -> sender.network.probeAddress(peer, result::complete));
    return result.get(30, TimeUnit.SECONDS);
  }

  @Test
  void resolvesHostNames() throws Exception {
    sender.sendMessage(new Peer("localhost", receiver.peer.port(), Peer.ANY_INCARNATION), 1);
    assertThat(receiver.takeMessage().header()).containsExactly(1);
  }

  @Test
  void encryptsRelayedLinkAndReconnectsAfterItCloses() throws Exception {
    String secret = "confidential".repeat(100_000);
    ByteBuffer payload = ByteBuffer.wrap(secret.getBytes(ISO_8859_1));
    try (var proxy = new RecordingProxy(receiver.peer.port(), Long.MAX_VALUE)) {
      var target = new Peer("127.0.0.1", proxy.getPort(), receiver.peer.incarnation());
      sender.sendMessage(target, Service.CONTROL, 1, payload);
      assertThat(receiver.takeMessage().payload()).isEqualTo(payload);
      assertThat(proxy.traffic.size()).isGreaterThan(secret.length());
      assertThat(proxy.traffic.toString(ISO_8859_1).contains("confidential")).isFalse();

      proxy.closeConnections();
      await()
          .until(() -> {
            sender.sendMessage(target, 2);
            return !receiver.messages.isEmpty();
          });
      assertThat(sender.exitedPeers).isEmpty();
    }
  }

  @Test
  void controlMessagePassesStalledBulkData() throws Exception {
    try (var proxy = new RecordingProxy(receiver.peer.port(), 1 << 20)) {
      var target = new Peer("127.0.0.1", proxy.getPort(), Peer.ANY_INCARNATION);
      sender.sendMessage(target, Service.STORAGE, 1, ByteBuffer.allocate(32 << 20));
      await().until(() -> proxy.traffic.size() >= 1 << 20);
      sender.sendMessage(target, 2);
      assertThat(receiver.takeMessage().service()).isEqualTo(Service.CONTROL);
    }
  }

  @Test
  void blockedEventLoopStopsReadingAndThenReceivesEveryMessageInOrder() throws Exception {
    sender.sendMessage(receiver.peer, Service.STAGE, 0, ByteBuffer.allocate(0));
    receiver.takeMessage();
    var release = new CompletableFuture<Void>();
    receiver.eventLoop.execute(release::join);
    int messageCount = 120;
    ByteBuffer payload = ByteBuffer.allocate(1 << 20);
    for (int tag = 0; tag < messageCount; tag++) {
      sender.sendMessage(receiver.peer, Service.STAGE, tag, payload);
    }
    try {
      // The inbox and the socket buffers hold far less than half of the messages.
      await()
          .during(Duration.ofMillis(500))
          .until(() ->
              sender.eventLoop.getGroup().submit(sender.network::getQueuedBytes).get()
                  > (long) payload.remaining() * messageCount / 2);
    } finally {
      release.complete(null);
    }
    for (int tag = 0; tag < messageCount; tag++) {
      assertThat(receiver.takeMessage().header()).containsExactly(tag);
    }
  }

  @Test
  void signalsWhileTheLoopComputesButNotWhileItBlocks() throws Exception {
    assumeThat(ioThreadCount).isPositive();
    sender.sendMessage(receiver.peer, 1);
    receiver.takeMessage();
    var isComputing = new AtomicBoolean(true);
    var release = new CompletableFuture<Void>();
    sender.eventLoop.execute(() -> {
      sender.network.setBusySignal(receiver.peer, new byte[] {2});
      while (isComputing.get()) {
        Thread.onSpinWait();
      }
      release.join();
    });
    try {
      assertThat(receiver.takeMessage().header()).containsExactly(2);
      isComputing.set(false);
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> receiver.messages.poll(2, TimeUnit.SECONDS) == null);
    } finally {
      isComputing.set(false);
      release.complete(null);
    }
  }

  @Test
  void closesIdleDataConnectionOnBothSidesAndReopensItOnUse() throws Exception {
    sender.eventLoop.execute(() -> sender.network.setIdleTimeout(Duration.ofMillis(200)));
    sender.sendMessage(receiver.peer, 0);
    receiver.takeMessage();
    for (int tag : new int[] {1, 2}) {
      sender.sendMessage(receiver.peer, Service.STAGE, tag, ByteBuffer.allocate(0));
      assertThat(receiver.takeMessage().header()).containsExactly(tag);
      for (TestNode node : List.of(sender, receiver)) {
        // Only the control link remains.
        await()
            .until(() -> node.eventLoop.getGroup().submit(node.network::getLinkCount).get() == 1);
      }
    }
    assertThat(sender.exitedPeers).isEmpty();
    assertThat(receiver.exitedPeers).isEmpty();
  }

  @Test
  void opensStandbyConnectionWithoutAMessageAndClosesItOnceReleased() throws Exception {
    sender.eventLoop.execute(() -> {
      sender.network.setIdleTimeout(Duration.ofMillis(400));
      sender.network.keepConnected(Map.of(Service.STAGE, List.of(receiver.peer)));
    });
    await()
        .during(Duration.ofSeconds(1))
        .until(
            () -> receiver.eventLoop.getGroup().submit(receiver.network::getLinkCount).get() == 1);
    sender.sendMessage(receiver.peer, Service.STAGE, 1, ByteBuffer.allocate(0));
    assertThat(receiver.takeMessage().header()).containsExactly(1);
    sender.eventLoop.execute(() -> sender.network.keepConnected(Map.of()));
    await()
        .until(
            () -> receiver.eventLoop.getGroup().submit(receiver.network::getLinkCount).get() == 0);
  }

  @Test
  void reportsNoExitOfAPeerThatReconnectsWhileItsPortRefuses() throws Exception {
    try (var refusingPort = new Socket()) {
      refusingPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      try (var proxy = new RecordingProxy(receiver.peer.port(), Long.MAX_VALUE);
          var firewalled = new TestNode(credentials, ioThreadCount, refusingPort.getLocalPort())) {
        var target = new Peer("127.0.0.1", proxy.getPort(), Peer.ANY_INCARNATION);
        receiver.eventLoop.execute(
            () -> receiver.network.setReconnectTimeout(Duration.ofSeconds(2)));
        firewalled.sendMessage(target, 1);
        receiver.takeMessage();
        proxy.closeConnections();
        assertThat(receiver.exitedPeers.poll(3, TimeUnit.SECONDS)).isNull();
      }
    }
  }

  @Test
  void reportsExitWhenPortRefuses() throws Exception {
    sender.sendMessage(receiver.peer, 1);
    receiver.takeMessage();
    sender.close();
    assertThat(receiver.exitedPeers.poll(30, TimeUnit.SECONDS)).isEqualTo(sender.peer);
  }

  @Test
  void dropsMessagesForAnotherIncarnationAndReportsItsExit() throws Exception {
    var previous = new Peer("127.0.0.1", receiver.peer.port(), -1);
    sender.sendMessage(receiver.peer, 1);
    assertThat(receiver.takeMessage().header()).containsExactly(1);
    for (int tag : new int[] {3, 4}) {
      sender.sendMessage(previous, 2);
      sender.sendMessage(receiver.peer, tag);
      assertThat(receiver.takeMessage().header()).containsExactly(tag);
    }
    // The messages can use the receiver's new connection, but the report needs the sender's.
    await().atMost(Duration.ofSeconds(30)).until(() -> !sender.exitedPeers.isEmpty());
    assertThat(sender.exitedPeers).containsExactly(previous);
  }

  @Test
  void rejectsPeersWithoutTheNodeKey() throws Exception {
    SocketFactory clientOnly =
        credentials.getClientCredentials().createSslContext().getSocketFactory();
    for (SocketFactory factory : List.of(SocketFactory.getDefault(), clientOnly)) {
      try (Socket socket = connectSocket(factory)) {
        assertThatThrownBy(() -> completeHandshake(socket))
            .isInstanceOf(IOException.class)
            .isNotInstanceOf(SocketTimeoutException.class);
      }
    }
    sender.sendMessage(receiver.peer, 1);
    assertThat(receiver.takeMessage().sender()).isEqualTo(sender.peer);
  }

  @Test
  void oversizedFrameClosesOnlyItsOwnConnection() throws Exception {
    sender.sendMessage(receiver.peer, 1);
    receiver.takeMessage();
    try (Socket socket = connectSocket(credentials.createSslContext().getSocketFactory())) {
      completeHandshake(socket);
      writeFrame(socket, new byte[] {2});
      assertThat(receiver.takeMessage().header()).containsExactly(2);
      new DataOutputStream(socket.getOutputStream()).writeLong(Network.MAX_MESSAGE_BYTES + 1L);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    sender.sendMessage(receiver.peer, 3);
    assertThat(receiver.takeMessage().header()).containsExactly(3);
  }

  @Test
  void reportsReceiverExceptionAsUncaught() throws Exception {
    var failure = new IllegalStateException("planted");
    receiver.eventLoop.execute(() ->
        receiver.network.setReceiver(
            Service.CONTROL,
            (_, _, _) -> {
              throw failure;
            }));
    sender.sendMessage(receiver.peer, 1);
    assertThat(receiver.uncaughtExceptions.poll(30, TimeUnit.SECONDS)).isSameAs(failure);
  }

  private Socket connectSocket(SocketFactory factory) throws IOException {
    Socket socket = factory.createSocket(InetAddress.getLoopbackAddress(), receiver.peer.port());
    socket.setSoTimeout(20_000);
    return socket;
  }

  private void completeHandshake(Socket socket) throws IOException {
    Hello hello =
        Hello.newBuilder()
            .setProtocolVersion(Network.PROTOCOL_VERSION)
            .setService(Service.STAGE.name())
            .setHost(sender.peer.host())
            .setPort(sender.peer.port())
            .setIncarnation(sender.peer.incarnation())
            .build();
    writeFrame(socket, hello.toByteArray());
    var input = new DataInputStream(socket.getInputStream());
    input.skipNBytes(input.readLong() >>> Integer.SIZE);
    writeFrame(socket, new byte[0]);
  }

  private static void writeFrame(Socket socket, byte[] header) throws IOException {
    byte[] frame = new byte[FrameReader.PREFIX_BYTES + header.length];
    ByteBuffer.wrap(frame).putInt(header.length).putInt(0).put(header);
    socket.getOutputStream().write(frame);
  }
}
