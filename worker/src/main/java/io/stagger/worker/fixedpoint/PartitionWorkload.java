package io.stagger.worker.fixedpoint;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.control.Convergence;
import io.stagger.worker.fixedpoint.control.LoadChanges;
import io.stagger.worker.fixedpoint.control.Roles;
import io.stagger.worker.fixedpoint.control.Step;
import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Move;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.runtime.Workload;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Presents partitions to the work stealer. A stolen partition keeps running on its victim while the
 * thief loads it. The thief then claims it in a report, and it moves with the next directive.
 */
final class PartitionWorkload implements Workload {
  /** Healthy machines differ by up to this factor, so only the time beyond it is a delay. */
  private static final double LAG_SLOWDOWN = 2;

  /** A further sweep saves few steps, so it is cheap only below this share of a step. */
  private static final double MAX_CHEAP_SHARE = 0.15;

  /** A partition away from its home also needs streams of its own. */
  private static final double MOVED_WORK = 1.5;

  /** The stealer's round is so many rounds long that the age of a load report does not matter. */
  private static final int HORIZON_ROUNDS = 1000;

  private final FixedPointJob job;
  private final EventLoop loop;
  private final long startNanos;
  private final Topology topology;
  private final OwnershipTable ownership;
  private final PartitionStore store;
  private final Supplier<Step> step;
  private final Runnable onLoaded;
  private final boolean allowsMoves;
  private final int worker;
  private final int[] heldPartitions;

  /** The time of a sweep for one partition, in units of the median worker's. */
  private double slowdown = 1;

  /** See {@code Load.work_ratio}. */
  private double workRatio = 1;

  private double workNanos;
  private long lastStepNanos;
  private long stepStartNanos;
  private double lastSweepNanos;
  private int lastPartitionCount;

  /** What this worker has added to the steps since it became slow. */
  private double delayNanos;

  /** The first step's time without its sweeps. A move repeats that set-up in whole groups. */
  private double setupNanos;

  PartitionWorkload(
      FixedPointJob job,
      EventLoop loop,
      Topology topology,
      OwnershipTable ownership,
      PartitionStore store,
      Supplier<Step> step,
      Runnable onLoaded,
      boolean allowsMoves) {
    this.job = job;
    this.loop = loop;
    startNanos = loop.nanoTime();
    stepStartNanos = startNanos;
    this.topology = topology;
    this.ownership = ownership;
    this.store = store;
    this.step = step;
    this.onLoaded = onLoaded;
    this.allowsMoves = allowsMoves;
    worker = topology.getLocalWorker();
    heldPartitions = store.listHeldPartitions();
  }

  /** Compares this worker's last step with the median that the new step's directive has. */
  void startStep() {
    Directive directive = step.get().directive();
    directive
        .getPlan()
        .getMovesMap()
        .forEach(
            (partition, move) -> ownership.mergeEntry(partition, move.getOwner(), move.getEpoch()));
    if (lastPartitionCount > 0 && directive.getMedianSweepNanos() > 0) {
      slowdown = lastSweepNanos / directive.getMedianSweepNanos();
      delayNanos =
          slowdown > LAG_SLOWDOWN
              ? delayNanos + computeDelayNanos(lastSweepNanos, lastPartitionCount)
              : 0;
    }
    if (directive.getMedianWorkNanos() > 0) {
      workRatio = LoadChanges.smoothRatio(workRatio, workNanos / directive.getMedianWorkNanos());
    }
    workNanos = 0;
    lastStepNanos = loop.nanoTime() - stepStartNanos;
    stepStartNanos = loop.nanoTime();
    lastPartitionCount = 0;
  }

  double getSlowdown() {
    return slowdown;
  }

  /** A cheap sweep always runs. Another needs a normal speed, and new inputs if any will come. */
  boolean allowsFurtherSweep(double sweepNanos, boolean hasNewInputs) {
    int partitionCount = step.get().roles().listPartitions(worker).length;
    Directive directive = step.get().directive();
    double medianNanos = directive.getMedianSweepNanos();
    return computeWallNanos(sweepNanos, partitionCount) <= MAX_CHEAP_SHARE * (double) lastStepNanos
        || ((hasNewInputs || directive.getRoundCount() == 1)
            && (medianNanos == 0 || sweepNanos <= LAG_SLOWDOWN * medianNanos));
  }

  boolean isClaimed(int partition) {
    return ownership.isOwned(partition);
  }

