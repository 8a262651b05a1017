package io.stagger.coordinator.http;

import com.sun.net.httpserver.HttpExchange;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** Bounds the blocks that a leader or a forwarding follower holds, whatever the client count. */
final class BlockTransferLimits {
  private static final int MAX_TRANSFERS_PER_DIRECTION = 8;

  private final Map<String, Semaphore> permitsByMethod =
      Map.of(
          "GET", new Semaphore(MAX_TRANSFERS_PER_DIRECTION, true),
          "POST", new Semaphore(MAX_TRANSFERS_PER_DIRECTION, true));

  /** Returns the permits of which {@code exchange} needs one until its response is written. */
  Optional<Semaphore> findPermits(HttpExchange exchange) {
    String path = exchange.getRequestURI().getRawPath();
    return Optional.ofNullable(permitsByMethod.get(exchange.getRequestMethod()))
        .filter(_ -> path.startsWith("/v1/leases/") || path.equals(OutputRoutes.CENTROIDS_PATH));
  }
}
