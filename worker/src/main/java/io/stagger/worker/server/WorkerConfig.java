package io.stagger.worker.server;

import io.stagger.api.StaggerException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * The settings of a worker process.
 *
 * @param bindAddress the listening address; port 0 selects a free port
 * @param advertisedPort the port at which peers reach the worker, or 0 for the bound port
 * @param coordinators the transport addresses of the coordinators
 * @param memoryBytes the memory that jobs may use, heap and native together
 * @param allowedRoots the directories and {@code s3://} prefixes that jobs may read and write
 * @param isEphemeral whether its machine may vanish with its disk
 */
public record WorkerConfig(
    String nodeId,
    Path dataDirectory,
    Path credentialsDirectory,
    InetSocketAddress bindAddress,
    String advertisedHost,
    int advertisedPort,
    List<InetSocketAddress> coordinators,
    String failureDomain,
    int threadCount,
    long memoryBytes,
    List<String> allowedRoots,
    boolean isEphemeral) {
  public WorkerConfig {
    coordinators = List.copyOf(coordinators);
    allowedRoots = List.copyOf(allowedRoots);
    if (coordinators.isEmpty()) {
      throw StaggerException.invalidInput("Worker " + nodeId + " has no coordinator address");
    }
    if (threadCount < 1 || memoryBytes < 1) {
      throw StaggerException.invalidInput(
          "Worker %s has threadCount %d and memoryBytes %d; both must be positive"
              .formatted(nodeId, threadCount, memoryBytes));
    }
  }
}
