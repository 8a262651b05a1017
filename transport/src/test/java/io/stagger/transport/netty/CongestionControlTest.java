package io.stagger.transport.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.FutureListener;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.netty.HandshakeHandler.Session;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CongestionControlTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "bbr, reno bbr, reno",
    "bbr2, reno cubic bbr2, cubic",
    "cubic, reno cubic,",
    "dctcp, reno dctcp,"
  })
  void replacesOnlyBbr(String configured, String allowed, String expected) throws IOException {
    Files.writeString(directory.resolve("tcp_congestion_control"), configured + "\n");
    Files.writeString(directory.resolve("tcp_allowed_congestion_control"), allowed + "\n");

    assertThat(CongestionControl.findReplacement(directory).orElse(null)).isEqualTo(expected);
  }

  @Test
  void neitherEndOfAConnectionUsesBbr() throws Exception {
    assumeThat(Epoll.isAvailable()).isTrue();
    BlockingQueue<String> algorithms = new LinkedBlockingQueue<>();
    FutureListener<Session> listener =
        handshake -> {
          ByteBuffer name = handshake.get().channel().config().getOption(CongestionControl.OPTION);
          algorithms.add(US_ASCII.decode(name).toString());
        };
    try (var loop = new NettyEventLoop("test-loop")) {
      var factory = new SessionFactory(loop, ClusterCredentials.generate(directory, List.of()));
      var peer = new Peer("127.0.0.1", 1, 1);
      Channel server =
          factory.bindListener(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              channel -> factory.acceptSession(channel, peer, listener));
      server.config().setAutoRead(true);
      int port = ((InetSocketAddress) server.localAddress()).getPort();
      factory.openSession(new Link.Key(peer.host(), port, Service.STAGE), peer, listener);

      for (int end = 0; end < 2; end++) {
        assertThat(algorithms.poll(30, TimeUnit.SECONDS)).matches("(?!bbr)\\w+\\x00*");
      }
    }
  }
}
