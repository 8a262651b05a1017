package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.stagger.client.model.ServerProof;
import io.stagger.transport.security.ClientCredentials;
import java.security.MessageDigest;
import java.util.UUID;

/** Checks the bearer token of a request, and proves this coordinator's identity to a client. */
final class Authenticator {
  private static final String BEARER_PREFIX = "Bearer ";

  private final ClientCredentials credentials;
  private final String nodeId;
  private final String serverNonce = UUID.randomUUID().toString();
  private final byte[] processToken;

  Authenticator(ClientCredentials credentials, String nodeId) {
    this.credentials = credentials;
    this.nodeId = nodeId;
    processToken =
        ServerProof.deriveProcessToken(credentials.getApiToken(), serverNonce).getBytes(UTF_8);
  }

  boolean isAuthenticated(HttpExchange exchange) {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return false;
    }
    String token = header.substring(BEARER_PREFIX.length());
    return credentials.matchesApiToken(token)
        || MessageDigest.isEqual(token.getBytes(UTF_8), processToken);
  }

  ServerProof createProof(String clientNonce) {
    return ServerProof.create(credentials.getApiToken(), nodeId, serverNonce, clientNonce);
  }
}
