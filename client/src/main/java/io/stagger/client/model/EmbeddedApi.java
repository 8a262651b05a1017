package io.stagger.client.model;

import java.net.URI;

/** The endpoints of a coordinator in the caller's own process, which need no connection. */
@FunctionalInterface
public interface EmbeddedApi {
  /** Returns the response body, or throws the error as a {@code StaggerException}. */
  byte[] handleRequest(String method, URI target, byte[] body);
}
