package io.stagger.coordinator.raft;

import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Confirms with heartbeats, before each read, that no other leader has been elected. Ratis does so
 * only once for each commit index, so a deposed leader would answer from its old state until it
 * steps down. Thread-safe.
 */
final class LeadershipCheck {
  private final Map<RaftPeerId, FollowerAppender> appenders = new ConcurrentHashMap<>();
  private final Set<Confirmation> confirmations = ConcurrentHashMap.newKeySet();

  private static final class Confirmation {
    private final CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    private final Map<FollowerAppender, Long> firstCallIds = new ConcurrentHashMap<>();
    private final Set<RaftPeerId> confirmingPeers = ConcurrentHashMap.newKeySet();

    /** Returns the lowest call id whose reply counts. Ratis may add or replace an appender. */
    long triggerRequestOnce(FollowerAppender appender) {
      return firstCallIds.computeIfAbsent(appender, FollowerAppender::triggerRequest);
    }

    /** A change of members needs a majority of both the old and the new ones. */
    void addPeer(RaftPeerId peerId, RaftConfiguration configuration) {
      confirmingPeers.add(peerId);
      if (hasMajority(configuration.getCurrentPeers())
          && (configuration.getPreviousPeers().isEmpty()
              || hasMajority(configuration.getPreviousPeers()))) {
        result.complete(null);
      }
    }

    private boolean hasMajority(Collection<RaftPeer> peers) {
      return peers.stream().map(RaftPeer::getId).filter(confirmingPeers::contains).count()
          > peers.size() / 2;
    }
  }

  /** Completes once a majority has acknowledged a request that was created after this call. */
  CompletableFuture<@Nullable Void> confirmLeadership(RaftServer.Division division) {
    var confirmation = new Confirmation();
    confirmations.add(confirmation);
    var _ = confirmation.result.whenComplete((_, _) -> confirmations.remove(confirmation));
    if (division.getInfo().isLeaderReady()) {
      appenders.values().forEach(confirmation::triggerRequestOnce);
      confirmation.addPeer(division.getId(), division.getRaftConf());
    } else {
      failConfirmation(confirmation);
    }
    return confirmation.result;
  }

  void addAppender(FollowerAppender appender) {
    appenders.put(appender.getFollowerId(), appender);
  }

  void recordAcknowledgement(FollowerAppender appender, long callId) {
    for (Confirmation confirmation : confirmations) {
      if (callId >= confirmation.triggerRequestOnce(appender)) {
        confirmation.addPeer(appender.getFollowerId(), appender.getServer().getRaftConf());
      }
    }
  }

  void onStepDown() {
    appenders.clear();
    confirmations.forEach(LeadershipCheck::failConfirmation);
  }

  private static void failConfirmation(Confirmation confirmation) {
    confirmation.result.completeExceptionally(new IOException("the leader has stepped down"));
  }
}
