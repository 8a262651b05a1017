package io.stagger.worker.exact;

import io.stagger.worker.stage.StageContext;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/** Decides which members hold the roles of a round, and how long a reducer waits for late ones. */
final class RoleRouter {
  private static final long MIN_LATE_TIMEOUT_NANOS = Duration.ofMillis(25).toNanos();

  private final StageContext context;
  private final PeerMonitor monitor;
  private final BitSet avoidedMembers = new BitSet();
  private long roundStartNanos;

  RoleRouter(StageContext context, PeerMonitor monitor) {
    this.context = context;
    this.monitor = monitor;
  }

  void startRound(List<Integer> avoided) {
    roundStartNanos = context.getEventLoop().nanoTime();
    avoidedMembers.clear();
    avoided.forEach(avoidedMembers::set);
  }

  boolean isHealthy(int member) {
    return monitor.isResponsive(member) && !avoidedMembers.get(member);
  }

  /** Returns the member for each shard of {@code fanout}. */
  int[] assignMembers(Fanout fanout, boolean skipsAvoidedMembers) {
    IntList candidates =
        fanout.candidates().intStream().anyMatch(monitor::isResponsive)
            ? fanout.candidates()
            : fanout.team();
    return new Fanout(
            fanout.firstRole(), fanout.shardCount(), fanout.keyDivisor(), candidates, fanout.team())
        .assignMembers(
            monitor::isResponsive, member -> skipsAvoidedMembers && avoidedMembers.get(member));
  }

  /** The last healthy member commits checkpoints: as a spare, it has the least busy link. */
  boolean isCheckpointCommitter() {
    int member = context.getAssignment().getMembersCount() - 1;
    while (member > 0 && !isHealthy(member)) {
      member--;
    }
    return member == context.getMemberIndex();
  }

  /** Returns how long a reducer waits for missing partials before it passes on what it has. */
  Duration getLateTimeout() {
    long elapsedNanos = context.getEventLoop().nanoTime() - roundStartNanos;
    return Duration.ofNanos(Math.max(MIN_LATE_TIMEOUT_NANOS, elapsedNanos / 4));
  }
}