  /** Adds a bundle's speed, and this worker's claims, to the bundle's {@code totals}. */
  void reportLoad(Report.Builder totals, double sweepNanos, long exchangeNanos) {
    if (!allowsMoves) {
      return;
    }
    if (totals.getPartitionCount() > lastPartitionCount) {
      lastPartitionCount = totals.getPartitionCount();
      lastSweepNanos = sweepNanos;
    }
    workNanos +=
        computeWallNanos(sweepNanos, totals.getPartitionCount())
            + computeWallNanos((double) exchangeNanos, 1);
    if (setupNanos == 0) {
      setupNanos =
          (double) (loop.nanoTime() - startNanos)
              - Math.max(2, step.get().directive().getRoundCount())
                  * computeWallNanos(sweepNanos, totals.getPartitionCount());
    }
    totals
        .addLoadsBuilder()
        .setIsLagging(isLagging(sweepNanos, totals.getPartitionCount()))
        .setWorker(worker)
        .setWorkNanos((float) workNanos)
        .setWorkRatio((float) workRatio)
        .setPartitionCount(totals.getPartitionCount())
        .setSweepNanos((float) sweepNanos);
    for (int partition : heldPartitions) {
      if (isClaimed(partition)
          && !isRunningHere(partition)
          && store.findLoaded(partition) != null) {
        totals.putClaims(
            partition,
            Move.newBuilder().setOwner(worker).setEpoch(ownership.getEpoch(partition)).build());
      }
    }
  }

  /**
   * A lag begins once the delay has cost as much as a move and will do so again, and ends at nearly
   * normal speed.
   */
  private boolean isLagging(double sweepNanos, int partitionCount) {
    double medianNanos = step.get().directive().getMedianSweepNanos();
    if (step.get().roles().isLagging(worker)) {
      return sweepNanos > Math.sqrt(LAG_SLOWDOWN) * medianNanos;
    }
    double stepDelayNanos = computeDelayNanos(sweepNanos, partitionCount);
    double futureDelayNanos =
        stepDelayNanos
            * Convergence.estimateRemainingSteps(job, step.get().directive().getProgress());
    // One stall is no lag, and a partition that moves must also return.
    return slowdown > LAG_SLOWDOWN
        && Math.min(delayNanos + stepDelayNanos, futureDelayNanos) > Math.max(0, 2 * setupNanos);
  }

  private double computeDelayNanos(double sweepNanos, int partitionCount) {
    return computeWallNanos(
        sweepNanos - LAG_SLOWDOWN * step.get().directive().getMedianSweepNanos(), partitionCount);
  }

  private double computeWallNanos(double sweepNanos, int partitionCount) {
    return sweepNanos * partitionCount / topology.getWorker(worker).getThreadCount();
  }

  private boolean isRunningHere(int partition) {
    return step.get().roles().getOwner(partition) == worker;
  }

  private IntStream streamClaimedPartitions() {
    return IntStream.concat(
            IntStream.of(heldPartitions), IntStream.of(step.get().roles().listPartitions(worker)))
        .distinct()
        .filter(this::isClaimed);
  }

  @Override
  public long estimateRemainingNanos() {
    return (long)
        (streamClaimedPartitions()
                .mapToDouble(partition -> ownership.getHome(partition) == worker ? 1 : MOVED_WORK)
                .sum()
            * getNanosPerWork()
            / topology.getWorker(worker).getThreadCount());
  }

  @Override
  public double getNanosPerWork() {
    return HORIZON_ROUNDS * slowdown * step.get().directive().getMedianSweepNanos();
  }

  @Override
  public double estimateMovedNanosPerWork() {
    boolean mayReturn = streamStealableUnits().anyMatch(unit -> ownership.getHome(unit) == worker);
    return (mayReturn ? 1 : MOVED_WORK) * getNanosPerWork();
  }

  /** Import gives all partitions equal work. */
  @Override
  public double getWork(int unit) {
    return 1;
  }

  @Override
  public double getAcceptableWork() {
    return (double) store.countAcceptablePartitions();
  }

  @Override
  public long getMinGainNanos() {
    return (long) (HORIZON_ROUNDS * step.get().directive().getMedianSweepNanos());
  }

  /** Partitions leave lagging workers and return to the others. Any worker may run one. */
  @Override
  public IntStream streamStealableUnits() {
    Roles roles = step.get().roles();
    if (roles.isLagging(worker) && streamClaimedPartitions().findAny().isPresent()) {
      return IntStream.empty();
    }
    return IntStream.of(heldPartitions)
        .filter(partition -> !isClaimed(partition))
        .filter(partition ->
            ownership.getHome(partition) == worker
                || roles.isLagging(ownership.getOwner(partition)))
        .filter(store::isLocal);
  }

  /** One partition stays, so that this worker can measure its speed. */
  @Override
  public IntStream streamMovableUnits() {
    return IntStream.of(step.get().roles().listPartitions(worker))
        .filter(this::isClaimed)
        .boxed()
        .sorted(Comparator.comparing(partition -> ownership.getHome(partition) != worker))
        .skip(1)
        .mapToInt(partition -> partition);
  }

  @Override
  public void releaseUnits(int[] units, Consumer<List<ByteBuffer>> onStates) {
    onStates.accept(Collections.nCopies(units.length, ByteBuffer.allocate(0)));
  }

  @Override
  public void acceptUnits(int previousOwner, int round, int[] units, List<ByteBuffer> states) {
    for (int partition : units) {
      store.loadPartition(partition, onLoaded);
    }
  }
}
