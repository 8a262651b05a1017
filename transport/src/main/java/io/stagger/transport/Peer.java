package io.stagger.transport;

import io.stagger.transport.proto.WorkerInfo;

/**
 * The listening address and incarnation of a process. A message for another incarnation is dropped,
 * unless it is addressed to {@link #ANY_INCARNATION}.
 */
public record Peer(String host, int port, long incarnation) {
  public static final long ANY_INCARNATION = 0;

  public static Peer of(WorkerInfo worker) {
    return new Peer(worker.getHost(), worker.getPort(), worker.getIncarnation());
  }

  /** The inverse of {@link #of}, which leaves the other fields unset. */
  public WorkerInfo toWorkerInfo() {
    return WorkerInfo.newBuilder().setHost(host).setPort(port).setIncarnation(incarnation).build();
  }
}
