package io.stagger.coordinator.http;

import io.stagger.client.model.CoordinatorStatus;
import io.stagger.coordinator.raft.RaftStatus;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The coordinator that serves a request.
 *
 * @param urls the base URL of every coordinator, by node id
 */
public record LocalCoordinator(
    String nodeId, Map<String, URI> urls, Supplier<RaftStatus> raftStatus) {
  URI getUrl() {
    return Objects.requireNonNull(urls.get(nodeId));
  }

  /** Returns whether this coordinator votes and knows a leader. */
  boolean isReady() {
    RaftStatus raft = raftStatus.get();
    return raft.voting() && raft.leaderNodeId() != null;
  }

  CoordinatorStatus getStatus() {
    RaftStatus raft = raftStatus.get();
    String leaderNodeId = raft.leaderNodeId();
    return new CoordinatorStatus(
        nodeId,
        getUrl(),
        raft.voting() ? CoordinatorStatus.State.UP : CoordinatorStatus.State.RECOVERING,
        // A blocked state machine does not learn that it was deposed, but the Raft server does.
        raft.leader() && nodeId.equals(leaderNodeId),
        leaderNodeId == null ? null : urls.get(leaderNodeId));
  }
}
