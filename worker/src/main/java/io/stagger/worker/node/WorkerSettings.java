package io.stagger.worker.node;

import io.stagger.transport.Peer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker's configuration.
 *
 * @param memoryBytes the memory that jobs may use, heap and native together
 * @param coordinators the transport addresses of the coordinators, with any incarnation
 * @param dataDirectory null for a simulated worker
 * @param isEphemeral whether its machine may vanish with its disk
 */
public record WorkerSettings(
    String nodeId,
    String failureDomain,
    long memoryBytes,
    List<Peer> coordinators,
    @Nullable Path dataDirectory,
    boolean isEphemeral) {
  public WorkerSettings {
    coordinators = List.copyOf(coordinators);
  }

  /** Creates the settings of a worker that has no data directory. */
  public WorkerSettings(
      String nodeId, String failureDomain, long memoryBytes, List<Peer> coordinators) {
    this(nodeId, failureDomain, memoryBytes, coordinators, null, false);
  }

  /** Returns the file that stores which published outputs the worker has seen. */
  @Nullable Path findOutputStateFile() {
    return dataDirectory == null ? null : dataDirectory.resolve("published-outputs");
  }
}
