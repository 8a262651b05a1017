package io.stagger.formats.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stagger.api.ErrorCode;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.retries.api.AcquireInitialTokenRequest;
import software.amazon.awssdk.retries.api.RefreshRetryTokenRequest;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.retries.api.RetryToken;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** One loopback server mocks S3, STS, the instance metadata service and a proxy. */
class S3SettingsTest {
  private static final String EXPIRATION = "2999-01-01T00:00:00Z";

  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final Map<String, String> environment = new HashMap<>();
  private HttpServer server;
  private String url;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::answerRequest);
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort();
    environment.put("AWS_ENDPOINT_URL", url);
    environment.put("AWS_EC2_METADATA_SERVICE_ENDPOINT", url);
    environment.put("AWS_ROLE_ARN", "arn:aws:iam::1:role/nightly");
    environment.put(
        "AWS_WEB_IDENTITY_TOKEN_FILE",
        Files.writeString(directory.resolve("token"), "pod-token").toString());
    environment.put(
        "AWS_CONFIG_FILE",
        Files.writeString(directory.resolve("config"), "[profile crawl]\nregion=eu-west-3")
            .toString());
    environment.put(
        "AWS_SHARED_CREDENTIALS_FILE",
        Files.writeString(
                directory.resolve("credentials"),
                "[crawl]\naws_access_key_id=PROFILE\naws_secret_access_key=s")
            .toString());
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void contactsNoCredentialsProviderByDefault() {
    assertThat(listNames("s3://bucket/links")).hasSize(2);
    assertThat(requests)
        .isNotEmpty()
        .allMatch(request -> request.matches("\\w+ /bucket\\S* null "));
  }

  @ParameterizedTest
  @CsvSource({
    "AWS_PROFILE, crawl, PROFILE, /eu-west-3/s3/",
    "STAGGER_S3_CREDENTIALS, web-identity, WEB, WebIdentityToken=pod-token",
    "STAGGER_S3_CREDENTIALS, instance, INSTANCE, PUT /latest/api/token"
  })
  void signsWithTheSelectedProvider(String name, String value, String keyId, String expected) {
    environment.put(name, value);
    assertThat(listNames("s3://bucket/links")).hasSize(2);
    assertThat(requests).anyMatch(request -> request.contains(expected));
    assertThat(requests.getLast()).contains("Credential=" + keyId + "/");
  }

  @Test
  void usesTheContainerRoleIfItsVariableIsSet() {
    String endpoint = url + "/security-credentials/nightly";
    environment.put("AWS_CONTAINER_CREDENTIALS_FULL_URI", endpoint);
    // The SDK reads the process's environment, for which this property stands in.
    System.setProperty("aws.containerCredentialsFullUri", endpoint);
    try {
      assertThat(listNames("s3://bucket/links")).hasSize(2);
    } finally {
      System.clearProperty("aws.containerCredentialsFullUri");
    }
    assertThat(requests.getFirst()).startsWith("GET /security-credentials/nightly");
    assertThat(requests.getLast()).contains("Credential=INSTANCE/");
  }

  @Test
  void aThrottledRequestPersistsForTenMinutesAndIsNoInputError() {
    RetryStrategy strategy = S3Settings.createRetryStrategy();
    Throwable failure = S3Exception.builder().statusCode(503).build();
    RetryToken token =
        strategy.acquireInitialToken(AcquireInitialTokenRequest.create("bucket")).token();
    Duration totalDelay = Duration.ZERO;
    for (int attempt = 1; attempt < strategy.maxAttempts(); attempt++) {
      var retry =
          strategy.refreshRetryToken(
              RefreshRetryTokenRequest.builder().token(token).failure(failure).build());
      token = retry.token();
      totalDelay = totalDelay.plus(retry.delay());
    }

    assertThat(totalDelay).isGreaterThan(Duration.ofMinutes(10));
    assertThatThrownBy(() ->
            new S3Objects(environment)
                .sendRequest(_ -> {
                  throw (S3Exception) failure;
                }))
        .satisfies(error ->
            assertThat(InputFile.createReadError("key", (IOException) error).getCode())
                .isEqualTo(ErrorCode.JOB_FAILED));
  }

  @Test
  void rejectsAnUnknownProvider() {
    environment.put("STAGGER_S3_CREDENTIALS", "role");
    assertThatThrownBy(() -> listNames("s3://bucket/links")).hasMessageContaining("but is 'role'");
  }

  @Test
  void usesTheProxyUnlessTheHostIsExcluded() {
    environment.put("http_proxy", url);
    environment.put("no_proxy", "27.0.0.1");
    listNames("s3://bucket/links");
    assertThat(requests.getLast()).contains(" " + url + "/bucket");
    environment.put("no_proxy", ".internal, 127.0.0.1");
    listNames("s3://bucket/links");
    assertThat(requests.getLast()).contains(" /bucket");
  }

  @Test
  void tunnelsThroughTheHttpsProxy() throws Exception {
    try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      proxy.setSoTimeout(30_000);
      environment.put("AWS_ENDPOINT_URL", url.replace("http:", "https:"));
      environment.put("HTTPS_PROXY", "127.0.0.1:" + proxy.getLocalPort());
      var listing = new FutureTask<>(() -> listNames("s3://bucket/links"));
      Thread.startVirtualThread(listing);
      try (Socket socket = proxy.accept()) {
        assertThat(
                new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                    .readLine())
            .startsWith("CONNECT " + URI.create(url).getAuthority());
      } finally {
        listing.cancel(true);
      }
    }
  }

  @Test
  void listsAGlobByItsLiteralPrefix() {
    assertThat(listNames("s3://bucket/links/day-1*.tsv"))
        .containsExactly("s3://bucket/links/day-1.tsv");
    assertThat(requests)
        .anyMatch(request -> request.contains("prefix=links%2Fday-1 "))
        .noneMatch(
            request -> request.contains("prefix=links%2F ") && !request.contains("max-keys=1"));
  }

  @Test
  void listsOnlyWholeDirectoriesOfADirectoryBucket() {
    environment.put("AWS_PROFILE", "crawl");
    assertThat(listNames("s3://crawl--euw3-az1--x-s3/links/day-1*.tsv")).hasSize(1);
    assertThat(listNames("s3://crawl--euw3-az1--x-s3/links/day-1.tsv")).hasSize(1);
    assertThat(requests)
        .filteredOn(request -> request.contains("prefix="))
        .isNotEmpty()
        .allMatch(request -> request.matches(".*prefix=[^& ]*%2F[& ].*"));
  }

  private List<String> listNames(String location) {
    return new FileAccess(List.of("s3://"), List.of(), environment)
        .listFiles(location).stream().map(InputFile::name).toList();
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String request = exchange.getRequestMethod() + " " + exchange.getRequestURI();
      requests.add(
          "%s %s %s"
              .formatted(
                  request,
                  exchange.getRequestHeaders().getFirst("Authorization"),
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
      exchange.getResponseHeaders().add("ETag", "1");
      if (request.startsWith("HEAD")) {
        exchange.getResponseHeaders().add("Content-Length", "4");
        exchange.sendResponseHeaders(request.endsWith("day-1.tsv") ? 200 : 404, -1);
      } else {
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write(createBody(request).getBytes(UTF_8));
      }
    }
  }

  private static String createBody(String request) {
    String credentials =
        "<Credentials><AccessKeyId>WEB</AccessKeyId><SecretAccessKey>s</SecretAccessKey>"
            + "<SessionToken>t</SessionToken><Expiration>"
            + EXPIRATION
            + "</Expiration></Credentials>";
    if (request.startsWith("POST")) {
      return "<Response><AssumeRoleWithWebIdentityResult>"
          + credentials
          + "</AssumeRoleWithWebIdentityResult></Response>";
    } else if (request.endsWith("?session")) {
      return "<CreateSessionResult>" + credentials + "</CreateSessionResult>";
    } else if (request.endsWith("/security-credentials/nightly")) {
      return """
      {"AccessKeyId": "INSTANCE", "SecretAccessKey": "s", "Token": "t", "Expiration": "%s"}
      """
          .formatted(EXPIRATION);
    } else if (request.contains("/latest/")) {
      return "nightly";
    }
    String object = "<Contents><Key>links/day-1.tsv</Key><ETag>1</ETag><Size>4</Size></Contents>";
    boolean matches = request.matches(".*prefix=links%2F(day-1)?(&.*)?");
    return "<ListBucketResult><IsTruncated>false</IsTruncated>"
        + (matches ? object + object.replace("day-1", "day-2") : "")
        + "</ListBucketResult>";
  }
}
