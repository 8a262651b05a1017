package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.ErrorResponse;
import io.stagger.client.model.Json;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.io.Closer;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests over TLS, so only a server with the cluster's certificate receives the token. It
 * uses HttpCore because that starts faster than both of the JDK's clients
 * (journal/client-start.md).
 */
final class HttpTransport implements ApiTransport {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int DEFAULT_PORT = 443;

  /** Well below the time after which the server closes an idle connection. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private record IdleConnection(DefaultBHttpClientConnection connection, long sinceNanos) {}

  private record Response(int status, byte[] body) {}

  private final ClientConfig config;
  private final Map<URI, Deque<IdleConnection>> idleConnections = new ConcurrentHashMap<>();
  private @Nullable SSLSocketFactory socketFactory;

  HttpTransport(ClientConfig config) {
    this.config = config;
  }

  @Override
  public byte[] sendRequest(URI coordinator, ApiRequest request) {
    Deque<IdleConnection> pool =
        idleConnections.computeIfAbsent(coordinator, _ -> new ConcurrentLinkedDeque<>());
    DefaultBHttpClientConnection reused = takeConnection(pool);
    DefaultBHttpClientConnection connection =
        reused == null ? openConnection(coordinator, request.responseTimeout()) : reused;
    Response response;
    try {
      response = readResponse(exchangeHeaders(connection, coordinator, request));
    } catch (IOException | HttpException e) {
      connection.close(CloseMode.IMMEDIATE);
      // The server may have restarted since the connection's last use.
      if (reused != null
          && request.method().equals("GET")
          && !(e instanceof SocketTimeoutException)) {
        return sendRequest(coordinator, request);
      }
      throw describeLostContact(coordinator, e);
    }
    if (response.status() == HttpStatus.SC_OK) {
      pool.addFirst(new IdleConnection(connection, System.nanoTime()));
      return response.body();
    }
    // The server closes a connection whose request body it has not read.
    connection.close(CloseMode.IMMEDIATE);
    throw describeError(coordinator, response);
  }

  /** As {@link #sendRequest}, on a connection of its own, which closing the body closes. */
  StreamedBody openBody(URI coordinator, ApiRequest request) {
    DefaultBHttpClientConnection connection =
        openConnection(coordinator, request.responseTimeout());
    Response error;
    try {
      ClassicHttpResponse response = exchangeHeaders(connection, coordinator, request);
      HttpEntity entity = response.getEntity();
      if (response.getCode() == HttpStatus.SC_OK && entity != null) {
        return new StreamedBody(
            entity.getContentLength(),
            new FilterInputStream(entity.getContent()) {
              @Override
              public void close() {
                connection.close(CloseMode.IMMEDIATE);
              }
            });
      }
      error = readResponse(response);
    } catch (IOException | HttpException e) {
      connection.close(CloseMode.IMMEDIATE);
      throw describeLostContact(coordinator, e);
    }
    connection.close(CloseMode.IMMEDIATE);
    throw describeError(coordinator, error);
  }

  private static StaggerException describeLostContact(URI coordinator, Exception cause) {
    return new StaggerException(
        ErrorCode.OUTCOME_UNKNOWN,
        "lost contact with %s: %s".formatted(coordinator, cause.getMessage()),
        cause);
  }

  private static StaggerException describeError(URI coordinator, Response response) {
    return response.status() == HttpStatus.SC_UNAUTHORIZED
        ? new StaggerException(ErrorCode.UNAUTHENTICATED, coordinator + " rejects the API token")
        : parseResponse(response.body(), ErrorResponse.class).error().toException();
  }

  static <T> T parseResponse(byte[] body, Class<T> type) {
    try {
      return Json.parse(body, type);
    } catch (IOException e) {
      throw describeInvalidResponse(e);
    }
  }

  static StaggerException describeInvalidResponse(IOException cause) {
    return new StaggerException(
        ErrorCode.OUTCOME_UNKNOWN, "invalid response: " + cause.getMessage(), cause);
  }

