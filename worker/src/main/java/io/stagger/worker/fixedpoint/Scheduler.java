package io.stagger.worker.fixedpoint;

import io.stagger.api.JobParameters;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.TuningSwitches;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Chooses the task for each free thread. Moves and the counted exchange come first, because other
 * workers wait for them. Then come the sparse tasks and the frames of slow vertices, which converge
 * only by hops, then the frames that dense tasks have earned, and then those tasks.
 */
final class Scheduler {
  /** How often the mean link gets all changes while a worker runs each of its units once. */
  private static final int DEFAULT_FLUSHES_PER_STEP = 2;

  /** With less work for each link, frames are mostly fixed cost, and that rate is halved. */
  private static final long MIN_BLOCK_BYTES_PER_LINK = 1 << 20;

  /**
   * Slow vertices need about 70 hops while the others need 11 steps, and a change waits for two.
   */
  private static final int DEFAULT_HOPS_PER_STEP = 24;

  /** A worker whose pushes and urgent flushes take longer slows its hops, and so its senders. */
  private static final double MAX_SPARSE_TIME_SHARE = 0.25;

  /** A worker whose messages queue slows them too. Faster hops would only lengthen the queues. */
  private static final double MIN_ROUND_TRIPS_PER_HOP = 2;

  private static final double SPARSE_TIME_DECAY = 0.8;

  /** A thread without a dense task has time for this many times as many hops. */
  private static final int IDLE_HOP_FACTOR = 2;

  /** The least time between two hops, however short the tasks are. */
  private static final long MIN_INTERVAL_NANOS = 500_000;

  /** Limits how often one kind of work is looked for, and skips the search if nothing is new. */
  private final class Throttle {
    private long lastNanos = loop.nanoTime();
    private long seenEventCount;

    boolean tryAcquire(long intervalNanos) {
      if (seenEventCount == eventCount) {
        return false;
      }
      long remainingNanos = lastNanos + intervalNanos - loop.nanoTime();
      if (remainingNanos > 0) {
        wakeUpIn(remainingNanos);
        return false;
      }
      lastNanos = loop.nanoTime();
      seenEventCount = eventCount;
      return true;
    }
  }

  private final EventLoop loop;
  private final TaskExecutor executor;
  private final Links links;
  private final UnitTable table;
  private final SpeedMeter meter;
  private final UnitLoader loader;
  private final Exchange exchange;
  private final UnitRunner runner;
  private final EagerTasks tasks;
  private final Balancer balancer;
  private final Runnable onTimer;
  private final int flushesPerStep;
  private final int hopsPerStep;

  private final Throttle sparseTasks;
  private final Throttle urgentFlushes;
  private final Throttle idleFlushes;
  private final Throttle reductions;

  /** The number of lanes for which this worker's dense tasks have earned a flush. */
  private double flushCredit;

  /** The tasks that remain of the flush that an idle thread has started. */
  private int idleFlushCount;

  private double sparseNanos;
  private double urgentFlushNanos;
  private long eventCount;

  /** Whether no unit needed a dense task when a thread was last free. */
  private boolean isIdle;

  private boolean hasNewUrgentChanges;
  private OptionalLong wakeUpNanos = OptionalLong.empty();

  Scheduler(
      EventLoop loop,
      JobParameters switches,
      long blockBytesPerLink,
      TaskExecutor executor,
      Links links,
      UnitTable table,
      SpeedMeter meter,
      UnitLoader loader,
      Exchange exchange,
      UnitRunner runner,
      EagerTasks tasks,
      Balancer balancer,
      Runnable onTimer) {
    this.loop = loop;
    this.executor = executor;
    this.links = links;
    this.table = table;
    this.meter = meter;
    this.loader = loader;
    this.exchange = exchange;
    this.runner = runner;
    this.tasks = tasks;
    this.balancer = balancer;
    this.onTimer = onTimer;
    int divisor = blockBytesPerLink < MIN_BLOCK_BYTES_PER_LINK ? 2 : 1;
    flushesPerStep =
        TuningSwitches.parseRepeatCount(
            switches, "flushes-per-step", DEFAULT_FLUSHES_PER_STEP / divisor);
    hopsPerStep = TuningSwitches.parseRepeatCount(switches, "hops-per-step", DEFAULT_HOPS_PER_STEP);

    sparseTasks = new Throttle();
    urgentFlushes = new Throttle();
    idleFlushes = new Throttle();
    reductions = new Throttle();
  }

  /** Something has happened that may have created work. */
  void recordEvent() {
    eventCount++;
  }

  void recordDenseTask() {
    double laneCount = exchange.getActiveLaneCount();
    flushCredit =
        Math.min(
            laneCount,
            flushCredit
                + laneCount * flushesPerStep / meter.countStepTasks(table.countOwnedUnits()));
  }

  /** The results of a sparse task are sent without delay. */
  void recordSparseTask(long nanos) {
    sparseNanos = addSample(sparseNanos, nanos);
    hasNewUrgentChanges = true;
  }

  private static double addSample(double meanNanos, long nanos) {
    return meanNanos + (1 - SPARSE_TIME_DECAY) * ((double) nanos - meanNanos);
  }

