package io.stagger.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The workers and the replica health, as the leader sees them.
 *
 * @param leader the node id of the leader
 * @param unreportedSinceRestore the workers and hosts for which a metadata restore still waits
 */
public record ClusterStatus(
    String leader,
    List<Worker> workers,
    int requiredFailureDomains,
    int answeringFailureDomains,
    long blockCount,
    long underReplicatedBlockCount,
    long unavailableBlockCount,
    List<String> unreportedSinceRestore) {

  public List<String> listWorkerIds() {
    return workers.stream().map(Worker::id).toList();
  }

  /**
   * A registered worker.
   *
   * @param state {@code UP}, {@code DOWN}, {@code DRAINING} or {@code DRAINED}
   * @param freeDiskBytes not current if {@code state} is {@code DOWN}
   * @param exclusionReason why jobs run without it although it answers
   */
  public record Worker(
      String id,
      String state,
      String host,
      int port,
      String failureDomain,
      int threadCount,
      long memoryBytes,
      long blockCount,
      long blockBytes,
      long freeDiskBytes,
      @Nullable String exclusionReason) {}
}
