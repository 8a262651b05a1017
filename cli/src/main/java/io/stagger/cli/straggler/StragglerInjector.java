package io.stagger.cli.straggler;

import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.ShutdownHook;
import io.stagger.cli.launcher.SystemCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** Applies a schedule to this machine's workers with stop and continue signals every 10 ms. */
public final class StragglerInjector implements AutoCloseable {
  private static final long PERIOD_NANOS = 10_000_000;

  private record Transition(long offsetNanos, ThrottledProcess process, boolean running) {}

  private final StragglerSchedule schedule;
  private final long seed;
  private final int workersPerCore;
  private final Duration drawInterval;
  private final List<String> workerIds;
  private final Map<Node, ProcessHandle> processes = new HashMap<>();
  private final Thread thread =
      Thread.ofPlatform().daemon().name("stragglers").unstarted(this::runSchedule);
  private final ShutdownHook hook = new ShutdownHook(this::stopSchedule);
  private volatile Set<String> slowWorkerIds = Set.of();
  private volatile boolean closed;

  /** Starts the schedule, with the default draw interval. */
  public StragglerInjector(
      ClusterDirectory cluster,
      List<String> workerIds,
      StragglerSchedule schedule,
      long seed,
      int workersPerCore)
      throws IOException {
    this(cluster, workerIds, schedule, seed, workersPerCore, StragglerSchedule.DRAW_INTERVAL);
  }

  /**
   * Starts the schedule.
   *
   * @param workerIds the workers of all machines
   * @param workersPerCore if above 1, every worker is limited to its share of a core, so that one
   *     worker's wait is not another's gain
   */
  public StragglerInjector(
      ClusterDirectory cluster,
      List<String> workerIds,
      StragglerSchedule schedule,
      long seed,
      int workersPerCore,
      Duration drawInterval)
      throws IOException {
    this.drawInterval = drawInterval;
    this.schedule = schedule;
    this.seed = seed;
    this.workersPerCore = workersPerCore;
    this.workerIds = List.copyOf(workerIds);
    for (Node node : cluster.listNodes()) {
      if (node.role() == Node.Role.WORKER) {
        node.findProcess().ifPresent(process -> processes.put(node, process));
      }
    }
    thread.start();
  }

  /** Stops {@code process} for {@code duration}. */
  public static void pauseProcess(ProcessHandle process, Duration duration)
      throws InterruptedException {
    SystemCalls.setRunning(process, false);
    try {
      Thread.sleep(duration);
    } finally {
      SystemCalls.setRunning(process, true);
    }
  }

  /** Returns whether the current draw slows {@code worker}. */
  public boolean isSlowed(Node worker) {
    return !closed && slowWorkerIds.contains(worker.id());
  }

  @Override
  public void close() {
    stopSchedule();
    hook.close();
  }

  private void stopSchedule() {
    closed = true;
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runSchedule() {
    while (!closed) {
      long nowMillis = System.currentTimeMillis();
      long drawEndMillis =
          Math.ceilDiv(nowMillis + 1, drawInterval.toMillis()) * drawInterval.toMillis();
      processes.values().removeIf(process -> !process.isAlive());
      slowWorkerIds = schedule.drawSlowWorkers(workerIds, seed, nowMillis, drawInterval);
      List<Transition> transitions = planPeriod(slowWorkerIds);
      while (!closed && System.currentTimeMillis() < drawEndMillis) {
        long startNanos = System.nanoTime();
        for (Transition transition : transitions) {
          LockSupport.parkNanos(startNanos + transition.offsetNanos() - System.nanoTime());
          transition.process().setRunning(transition.running());
        }
        LockSupport.parkNanos(startNanos + PERIOD_NANOS - System.nanoTime());
      }
      transitions.forEach(transition -> transition.process().setRunning(true));
    }
  }

  private List<Transition> planPeriod(Set<String> slowIds) {
    List<Transition> transitions = new ArrayList<>();
    long slotNanos = PERIOD_NANOS / workersPerCore;
    processes.forEach((node, process) -> {
      boolean slow = slowIds.contains(node.id());
      if (slow || workersPerCore > 1) {
        ThrottledProcess throttled = ThrottledProcess.listThreads(process);
        long runNanos =
            slow
                ? Math.min(slotNanos, slotNanos / schedule.slowdown + throttled.getSignalNanos())
                : slotNanos;
        long offsetNanos = node.index() % workersPerCore * slotNanos;
        transitions.add(new Transition(offsetNanos, throttled, true));
        transitions.add(new Transition(offsetNanos + runNanos, throttled, false));
      }
    });
    // At equal times, stop first: this thread could otherwise lose its core to the continued
    // worker.
    transitions.sort(
        Comparator.comparingLong(Transition::offsetNanos).thenComparing(Transition::running));
    return transitions;
  }
}
