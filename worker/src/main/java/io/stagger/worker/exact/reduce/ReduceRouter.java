package io.stagger.worker.exact.reduce;

import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The roles of a reduce, and the workers that hold them.
 *
 * <p>Rows are split into shards by key. Each group has one <em>group reducer</em> for each shard,
 * so one sum leaves the group and one total enters it. That reducer splits its shard further among
 * a few <em>roots</em> in its column. Workers without a role stand in for slow and silent ones.
 */
public final class ReduceRouter {
  /** Reduces a root's traffic to a quarter of that of a group reducer. */
  private static final int MAX_ROOTS_PER_SHARD = 4;

  private static final int CANDIDATES_PER_SPARE = 8;
  private static final long MIN_LATE_TIMEOUT_NANOS = Duration.ofMillis(25).toNanos();

  private final EventLoop loop;
  private final Topology topology;
  private final FailureDetector detector;
  private final Channel<ExactMessage.Builder> channel;
  private final Fanout groupFanout;
  private final int rootsPerShard;
  private final BitSet avoidedWorkers = new BitSet();
  private long roundStartNanos;

  public ReduceRouter(
      EventLoop loop,
      Topology topology,
      FailureDetector detector,
      Channel<ExactMessage.Builder> channel) {
    this.loop = loop;
    this.topology = topology;
    this.detector = detector;
    this.channel = channel;
    int[] group = topology.listGroupWorkers(topology.getGroup(topology.getLocalWorker()));
    int shardCount = countRoles(topology.getWorkerCount() / topology.getGroupCount());
    groupFanout = new Fanout(0, shardCount, 1, IntList.of(group));
    rootsPerShard = Math.min(MAX_ROOTS_PER_SHARD, countRoles(topology.getGroupCount()));
  }

  /** {@code avoided} are the workers that the previous round's total named as slow or silent. */
  public void startRound(List<Integer> avoided) {
    roundStartNanos = loop.nanoTime();
    avoidedWorkers.clear();
    avoided.forEach(avoidedWorkers::set);
  }

  /** Returns the roles to which this worker sends its own sums. */
  public Fanout getGroupFanout() {
    return groupFanout;
  }

  /** The last healthy worker commits checkpoints: as a spare, it has the least busy link. */
  public boolean isCheckpointCommitter() {
    int worker = topology.getWorkerCount() - 1;
    while (worker > 0 && !isHealthy(worker)) {
      worker--;
    }
    return worker == getLocalWorker();
  }

  int getLocalWorker() {
    return topology.getLocalWorker();
  }

  /** Returns the roles to which the group reducers of {@code shard} send. */
  Fanout createRootFanout(int shard) {
    IntList column = new IntArrayList();
    for (int index = 0; index < topology.getGroupCount(); index++) {
      int group = (shard * rootsPerShard + index) % topology.getGroupCount();
      column.add(topology.getColumnWorker(group, shard));
    }
    int shardCount = groupFanout.shardCount();
    return new Fanout(shardCount + shard * rootsPerShard, rootsPerShard, shardCount, column);
  }

  boolean isRoot(int role) {
    return role >= groupFanout.shardCount();
  }

  /** Returns the role of the group reducers that send to {@code rootRole}. */
  int getSenderRole(int rootRole) {
    return (rootRole - groupFanout.shardCount()) / rootsPerShard;
  }

  boolean isHealthy(int worker) {
    return detector.isResponsive(worker) && !avoidedWorkers.get(worker);
  }

  /**
   * Returns the worker for each shard. Workers with the same suspicions agree on the result.
   * Avoided workers lose their roles only while spares remain, because a second role would load a
   * link more than a slow reducer delays it.
   */
  int[] assignRoles(Fanout fanout, boolean skipsAvoidedWorkers) {
    int shardCount = fanout.shardCount();
    IntList pool =
        fanout.candidates().intStream().anyMatch(detector::isResponsive)
            ? fanout.candidates()
            : IntList.of(IntStream.range(0, topology.getWorkerCount()).toArray());
    BitSet selected = new BitSet();
    pool.intStream().filter(detector::isResponsive).forEach(selected::set);
    int spareCount = skipsAvoidedWorkers ? Math.max(0, selected.cardinality() - shardCount) : 0;
    pool.intStream()
        .filter(worker -> detector.isResponsive(worker) && avoidedWorkers.get(worker))
        .limit(spareCount)
        .forEach(selected::clear);
    int[] substitutes =
        IntStream.range(shardCount, shardCount + pool.size())
            .map(index -> pool.getInt(index % pool.size()))
            .filter(selected::get)
            .toArray();
    int[] workers = new int[shardCount];
    int substituteCount = 0;
    for (int shard = 0; shard < shardCount; shard++) {
      int worker = pool.getInt(shard % pool.size());
      workers[shard] =
          selected.get(worker) ? worker : substitutes[substituteCount++ % substitutes.length];
    }
    return workers;
  }

  void probeWorkers(IntStream workers) {
    workers.forEach(detector::probeIfSilent);
  }

  void sendMessage(int worker, ExactMessage.Builder message, ByteBuffer payload) {
    channel.send(worker, message, payload);
  }

  /**
   * Runs {@code action} when a reducer should pass on what it has, without the missing partials.
   */
  Cancellable scheduleLateTimeout(Runnable action) {
    long elapsedNanos = loop.nanoTime() - roundStartNanos;
    return loop.schedule(
        Duration.ofNanos(Math.max(MIN_LATE_TIMEOUT_NANOS, elapsedNanos / 4)), action);
  }

  private static int countRoles(int candidateCount) {
    return Math.max(1, candidateCount - Math.ceilDiv(candidateCount, CANDIDATES_PER_SPARE));
  }
}
