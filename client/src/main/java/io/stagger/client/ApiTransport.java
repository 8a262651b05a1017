package io.stagger.client;

import java.net.URI;

/** Sends one request to one coordinator, once. */
@FunctionalInterface
interface ApiTransport {
  /**
   * Returns the response body.
   *
   * @throws io.stagger.api.StaggerException with the server's code; or {@code UNAVAILABLE} if no
   *     byte of the request was sent; or {@code OUTCOME_UNKNOWN} if the connection failed after
   *     that
   */
  byte[] sendRequest(URI coordinator, ApiRequest request);
}
