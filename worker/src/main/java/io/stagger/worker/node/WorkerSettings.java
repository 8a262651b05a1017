package io.stagger.worker.node;

import io.stagger.transport.Peer;
import java.util.List;

/**
 * A worker's configuration.
 *
 * @param memoryBytes the memory that jobs may use, heap and native together
 * @param coordinators the transport addresses of the coordinators, with any incarnation
 */
public record WorkerSettings(
    String nodeId, String failureDomain, long memoryBytes, List<Peer> coordinators) {
  public WorkerSettings {
    coordinators = List.copyOf(coordinators);
  }
}
