package io.stagger.client.model;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/generation-queries}.
 *
 * @param pathHash identifies the real path of {@code location} on the client's machine
 */
public record GenerationQuery(@Nullable String location, long pathHash) {
  /**
   * The response to the query.
   *
   * @param generation of the latest recorded output on the workers at that path, or 0
   */
  public record Result(long generation) {}
}
