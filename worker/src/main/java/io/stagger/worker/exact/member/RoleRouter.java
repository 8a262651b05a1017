package io.stagger.worker.exact.member;

import io.stagger.worker.stage.StageContext;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/**
 * Decides which members may hold the roles of a round, and how long a reducer waits for late ones.
 */
public final class RoleRouter {
  private static final long MIN_LATE_TIMEOUT_NANOS = Duration.ofMillis(25).toNanos();

  private final StageContext context;
  private final PeerMonitor monitor;
  private final BitSet avoidedMembers = new BitSet();
  private long roundStartNanos;

  RoleRouter(StageContext context, PeerMonitor monitor) {
    this.context = context;
    this.monitor = monitor;
  }

  public void startRound(List<Integer> avoided) {
    roundStartNanos = context.getEventLoop().nanoTime();
    avoidedMembers.clear();
    avoided.forEach(avoidedMembers::set);
  }

  public boolean isHealthy(int member) {
    return monitor.isResponsive(member) && !isAvoided(member);
  }

  /** Returns whether the previous round's total named {@code member} as slow or silent. */
  public boolean isAvoided(int member) {
    return avoidedMembers.get(member);
  }

  /** The last healthy member commits checkpoints: as a spare, it has the least busy link. */
  public boolean isCheckpointCommitter() {
    int member = context.getAssignment().getMembersCount() - 1;
    while (member > 0 && !isHealthy(member)) {
      member--;
    }
    return member == context.getMemberIndex();
  }

  /** Returns how long a reducer waits for missing partials before it passes on what it has. */
  public Duration getLateTimeout() {
    long elapsedNanos = context.getEventLoop().nanoTime() - roundStartNanos;
    return Duration.ofNanos(Math.max(MIN_LATE_TIMEOUT_NANOS, elapsedNanos / 4));
  }
}
