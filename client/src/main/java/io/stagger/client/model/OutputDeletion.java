package io.stagger.client.model;

import java.util.List;

/**
 * The reply of {@code DELETE /v1/outputs}.
 *
 * @param remainingHosts those that may still have a directory, which a repeat removes
 */
public record OutputDeletion(List<String> remainingHosts) {
  public OutputDeletion {
    remainingHosts = List.copyOf(remainingHosts);
  }
}
