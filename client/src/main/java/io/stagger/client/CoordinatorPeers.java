package io.stagger.client;

import io.stagger.client.model.CoordinatorStatus;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** The requests that one coordinator sends to the HTTP ports of the others. Thread-safe. */
public final class CoordinatorPeers {
  /** A request with this header is never forwarded: a follower answers it with a redirect. */
  public static final String NO_FORWARD_HEADER = "Stagger-No-Forward";

  /** Longer than any request may wait on the leader. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(100);

  private final ClientConfig config;
  private final HttpTransport transport;

  public CoordinatorPeers(ClientConfig config) {
    this.config = config;
    transport = new HttpTransport(config);
  }

  /** Sends a request once, and returns the body of its response. Throws the error of any other. */
  public byte[] forwardRequest(URI leaderUrl, String method, String pathAndQuery, byte[] body) {
    return transport.sendRequest(
        leaderUrl, new ApiRequest(method, pathAndQuery, body, false, RESPONSE_TIMEOUT));
  }

  /** As {@link #forwardRequest}, for a GET request whose response may not fit in memory. */
  public StreamedBody forwardDownload(URI leaderUrl, String pathAndQuery) {
    return transport.openBody(
        leaderUrl, new ApiRequest("GET", pathAndQuery, new byte[0], false, RESPONSE_TIMEOUT));
  }

  public List<CoordinatorStatus> getCoordinators() {
    return new LeaderConnection(config, transport, Duration.ZERO).getCoordinators();
  }
}
