package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.ErrorResponse;
import io.stagger.client.model.Json;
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
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests over TLS, so only a server with the cluster's certificate receives the token. It
 * uses {@link HttpURLConnection} because that starts much faster than {@code java.net.http}
 * (journal/http-stack.md).
 */
final class HttpTransport implements ApiTransport {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  private final ClientConfig config;
  private @Nullable SSLSocketFactory socketFactory;

  HttpTransport(ClientConfig config) {
    this.config = config;
  }

  @Override
  public byte[] sendRequest(URI coordinator, ApiRequest request) {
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
        (HttpsURLConnection)
            URI.create(coordinator + request.path()).toURL().openConnection(Proxy.NO_PROXY);
    connection.setSSLSocketFactory(getSocketFactory());
    // The cluster's own authority signs for its nodes alone, so the chain identifies the server.
    connection.setHostnameVerifier((_, _) -> true);
    connection.setRequestMethod(request.method());
    connection.setRequestProperty("Authorization", "Bearer " + config.token());
    connection.setRequestProperty(CoordinatorPeers.NO_FORWARD_HEADER, "true");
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
      throw new StaggerException(ErrorCode.UNAUTHENTICATED, coordinator + " rejects the API token");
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
