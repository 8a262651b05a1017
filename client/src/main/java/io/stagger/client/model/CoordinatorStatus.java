package io.stagger.client.model;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's own view of itself. It needs no leader.
 *
 * @param leaderUrl the leader that it knows of
 */
public record CoordinatorStatus(
    String id, URI url, State state, boolean leader, @Nullable URI leaderUrl) {
  /** Whether a coordinator counts toward a majority. */
  public enum State {
    UP,
    /** Running, but still comparing logs with its peers, joining them or catching up. */
    RECOVERING,
    DOWN
  }
}
