package io.stagger.coordinator.http;

import com.sun.net.httpserver.HttpExchange;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.ClientConfig;
import io.stagger.client.CoordinatorPeers;
import io.stagger.client.model.UploadedBlock;
import io.stagger.transport.security.ClientCredentials;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Answers the requests that need another coordinator. A follower forwards a request instead of
 * redirecting it, because HTTP libraries drop the token when they follow a redirect to another
 * host.
 */
final class PeerRequests {
  private static final Duration LEADER_CHECK_INTERVAL = Duration.ofMillis(500);

  private final LocalCoordinator coordinator;
  private final CoordinatorPeers peers;

  PeerRequests(LocalCoordinator coordinator, ClientCredentials credentials) {
    this.coordinator = coordinator;
    peers =
        new CoordinatorPeers(
            new ClientConfig(
                coordinator.urls(), credentials.getApiToken(), credentials.getAuthorityPem()));
  }

  /** Returns nothing if this coordinator answers the request itself. */
  Optional<Response> findResponse(HttpExchange exchange, Request request) throws IOException {
    String method = exchange.getRequestMethod();
    URI target = exchange.getRequestURI();
    String path = target.getRawPath();
    if (method.equals("GET") && path.equals("/v1/coordinators")) {
      return Optional.of(Response.ofJson(peers.getCoordinators()));
    }
    URI leaderUrl = coordinator.getStatus().leaderUrl();
    if (leaderUrl == null
        || exchange.getRequestHeaders().containsKey(CoordinatorPeers.NO_FORWARD_HEADER)
        || leaderUrl.equals(coordinator.getUrl())
        || !(method + " " + path).matches("(GET|POST|DELETE) /v1/(?!coordinator$).*")) {
      return Optional.empty();
    }
    String query = target.getRawQuery() == null ? "" : "?" + target.getRawQuery();
    if (method.equals("GET") && path.equals(OutputRoutes.CENTROIDS_PATH)) {
      return Optional.of(
          Response.ofStream(
              runWhileLeading(leaderUrl, () -> peers.forwardDownload(leaderUrl, path + query))));
    }
    // The leader closes the connection on a body above its limit, and its response is then lost.
    byte[] content =
        request.readBody(
            path.startsWith("/v1/leases/") ? UploadedBlock.MAX_BYTES : Request.MAX_JSON_BYTES);
    byte[] body =
        runWhileLeading(
            leaderUrl, () -> peers.forwardRequest(leaderUrl, method, path + query, content));
    boolean isBlock = method.equals("GET") && path.startsWith("/v1/leases/");
    return Optional.of(
        new Response(200, isBlock ? "application/octet-stream" : "application/json", body));
  }

  /** A paused leader never answers, so {@code forwarding} ends when another one is elected. */
  private <T> T runWhileLeading(URI leaderUrl, Callable<T> forwarding) throws IOException {
    var response = new FutureTask<>(forwarding);
    Thread thread = Thread.startVirtualThread(response);
    try {
      while (!thread.join(LEADER_CHECK_INTERVAL)) {
        URI currentUrl = coordinator.getStatus().leaderUrl();
        if (currentUrl != null && !currentUrl.equals(leaderUrl)) {
          throw new StaggerException(
              ErrorCode.OUTCOME_UNKNOWN,
              "the leader changed from %s to %s before it answered"
                  .formatted(leaderUrl, currentUrl));
        }
      }
    } catch (InterruptedException e) {
      throw new IOException("the server is closing", e);
    } finally {
      response.cancel(true);
    }
    if (response.state() == Future.State.SUCCESS) {
      return response.resultNow();
    }
    throw response.exceptionNow() instanceof StaggerException failure
        ? failure
        : new IllegalStateException("cannot forward to " + leaderUrl, response.exceptionNow());
  }
}
