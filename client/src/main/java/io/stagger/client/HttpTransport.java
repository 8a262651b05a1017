package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.ErrorResponse;
import io.stagger.client.model.Json;
import io.stagger.client.model.ServerProof;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request to one coordinator, once. It uses {@link HttpURLConnection} because that starts
 * much faster than {@code java.net.http} (journal/http-stack.md).
 */
final class HttpTransport {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  private final ClientConfig config;
  private final Map<URI, String> processTokens = new ConcurrentHashMap<>();
  private @Nullable SSLSocketFactory socketFactory;

  HttpTransport(ClientConfig config) {
    this.config = config;
  }

  /**
   * Returns the response body.
   *
   * @throws StaggerException with the server's code; or {@code UNAVAILABLE} if no byte of the
   *     request was sent; or {@code OUTCOME_UNKNOWN} if the connection failed after that
   */
  byte[] sendRequest(URI coordinator, ApiRequest request) {
    HttpURLConnection connection;
    try {
      connection = openConnection(coordinator, request);
    } catch (IOException e) {
      throw new StaggerException(
          ErrorCode.UNAVAILABLE,
          "cannot connect to %s: %s".formatted(coordinator, e.getMessage()),
          e);
    }
    try {
      if (connection.getDoOutput()) {
        try (OutputStream output = connection.getOutputStream()) {
          output.write(request.body());
        }
      }
      return readResponse(coordinator, connection);
    } catch (IOException e) {
      connection.disconnect();
      throw new StaggerException(
          ErrorCode.OUTCOME_UNKNOWN,
          "lost contact with %s: %s".formatted(coordinator, e.getMessage()),
          e);
    }
  }

  /**
   * Must precede other requests to a coordinator process without TLS, which never gets the API
   * token.
   */
  void authenticateServer(String id, URI coordinator, Duration timeout) {
    if (usesTls(coordinator)) {
      return;
    }
    String nonce = UUID.randomUUID().toString();
    ApiRequest request =
        ApiRequest.of("GET", ServerProof.PATH + "?%s", nonce).withResponseTimeout(timeout);
    ServerProof proof = parseResponse(sendRequest(coordinator, request), ServerProof.class);
    if (!proof.isValid(config.token(), id, nonce)) {
      throw new StaggerException(
          ErrorCode.UNAUTHENTICATED,
          "%s has another API token, or is not %s".formatted(coordinator, id));
    }
    processTokens.put(
        coordinator, ServerProof.deriveProcessToken(config.token(), proof.serverNonce()));
  }

  private static boolean usesTls(URI coordinator) {
    return coordinator.getScheme().equals("https");
  }

  static <T> T parseResponse(byte[] body, Class<T> type) {
    try {
      return Json.parse(body, type);
    } catch (IOException e) {
      throw new StaggerException(
          ErrorCode.OUTCOME_UNKNOWN, "invalid response: " + e.getMessage(), e);
    }
  }

  private HttpURLConnection openConnection(URI coordinator, ApiRequest request) throws IOException {
    var connection =
        (HttpURLConnection)
            URI.create(coordinator + request.path()).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(getSocketFactory());
      // The cluster's own authority signs for its nodes alone, so the chain identifies the server.
      secureConnection.setHostnameVerifier((_, _) -> true);
    }
    connection.setRequestMethod(request.method());
    String token = usesTls(coordinator) ? config.token() : processTokens.get(coordinator);
    if (token != null) {
      connection.setRequestProperty("Authorization", "Bearer " + token);
    }
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setReadTimeout((int) request.responseTimeout().toMillis());
    if (request.method().equals("POST")) {
      connection.setDoOutput(true);
      // Streaming also stops the JDK from repeating the request on its own.
      connection.setFixedLengthStreamingMode(request.body().length);
    }
    connection.connect();
    return connection;
  }

  private static byte[] readResponse(URI coordinator, HttpURLConnection connection)
      throws IOException {
    int status = connection.getResponseCode();
    if (status == HttpURLConnection.HTTP_UNAUTHORIZED) {
      throw usesTls(coordinator)
          ? new StaggerException(ErrorCode.UNAUTHENTICATED, coordinator + " rejects the API token")
          : new StaggerException(ErrorCode.UNAVAILABLE, coordinator + " has restarted");
    }
    byte[] body;
    try (InputStream input =
        status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      body = input == null ? new byte[0] : input.readAllBytes();
    }
    if (body.length < connection.getContentLengthLong()) {
      throw new IOException("the response ended after %d bytes".formatted(body.length));
    }
    if (status == HttpURLConnection.HTTP_OK) {
      return body;
    }
    throw parseResponse(body, ErrorResponse.class).error().toException();
  }

  private synchronized SSLSocketFactory getSocketFactory() {
    if (socketFactory == null) {
      try {
        KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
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
