package io.stagger.coordinator.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.CoordinatorPeers;
import io.stagger.client.StreamedBody;
import io.stagger.client.TimedWrites;
import io.stagger.transport.security.ClientCredentials;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTPS port of a coordinator: authentication, error responses and redirects to the leader. */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);

  private static final String BEARER_PREFIX = "Bearer ";
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  private static final int WRITE_BYTES = 64 << 10;

  static {
    // The JDK server takes these settings only as system properties.
    System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqHeaderSize", "32768");
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "4096");
  }

  private final Router router;
  private final BlockTransferLimits transferLimits = new BlockTransferLimits();
  private final PeerRequests peerRequests;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final ClientCredentials clientCredentials;
  private final LocalCoordinator coordinator;
  private final HttpsServer server;

  /** Starts serving on {@code bindAddress}. */
  public ApiServer(
      InetSocketAddress bindAddress,
      ClusterCredentials credentials,
      LocalCoordinator coordinator,
      Router router)
      throws IOException {
    this(bindAddress, credentials, coordinator, router, REQUEST_TIMEOUT);
  }

  /** {@code requestTimeout} bounds a request until it is authenticated. */
  ApiServer(
      InetSocketAddress bindAddress,
      ClusterCredentials credentials,
      LocalCoordinator coordinator,
      Router router,
      Duration requestTimeout)
      throws IOException {
    clientCredentials = credentials.getClientCredentials();
    this.coordinator = coordinator;
    this.router = router;
    peerRequests = new PeerRequests(coordinator, clientCredentials);
    server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(credentials.createSslContext()));
    try {
      server.bind(bindAddress, 1024);
    } catch (IOException e) {
      server.stop(0);
      throw new IOException("cannot listen on %s: %s".formatted(bindAddress, e.getMessage()), e);
    }
    server.createContext("/", this::handleExchange);
    server.setExecutor(
        exchange -> executor.execute(() -> RequestTimer.runExchange(exchange, requestTimeout)));
    server.start();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    boolean isAuthenticated = isAuthenticated(exchange);
    RequestTimer timer = RequestTimer.getCurrent();
    // From here on only a stalled read or write times out, so a block may cross a slow link.
    if (isAuthenticated) {
      timer.stop();
    }
    Optional<Semaphore> permits = transferLimits.findPermits(exchange).filter(_ -> isAuthenticated);
    permits.ifPresent(Semaphore::acquireUninterruptibly);
    try {
      Response response = createResponse(exchange, isAuthenticated);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType());
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set(
          "Content-Security-Policy",
          "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'");
      if (response.status() == 401) {
        headers.set("WWW-Authenticate", "Bearer");
      }
      writeResponse(exchange, response.status(), response.openBody());
      // Closing would first wait for the rest of a refused request body.
      exchange.getResponseBody().flush();
    } finally {
      permits.ifPresent(Semaphore::release);
      timer.start();
      exchange.close();
    }
  }

  /** A failure after the headers closes the connection, so the client sees an incomplete body. */
  private static void writeResponse(HttpExchange exchange, int status, StreamedBody body)
      throws IOException {
    try (InputStream content = body.content()) {
      long length = exchange.getRequestMethod().equals("HEAD") ? 0 : body.length();
      exchange.sendResponseHeaders(status, length == 0 ? -1 : length);
      for (long offset = 0; offset < length; offset += WRITE_BYTES) {
        // The interrupt closes the connection of a client that has stopped reading.
        TimedWrites.writeBytes(
            exchange.getResponseBody(),
            content.readNBytes(WRITE_BYTES),
            WRITE_TIMEOUT,
            Thread.currentThread()::interrupt);
      }
    }
  }

  private Response createResponse(HttpExchange exchange, boolean authenticated) throws IOException {
    Optional<Response> health = findHealthResponse(exchange.getRequestURI().getPath());
    if (health.isPresent()) {
      return health.get();
    }
    Optional<Response> dashboardFile = DashboardFiles.findFile(exchange, authenticated);
    if (dashboardFile.isPresent()) {
      return dashboardFile.get();
    }
    if (!authenticated) {
      return Response.ofError(
          new StaggerException(
              ErrorCode.UNAUTHENTICATED,
              "the bearer token is missing or belongs to another cluster"));
    }
    try {
      String length = exchange.getRequestHeaders().getFirst("Content-Length");
      long declaredLength = length == null ? 0 : Long.parseLong(length);
      String method = exchange.getRequestMethod();
      URI target = exchange.getRequestURI();
      InputStream body =
          new TimedInputStream(
              exchange.getRequestBody(),
              transferLimits.findPermits(exchange).isPresent() ? READ_TIMEOUT : REQUEST_TIMEOUT);
      Optional<Response> forwarded =
          peerRequests.findResponse(exchange, new Request(target, declaredLength, body, List.of()));
      return forwarded.isPresent()
          ? forwarded.get()
          : router.dispatchRequest(method, target, declaredLength, body);
    } catch (Request.BodyTooLargeException e) {
      return Response.ofError(StaggerException.invalidInput(String.valueOf(e.getMessage())))
          .withStatus(413);
    } catch (RuntimeException e) {
      if (e instanceof StaggerException failure) {
        return createErrorResponse(exchange, failure);
      }
      LOG.error("{} {} failed", exchange.getRequestMethod(), exchange.getRequestURI(), e);
      return Response.ofError(
              new StaggerException(ErrorCode.OUTCOME_UNKNOWN, "internal error: " + e))
          .withStatus(500);
    }
  }

  /** These need no token, so they reveal only a status code. */
  private Optional<Response> findHealthResponse(@Nullable String path) {
    if (!"/healthz".equals(path) && !"/readyz".equals(path)) {
      return Optional.empty();
    }
    boolean isAvailable = "/healthz".equals(path) || coordinator.isReady();
    return Optional.of(new Response(isAvailable ? 200 : 503, "text/plain", new byte[0]));
  }

  private boolean isAuthenticated(HttpExchange exchange) {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    return header != null
        && header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        && clientCredentials.matchesApiToken(header.substring(BEARER_PREFIX.length()));
  }

  private Response createErrorResponse(HttpExchange exchange, StaggerException failure) {
    Response response = Response.ofError(failure);
    URI leaderUrl = coordinator.getStatus().leaderUrl();
    if (failure.getCode() != ErrorCode.UNAVAILABLE
        || !exchange.getRequestHeaders().containsKey(CoordinatorPeers.NO_FORWARD_HEADER)
        || leaderUrl == null
        || leaderUrl.equals(coordinator.getUrl())) {
      return response;
    }
    URI target = exchange.getRequestURI();
    String query = target.getRawQuery() == null ? "" : "?" + target.getRawQuery();
    exchange.getResponseHeaders().set("Location", leaderUrl + target.getRawPath() + query);
    return response.withStatus(307);
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }
}