  /** Returns the connection that has answered last, unless it has been idle for too long. */
  private static @Nullable DefaultBHttpClientConnection takeConnection(Deque<IdleConnection> pool) {
    for (IdleConnection idle = pool.pollFirst(); idle != null; idle = pool.pollFirst()) {
      if (System.nanoTime() - idle.sinceNanos() < IDLE_TIMEOUT.toNanos()) {
        return idle.connection();
      }
      idle.connection().close(CloseMode.IMMEDIATE);
    }
    return null;
  }

  private DefaultBHttpClientConnection openConnection(URI coordinator, Duration handshakeTimeout) {
    SSLSocketFactory factory = getSocketFactory();
    var socket = new Socket(Proxy.NO_PROXY);
    try {
      int port = coordinator.getPort() < 0 ? DEFAULT_PORT : coordinator.getPort();
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) handshakeTimeout.toMillis());
      socket.connect(new InetSocketAddress(coordinator.getHost(), port), CONNECT_TIMEOUT_MILLIS);
      // The cluster's own authority signs for its nodes alone, so the chain identifies the server,
      // and the host name is not verified.
      var tlsSocket = (SSLSocket) factory.createSocket(socket, coordinator.getHost(), port, true);
      SSLParameters parameters = tlsSocket.getSSLParameters();
      // Each further version, cipher or group would be initialized only to be offered.
      parameters.setProtocols(new String[] {"TLSv1.3"});
      parameters.setCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
      parameters.setNamedGroups(new String[] {"x25519"});
      tlsSocket.setSSLParameters(parameters);
      tlsSocket.startHandshake();
      var connection = new DefaultBHttpClientConnection(null);
      connection.bind(tlsSocket, socket);
      return connection;
    } catch (IOException e) {
      Closer.closeQuietly(socket);
      throw new StaggerException(
          ErrorCode.UNAVAILABLE,
          "cannot connect to %s: %s".formatted(coordinator, e.getMessage()),
          e);
    }
  }

  private ClassicHttpResponse exchangeHeaders(
      DefaultBHttpClientConnection connection, URI coordinator, ApiRequest request)
      throws IOException, HttpException {
    var message =
        new BasicClassicHttpRequest(request.method(), coordinator.getRawPath() + request.path());
    message.addHeader("Host", coordinator.getRawAuthority());
    message.addHeader("Authorization", "Bearer " + config.token());
    message.addHeader(CoordinatorPeers.NO_FORWARD_HEADER, "true");
    message.addHeader("Content-Length", request.body().length);
    message.setEntity(
        new EntityTemplate(
            request.body().length,
            null,
            null,
            output ->
                TimedWrites.writeBytes(
                    output,
                    request.body(),
                    request.responseTimeout(),
                    () -> connection.close(CloseMode.IMMEDIATE))));
    connection.setSocketTimeout(Timeout.ofMilliseconds(request.responseTimeout().toMillis()));
    connection.sendRequestHeader(message);
    connection.sendRequestEntity(message);
    connection.flush();
    ClassicHttpResponse response = connection.receiveResponseHeader();
    connection.receiveResponseEntity(response);
    return response;
  }

  private static Response readResponse(ClassicHttpResponse response) throws IOException {
    HttpEntity entity = response.getEntity();
    return new Response(
        response.getCode(), entity == null ? new byte[0] : entity.getContent().readAllBytes());
  }

  private synchronized SSLSocketFactory getSocketFactory() {
    if (socketFactory == null) {
      try {
        KeyStore anchors = KeyStore.getInstance("JKS");
        anchors.load(null, null);
        anchors.setCertificateEntry(
            "cluster",
            CertificateFactory.getInstance("X.509")
                .generateCertificate(
                    new ByteArrayInputStream(config.certificateAuthority().getBytes(UTF_8))));
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(anchors);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(null, trust.getTrustManagers(), null);
        socketFactory = context.getSocketFactory();
      } catch (GeneralSecurityException | IOException e) {
        throw new StaggerException(
            ErrorCode.UNAUTHENTICATED, "certificateAuthority is invalid: " + e.getMessage(), e);
      }
    }
    return socketFactory;
  }
}
