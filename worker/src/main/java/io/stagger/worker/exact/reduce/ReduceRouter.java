package io.stagger.worker.exact.reduce;

import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.RoleHints;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.Placement;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The roles of a reduce, and the workers that hold them.
 *
 * <p>Rows are split into shards by key. Each group has one <em>group reducer</em> for each shard,
 * so one sum leaves the group and one update enters it. That reducer splits its shard further among
 * a few <em>roots</em> in its column. Workers without a role stand in for slow and silent ones.
 */
public final class ReduceRouter {
  /** Reduces a root's traffic to a quarter of that of a group reducer. */
  private static final int MAX_ROOTS_PER_SHARD = 4;

  /**
   * Bounds a reducer's table, and lets a large reduce use all threads and overlap its transfers.
   */
  public static final long TARGET_SHARD_BYTES = 8 << 20;

  /** A smaller shard is reduced sooner than its messages are handled. */
  private static final long MIN_THREAD_SHARD_BYTES = 512 << 10;

  /**
   * Only the candidates for a root hold its total. With fewer groups, the next columns add some, so
   * that two losses leave a holder.
   */
  private static final int MIN_ROOT_CANDIDATE_COUNT = 6;

  private static final int CANDIDATES_PER_SPARE = 8;

  /** A worker that is this much slower than its peers asks for no role. */
  private static final double MAX_REDUCER_SLOWDOWN = 2;

  /** The same if workers have several shards each, so that the others take only a few more. */
  private static final double MAX_REDUCER_SLOWDOWN_WITH_SEVERAL_SHARDS = 1.6;

  private static final long MIN_LATE_TIMEOUT_NANOS = Duration.ofMillis(25).toNanos();

  private final EventLoop loop;
  private final Topology topology;
  private final FailureDetector detector;
  private final Channel<ExactMessage.Builder> channel;
  private final Fanout groupFanout;
  private final int rootsPerShard;
  private final BitSet avoidedWorkers = new BitSet();
  private RoleHints hints = RoleHints.getDefaultInstance();

  /** The block writers of the joiners that have a model. A slot's next worker has another one. */
  private Set<Integer> joinedWriters = Set.of();

  private long roundStartNanos;

  public ReduceRouter(
      EventLoop loop,
      Topology topology,
      FailureDetector detector,
      Channel<ExactMessage.Builder> channel,
      int shardCount) {
    this.loop = loop;
    this.topology = topology;
    this.detector = detector;
    this.channel = channel;
    int[] group = topology.listGroupWorkers(topology.getGroup(topology.getLocalWorker()));

    groupFanout = new Fanout(0, shardCount, 1, IntList.of(group));
    rootsPerShard = Math.min(MAX_ROOTS_PER_SHARD, countRoles(topology.getGroupCount()));
  }

  /**
   * Returns the shard count of the group level, for a full table of {@code sumBytes}. It uses the
   * first workers of the slots, which a worker that joins knows too.
   */
  public static int countShards(Topology topology, StageAssignment assignment, long sumBytes) {
    int groupSize = topology.getWorkerCount() / topology.getGroupCount();
    long minCount = Math.ceilDiv(sumBytes, TARGET_SHARD_BYTES);
    long threadCount =
        assignment.getMembersList().stream().mapToInt(WorkerInfo::getThreadCount).min().orElse(1);
    if (threadCount > 1) {
      // One thread reduces a shard, while all others wait.
      minCount =
          Math.max(minCount, Math.min(sumBytes / MIN_THREAD_SHARD_BYTES, groupSize * threadCount));
    }
    // With several shards each, workers need no spares: a substitute takes only one more.
    return minCount <= countRoles(groupSize)
        ? countRoles(groupSize)
        : Math.toIntExact(groupSize * Math.max(2, Math.ceilDiv(minCount, groupSize)));
  }

  public void startRound(RoleHints hints) {
    roundStartNanos = loop.nanoTime();
    applyHints(hints);
  }

  public RoleHints getHints() {
    return hints;
  }

  /** Adds a peer's hints of this round, and returns whether that may have moved a role. */
  public boolean mergeHints(RoleHints peerHints) {
    RoleHints previous = hints;
    if (!peerHints.equals(previous)) {
      applyHints(PartialSums.normalizeHints(previous.toBuilder().mergeFrom(peerHints).build()));
    }
    return !hints.equals(previous);
  }

  private void applyHints(RoleHints hints) {
    this.hints = hints;
    avoidedWorkers.clear();
    hints.getAvoidedWorkersList().forEach(avoidedWorkers::set);
    joinedWriters = Set.copyOf(hints.getJoinedWritersList());
  }

  /** Returns whether {@code worker} has no model yet, or is leaving and known to all as avoided. */
  public boolean isExcluded(int worker) {
    Placement placement = topology.getPlacement();
    return (placement.getBindingEpoch(worker) > 0
            && !joinedWriters.contains(placement.getBlockWriter(worker)))
        || (placement.isLeaving(worker) && avoidedWorkers.get(worker));
  }

  /** {@code slowdown} is a worker's time for a map over that of its peers. */
  public boolean isTooSlowForRoles(double slowdown) {
    return slowdown
        > (groupFanout.shardCount() > groupFanout.candidates().size()
            ? MAX_REDUCER_SLOWDOWN_WITH_SEVERAL_SHARDS
            : MAX_REDUCER_SLOWDOWN);
  }

