package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.FreePorts;
import io.stagger.coordinator.raft.RaftStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledPeerTest {
  /** Exceeds the socket buffers, so the server is reading the body once a write has returned. */
  private static final int BODY_BYTES = 32 << 20;

  private static final int TLS_HANDSHAKE_TYPE = 22;

  @Test
  void theNinthUploadStartsOnceAStalledOneIsDisconnected(@TempDir Path directory)
      throws IOException {
    List<Socket> stalled = new ArrayList<>();
    try (var api = new ApiFixture(directory)) {
      for (int index = 0; index < 8; index++) {
        stalled.add(sendHeader(api, api.leaderUrl, "POST /v1/leases/1/blocks", BODY_BYTES + 1));
        stalled.getLast().getOutputStream().write(new byte[BODY_BYTES]);
      }

      try (Socket ninth = sendHeader(api, api.leaderUrl, "POST /v1/leases/1/blocks", 0)) {
        assertThat(readStatus(ninth)).isEqualTo("HTTP/1.1 200");
      }
    } finally {
      for (Socket socket : stalled) {
        socket.close();
      }
    }
  }

  @Test
  void aFollowerStopsWaitingForAPausedLeaderAfterAnElection(@TempDir Path directory)
      throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    URI followerUrl = URI.create("https://127.0.0.1:" + FreePorts.findPort());
    var leaderId = new AtomicReference<>("paused");
    try (var api = new ApiFixture(directory);
        var paused = new ServerSocket(0, 1, loopback)) {
      URI pausedUrl = URI.create("https://127.0.0.1:" + paused.getLocalPort());
      var coordinator =
          new LocalCoordinator(
              "follower",
              Map.of("follower", followerUrl, "paused", pausedUrl, "elected", api.leaderUrl),
              () -> new RaftStatus(true, false, leaderId.get(), 3, 17));
      try (var _ =
              new ApiServer(
                  new InetSocketAddress(loopback, followerUrl.getPort()),
                  api.credentials,
                  coordinator,
                  new Router(new FakeClusterService(), coordinator));
          Socket request = sendHeader(api, followerUrl, "GET /v1/jobs", 0);
          var _ = paused.accept()) {
        leaderId.set("elected");

        assertThat(readStatus(request)).isEqualTo("HTTP/1.1 504");
      }
    }
  }

  @Test
  void onlyAnAuthenticatedBodyMayTakeLongerThanTheRequestTimeout(@TempDir Path directory)
      throws IOException, InterruptedException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    URI url = URI.create("https://127.0.0.1:" + FreePorts.findPort());
    var coordinator =
        new LocalCoordinator(
            "leader", Map.of("leader", url), () -> new RaftStatus(true, true, "leader", 3, 17));
    try (var api = new ApiFixture(directory)) {
      // The first handshake of a JVM is slow.
      sendHeader(api, api.leaderUrl, "GET /healthz", 0).close();
      try (var _ =
              new ApiServer(
                  new InetSocketAddress(loopback, url.getPort()),
                  api.credentials,
                  coordinator,
                  new Router(new FakeClusterService(), coordinator),
                  Duration.ofSeconds(5));
          var stalledHandshake = new Socket(loopback, url.getPort());
          Socket upload = sendHeader(api, url, "POST /v1/leases/1/blocks", 7)) {
        stalledHandshake.setSoTimeout(45_000);
        stalledHandshake.getOutputStream().write(TLS_HANDSHAKE_TYPE);
        for (int index = 0; index < 7; index++) {
          Thread.sleep(Duration.ofSeconds(1));
          upload.getOutputStream().write(index);
        }

        assertThat(readStatus(upload)).isEqualTo("HTTP/1.1 200");
        assertThat(stalledHandshake.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  private static Socket sendHeader(ApiFixture api, URI url, String request, int bodyBytes)
      throws IOException {
    Socket socket =
        api.credentials
            .getClientCredentials()
            .createSslContext()
            .getSocketFactory()
            .createSocket(url.getHost(), url.getPort());
    socket.setSoTimeout(45_000);
    String header =
        "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(request, bodyBytes, api.config.token());
    socket.getOutputStream().write(header.getBytes(US_ASCII));
    return socket;
  }

  private static String readStatus(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
  }
}
