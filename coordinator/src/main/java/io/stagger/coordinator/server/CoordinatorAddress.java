package io.stagger.coordinator.server;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.URI;

/**
 * Where one coordinator listens.
 *
 * @param httpPort serves clients, the dashboard and metrics
 * @param raftPort serves the other coordinators; a sole coordinator does not open it
 * @param workerPort serves workers
 */
public record CoordinatorAddress(
    String id, String host, int httpPort, int raftPort, int workerPort) {
  public CoordinatorAddress {
    if (!id.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
      throw new IllegalArgumentException(
          "coordinator id must be 1 to 64 letters, digits, '.', '_' or '-', but is '%s'"
              .formatted(id));
    }
  }

  /** Returns the base URL of the HTTP API. */
  public URI toUrl() {
    return URI.create("https://" + NetUtil.toSocketAddressString(host, httpPort));
  }

  /** Resolves no name, so that every machine gets the same answer. */
  public boolean hasLoopbackHost() {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equals("localhost") : literal.isLoopbackAddress();
  }
}
