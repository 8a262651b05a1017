package io.stagger.coordinator.raft;

import org.jspecify.annotations.Nullable;

/**
 * One member's own view of the replicated log.
 *
 * @param voting whether it is in the configuration and has caught up since its start
 * @param leader whether its state machine currently acts as the leader
 * @param leaderNodeId the leader that it knows of
 */
public record RaftStatus(
    boolean voting, boolean leader, @Nullable String leaderNodeId, long term, long appliedIndex) {}
