package io.stagger.worker.exact.reassignment;

import io.stagger.worker.exact.map.PartitionLoader;
import io.stagger.worker.exact.map.RoundProgress;
import io.stagger.worker.exact.map.SliceScheduler;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.ReplicaRequest;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a slow member's slices stealable while the import is still replicating the points.
 *
 * <p>A member tells the homes of its missing replicas when it will be idle. A home that ends the
 * round much later pushes those partitions ahead of all ordinary replication. See
 * journal/early-replicas.md.
 */
final class ReplicaPusher {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaPusher.class);

  /** A shorter round ends before a push does. */
  private static final long MIN_ELAPSED_NANOS = Duration.ofMillis(250).toNanos();

  private static final long REQUEST_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** A home pushes if the holder would be idle for this share of the home's round. */
  private static final int MIN_IDLE_PERCENT = 30;

  private final StageServices services;
  private final PartitionLoader loader;
  private final SliceScheduler<?> scheduler;
  private final Set<Integer> missingPartitions = new TreeSet<>();
  private final BitSet pushedPartitions = new BitSet();
  private long nextRequestNanos;

  ReplicaPusher(StageServices services, PartitionLoader loader, SliceScheduler<?> scheduler) {
    this.services = services;
    this.loader = loader;
    this.scheduler = scheduler;
    nextRequestNanos = services.getNanoTime();
    loader
        .streamAssignedPartitions()
        .filter(partition -> getHome(partition) != services.context().getMemberIndex())
        .forEach(missingPartitions::add);
  }

  /** Repeats the requests if they are due, and returns whether a missing replica has arrived. */
  boolean pollMissingReplicas() {
    boolean hasNewReplica = missingPartitions.removeIf(loader::isLocal);
    RoundProgress progress = scheduler.getProgress();
    // A push costs its home more than an initialization round does, and all members would wait.
    if (services.context().getIterationStart().isDone()
        && services.getNanoTime() - nextRequestNanos >= 0
        && progress.getElapsedNanos() >= MIN_ELAPSED_NANOS
        && (progress.isMeasured() || scheduler.isWaiting())) {
      nextRequestNanos = services.getNanoTime() + REQUEST_INTERVAL_NANOS;
      missingPartitions.stream()
          .filter(this::allowsPush)
          .collect(Collectors.groupingBy(this::getHome, TreeMap::new, Collectors.toList()))
          .forEach(this::sendRequest);
    }
    return hasNewReplica;
  }

  void onRequest(int holder, int round, ReplicaRequest request) {
    long remainingNanos = scheduler.estimateRemainingNanos();
    long roundNanos = scheduler.getProgress().getElapsedNanos() + remainingNanos;
    long idleNanos = remainingNanos - request.getRemainingNanos();
    if (round != scheduler.getRound()
        || idleNanos < REQUEST_INTERVAL_NANOS
        || 100 * idleNanos < MIN_IDLE_PERCENT * roundNanos) {
      return;
    }
    for (int partition : request.getPartitionsList()) {
      if (!pushedPartitions.get(partition)) {
        pushedPartitions.set(partition);
        LOG.info(
            "pushing partition {} of job {} to member {}",
            partition,
            services.context().getAssignment().getJobId(),
            holder);
        loader.pushPartition(partition, holder);
        scheduler.getQueue().recordPush(partition);
      }
    }
  }

  private boolean allowsPush(int partition) {
    return services.options().pushesAcrossHosts() || services.isOnThisHost(getHome(partition));
  }

  private void sendRequest(int home, List<Integer> partitions) {
    ReplicaRequest.Builder request =
        ReplicaRequest.newBuilder()
            .addAllPartitions(partitions)
            .setRemainingNanos(scheduler.estimateRemainingNanos());
    services.messenger().send(home, ExactMessage.newBuilder().setReplicaRequest(request));
  }

  private int getHome(int partition) {
    return services.context().getPlacement().getOwner(partition);
  }
}
