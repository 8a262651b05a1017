package io.stagger.coordinator.core.membership;

import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.WorkerMessage;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader step down that cannot run jobs while a follower hears more workers. Workers write
 * to followers only while they hear no leader, so workers that are merely down cause no election.
 */
public final class IsolationDetector {
  private static final Logger LOG = LoggerFactory.getLogger(IsolationDetector.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final int ISOLATED_INTERVAL_COUNT = 4;

  private final EventLoop loop;
  private final Network network;
  private final List<Peer> otherCoordinators;
  private final BooleanSupplier leadsWithoutWorkers;
  private final Runnable stepDown;
  private final Set<Long> heardIncarnations = new HashSet<>();
  private int followerWorkerCount;
  private int isolatedIntervalCount;

  /** {@code leadsWithoutWorkers} is true on a leader to which too few failure domains answer. */
  public IsolationDetector(
      EventLoop loop,
      Network network,
      List<Peer> otherCoordinators,
      BooleanSupplier leadsWithoutWorkers,
      Runnable stepDown) {
    this.loop = loop;
    this.network = network;
    this.otherCoordinators = List.copyOf(otherCoordinators);
    this.leadsWithoutWorkers = leadsWithoutWorkers;
    this.stepDown = stepDown;
  }

  /** Takes each control message that this coordinator receives. */
  public void recordMessage(Peer sender, WorkerMessage message) {
    if (message.hasLeaderlessWorkerCount()) {
      followerWorkerCount = Math.max(followerWorkerCount, message.getLeaderlessWorkerCount());
    } else {
      heardIncarnations.add(sender.incarnation());
    }
  }

  /** Starts the endless series of checks. {@code isLeader} is tested in each. */
  public void scheduleCheck(BooleanSupplier isLeader) {
    loop.schedule(
        INTERVAL,
        () -> {
          checkIsolation(isLeader.getAsBoolean());
          scheduleCheck(isLeader);
        });
  }

  private void checkIsolation(boolean isLeader) {
    if (!isLeader && !heardIncarnations.isEmpty()) {
      byte[] report =
          WorkerMessage.newBuilder()
              .setLeaderlessWorkerCount(heardIncarnations.size())
              .build()
              .toByteArray();
      otherCoordinators.forEach(peer -> network.send(peer, Service.CONTROL, report));
    }
    boolean isIsolated =
        followerWorkerCount > heardIncarnations.size() && leadsWithoutWorkers.getAsBoolean();
    isolatedIntervalCount = isIsolated ? isolatedIntervalCount + 1 : 0;
    if (isolatedIntervalCount == ISOLATED_INTERVAL_COUNT) {
      LOG.warn(
          "Stepping down: this leader hears {} workers, and a follower hears {}",
          heardIncarnations.size(),
          followerWorkerCount);
      isolatedIntervalCount = 0;
      stepDown.run();
    }
    heardIncarnations.clear();
    followerWorkerCount = 0;
  }
}