  /** Returns the time in which this worker would now run the dense tasks of a step. */
  private long estimateStepNanos() {
    return meter.estimateStepNanos(table.countOwnedUnits());
  }

  private long computeInterval(int countPerStep) {
    return Math.max(MIN_INTERVAL_NANOS, estimateStepNanos() / countPerStep);
  }

  /** Returns the time between two hops of this worker. */
  long getHopNanos() {
    return computeHopNanos(isIdle ? IDLE_HOP_FACTOR : 1);
  }

  private long computeHopNanos(int rateFactor) {
    long minNanos =
        (long) ((sparseNanos + urgentFlushNanos) / MAX_SPARSE_TIME_SHARE)
            / executor.getThreadCount();
    return Math.max(
        Math.max(
            computeInterval(hopsPerStep * rateFactor),
            (long) (MIN_ROUND_TRIPS_PER_HOP * (double) links.getRoundTripNanos())),
        Math.min(minNanos / rateFactor, estimateStepNanos()));
  }

  void startTasks() {
    while (executor.hasFreeThread() && startTask()) {
      // Each iteration occupies one thread.
    }
    // Other schedules send the status with the messages of each step.
    if (links.getEpoch().getId() >= 0 && isEager()) {
      links.sendStatus(getHopNanos(), !loader.hasHomeIndex()).ifPresent(this::wakeUpIn);
    }
    if (exchange.takeDeferral()) {
      // The search that has found the lane counts as new, so that it is repeated.
      eventCount++;
      wakeUpIn(getHopNanos());
    }
  }

  private boolean isEager() {
    return links.getEpoch().getSchedule() == Epoch.Schedule.EAGER;
  }

  /** Starts the most urgent task, and returns whether there was one. */
  private boolean startTask() {
    if (balancer.startTask()
        || exchange.startCountedFlush()
        || loader.startTask()
        || runner.startCountedTask()) {
      return true;
    }
    // Changes follow this worker's own part of the counted exchange.
    if (runner.isAwaitingCertificate() || !table.hasReached(HeldUnit.Phase.PUBLISHED)) {
      return false;
    }
    if (startHop(computeHopNanos(1))) {
      return true;
    }
    if (!isEager()) {
      isIdle = !runner.startStepTask();
      return !isIdle || startHop(getHopNanos());
    }
    long flushNanos = computeInterval(flushesPerStep);
    int laneCount =
        Math.min(
            (int) flushCredit,
            Math.ceilDiv(exchange.getActiveLaneCount(), executor.getThreadCount()));
    flushCredit -= laneCount;
    if (laneCount > 0 && exchange.startChangeFlush(laneCount, flushNanos, 0)) {
      return true;
    }
    isIdle = !tasks.startDenseTask(estimateStepNanos());
    if (!isIdle) {
      return true;
    }
    long hopNanos = getHopNanos();
    // Without sparse tasks, every change is urgent.
    long minFlushNanos = runner.hasHops() ? flushNanos : hopNanos;
    return startHop(hopNanos)
        || (reductions.tryAcquire(hopNanos) && tasks.startReduction())
        || startIdleFlush(flushNanos, minFlushNanos);
  }

  /** Flushes all lanes that are due, in one task for each thread. */
  private boolean startIdleFlush(long periodNanos, long minAgeNanos) {
    if (idleFlushCount == 0 && idleFlushes.tryAcquire(minAgeNanos / 2)) {
      idleFlushCount = executor.getThreadCount();
    }
    if (idleFlushCount == 0) {
      return false;
    }
    int laneCount =
        --idleFlushCount == 0
            ? Integer.MAX_VALUE
            : Math.ceilDiv(exchange.getActiveLaneCount(), executor.getThreadCount());
    boolean hasStarted = exchange.startChangeFlush(laneCount, periodNanos, minAgeNanos);
    idleFlushCount = hasStarted ? idleFlushCount : 0;
    return hasStarted;
  }

  private boolean startHop(long intervalNanos) {
    if (!runner.hasHops()) {
      return false;
    }
    long delayNanos = tasks.hasDominantInput() ? 0 : intervalNanos;
    if (!hasNewUrgentChanges && sparseTasks.tryAcquire(delayNanos) && tasks.startSparseTasks()) {
      return true;
    }
    if (tasks.isRunningSparseTask()) {
      return false;
    }
    boolean isDue = urgentFlushes.tryAcquire(hasNewUrgentChanges ? 0 : delayNanos);
    hasNewUrgentChanges = false;
    return isDue
        && exchange.startUrgentFlush(
            intervalNanos, nanos -> urgentFlushNanos = addSample(urgentFlushNanos, nanos));
  }

  private void wakeUpIn(long delayNanos) {
    long dueNanos = loop.nanoTime() + delayNanos;
    if (wakeUpNanos.isPresent() && wakeUpNanos.getAsLong() - dueNanos <= 0) {
      return;
    }
    wakeUpNanos = OptionalLong.of(dueNanos);
    loop.schedule(
        Duration.ofNanos(delayNanos),
        () -> {
          if (wakeUpNanos.equals(OptionalLong.of(dueNanos))) {
            wakeUpNanos = OptionalLong.empty();
            onTimer.run();
          }
        });
  }
}
