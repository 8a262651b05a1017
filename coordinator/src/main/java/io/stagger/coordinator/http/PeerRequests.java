package io.stagger.coordinator.http;

import com.sun.net.httpserver.HttpExchange;
import io.stagger.client.ClientConfig;
import io.stagger.client.CoordinatorPeers;
import io.stagger.client.model.UploadedBlock;
import io.stagger.transport.security.ClientCredentials;
import java.io.IOException;
import java.net.URI;
import java.util.Optional;

/**
 * Answers the requests that need another coordinator. A follower forwards a request instead of
 * redirecting it, because HTTP libraries drop the token when they follow a redirect to another
 * host.
 */
final class PeerRequests {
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
    byte[] body =
        peers.forwardRequest(
            leaderUrl, method, path + query, request.readBody(UploadedBlock.MAX_BYTES));
    boolean isBlock = method.equals("GET") && path.startsWith("/v1/leases/");
    return Optional.of(
        new Response(200, isBlock ? "application/octet-stream" : "application/json", body));
  }
}