  /** Returns the workers of this worker's group and column, with itself. */
  public IntStream streamNeighbors() {
    int column = topology.getColumn(getLocalWorker());
    return IntStream.concat(
            groupFanout.candidates().intStream(),
            IntStream.range(0, topology.getGroupCount())
                .map(group -> topology.getColumnWorker(group, column)))
        .distinct();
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

  /** Returns whether this worker is the root that gets all rows of a round with a single shard. */
  public boolean isFirstRoot() {
    return assignRoles(createRootFanout(0), /* followsHints= */ true)[0] == getLocalWorker();
  }

  /** Returns the root roles that the hints give to this worker. */
  IntStream streamLocalRootRoles() {
    return IntStream.range(0, groupFanout.shardCount())
        .mapToObj(this::createRootFanout)
        .flatMapToInt(fanout -> {
          int[] roots = assignRoles(fanout, /* followsHints= */ true);
          return IntStream.range(0, roots.length)
              .filter(index -> roots[index] == getLocalWorker())
              .map(index -> fanout.firstRole() + index);
        });
  }

  int getLocalWorker() {
    return topology.getLocalWorker();
  }

  /** Returns the roles to which the group reducers of {@code shard} send. */
  Fanout createRootFanout(int shard) {
    int groupCount = topology.getGroupCount();
    int candidateCount = groupCount == 1 ? 1 : Math.max(groupCount, MIN_ROOT_CANDIDATE_COUNT);
    IntList candidates =
        IntArrayList.toList(
            IntStream.range(0, candidateCount)
                .map(index ->
                    topology.getColumnWorker(
                        (shard * rootsPerShard + index) % groupCount, shard + index / groupCount))
                .distinct());
    int shardCount = groupFanout.shardCount();
    return new Fanout(shardCount + shard * rootsPerShard, rootsPerShard, shardCount, candidates);
  }

  boolean isRoot(int role) {
    return role >= groupFanout.shardCount();
  }

  /** Returns the role of the group reducers that send to {@code rootRole}. */
  int getSenderRole(int rootRole) {
    return (rootRole - groupFanout.shardCount()) / rootsPerShard;
  }

  public boolean isHealthy(int worker) {
    return isResponsive(worker) && !avoidedWorkers.get(worker) && !isExcluded(worker);
  }

  int getTimeoutTicks() {
    return detector.getTimeoutTicks();
  }

  boolean isResponsive(int worker) {
    return detector.isResponsive(worker);
  }

  /** Returns the other live workers that may have had {@code rootRole}, or a replica for it. */
  IntStream streamTotalHolders(int rootRole) {
    int shard = getSenderRole(rootRole);
    IntList candidates =
        topology.getGroupCount() == 1
            ? groupFanout.candidates()
            : createRootFanout(shard).candidates();
    // Replicas are spread over a single group. In a column, the first substitute comes first.
    int first = topology.getGroupCount() == 1 ? shard + 1 : rootsPerShard;
    return IntStream.range(first, first + candidates.size())
        .map(index -> candidates.getInt(index % candidates.size()))
        .filter(worker -> worker != getLocalWorker() && topology.isLive(worker));
  }

  /** Prefers a worker that stays, then a healthy one, and then one in another failure domain. */
  OptionalInt chooseReplica(int rootRole) {
    String localDomain = topology.getWorker(getLocalWorker()).getFailureDomain();
    return streamTotalHolders(rootRole)
        .filter(this::isResponsive)
        .boxed()
        .min(
            Comparator.comparing(topology.getPlacement()::isLeaving)
                .thenComparing(worker -> !isHealthy(worker))
                .thenComparing(
                    worker -> topology.getWorker(worker).getFailureDomain().equals(localDomain)))
        .stream()
        .mapToInt(Integer::intValue)
        .findFirst();
  }

  /**
   * Returns the worker for each shard. Workers with the same suspicions agree on the result. With
   * one shard each, avoided workers lose their roles only while spares remain, because a second
   * role would load a link more than a slow reducer delays it. With several, up to half of them do.
   */
  int[] assignRoles(Fanout fanout, boolean followsHints) {
    if (isRoot(fanout.firstRole()) && topology.getGroupCount() == 1) {
      return new int[] {assignRoles(groupFanout, followsHints)[getSenderRole(fanout.firstRole())]};
    }
    int shardCount = fanout.shardCount();
    IntList pool =
        fanout.candidates().intStream().anyMatch(this::isResponsive)
            ? fanout.candidates()
            : IntList.of(IntStream.range(0, topology.getWorkerCount()).toArray());
    BitSet selected = new BitSet();
    pool.intStream().filter(this::isResponsive).forEach(selected::set);
    if (followsHints) {
      deselectWorkers(pool, selected, this::isExcluded, 1);
      int minCount = shardCount > pool.size() ? Math.ceilDiv(pool.size(), 2) : shardCount;
      deselectWorkers(pool, selected, avoidedWorkers::get, minCount);
    }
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

  private static void deselectWorkers(
      IntList pool, BitSet selected, IntPredicate isUnsuitable, int minCount) {
    pool.intStream()
        .filter(worker -> selected.get(worker) && isUnsuitable.test(worker))
        .limit(Math.max(0, selected.cardinality() - minCount))
        .forEach(selected::clear);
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
