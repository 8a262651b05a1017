package io.stagger.benchmarks.preemption;

import io.stagger.benchmarks.preemption.Timetable.Event;
import io.stagger.benchmarks.profile.MachineRecorder.Condition;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeLauncher;
import io.stagger.cli.launcher.SystemCalls;
import io.stagger.cli.straggler.StragglerInjector;
import io.stagger.cli.straggler.StragglerSchedule;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Slows, preempts and replaces this machine's workers during one night. It uses only signals and
 * the file system, so the engine is never told.
 */
public final class ScheduleExecutor implements AutoCloseable {
  /** The actions that differ between a worker process and a whole machine. */
  public interface Provider {
    /** Deletes the files that are lost with a worker, apart from its data directory. */
    default void deleteOtherFiles() throws IOException {}

    /** Starts an empty worker with a new id, on the cores and in the pool of {@code slot}. */
    Node startReplacement(int slot) throws IOException, InterruptedException;
  }

  /** The arguments of {@link StragglerInjector}. */
  public record Stragglers(StragglerSchedule schedule, long seed, Duration drawInterval) {}

  private final ClusterDirectory cluster;
  private final List<String> workerIds;
  private final Map<Integer, Node> workersBySlot;
  private final Stragglers stragglers;
  private final Provider provider;
  private final Set<Integer> noticedSlots = ConcurrentHashMap.newKeySet();
  private final Set<Integer> lostSlots = ConcurrentHashMap.newKeySet();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final FutureTask<Boolean> task;
  private volatile StragglerInjector injector;
  private final AtomicInteger lossCount = new AtomicInteger();

  /**
   * Starts the stragglers. {@link #startTimetable} starts the events.
   *
   * @param workerIds those of all machines by slot, with an empty string for a vacant slot
   * @param workersBySlot this machine's workers; events of other slots are ignored
   */
  public ScheduleExecutor(
      ClusterDirectory cluster,
      List<String> workerIds,
      Map<Integer, Node> workersBySlot,
      Stragglers stragglers,
      List<Event> events,
      Provider provider)
      throws IOException {
    this.cluster = cluster;
    this.workerIds = new ArrayList<>(workerIds);
    this.workersBySlot = new ConcurrentHashMap<>(workersBySlot);
    this.stragglers = stragglers;
    this.provider = provider;
    task = new FutureTask<>(() -> runEvents(events));
    injector = startInjector();
  }

  public void startTimetable() {
    Thread.ofPlatform().daemon().name("preemptions").start(task);
  }

  /** Returns what the schedule now does to the worker at {@code slot}. */
  public Condition getCondition(int slot) {
    if (lostSlots.contains(slot)) {
      return Condition.LOST;
    }
    if (noticedSlots.contains(slot)) {
      return Condition.NOTICED;
    }
    Node worker = workersBySlot.get(slot);
    return worker != null && injector.isSlowed(worker) ? Condition.SLOWED : Condition.NORMAL;
  }

  public int getLossCount() {
    return lossCount.get();
  }

  /** After {@link #close}, replaces the lost workers at once, and kills those with a notice. */
  public void finishPreemptions() throws IOException, InterruptedException {
    for (int slot : List.copyOf(lostSlots)) {
      replaceWorker(slot);
    }
    new NodeLauncher(cluster, false).stopNodes(noticedSlots.stream().map(this::getWorker).toList());
  }

  /** Throws if an event could not be executed. */
  @Override
  public void close() throws IOException {
    closed.countDown();
    // Completes the task if the timetable has not started, and otherwise does nothing.
    task.run();
    try {
      task.get();
    } catch (ExecutionException e) {
      throw new IOException("cannot execute the preemption timetable", e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      injector.close();
    }
  }

  private boolean runEvents(List<Event> events) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (Event event : events) {
      if (workersBySlot.containsKey(event.slot())) {
        long delayNanos = startNanos + event.timeMillis() * 1_000_000 - System.nanoTime();
        if (closed.await(delayNanos, TimeUnit.NANOSECONDS)) {
          return false;
        }
        executeEvent(event);
      }
    }
    return true;
  }

  private void executeEvent(Event event) throws IOException, InterruptedException {
    int slot = event.slot();
    // An injector knows only the processes at its start, and would continue a lost one.
    injector.close();
    switch (event.action()) {
      case NOTICE -> {
        noticedSlots.add(slot);
        getWorker(slot).findProcess().ifPresent(ProcessHandle::destroy);
      }
      case LOSS -> destroyWorker(slot);
      case JOIN -> replaceWorker(slot);
    }
    injector = startInjector();
    System.err.printf(
        "%s %s at %.1f s%n", event.action(), getWorker(slot).id(), event.timeMillis() / 1e3);
  }

  private void destroyWorker(int slot) throws IOException {
    Node worker = getWorker(slot);
    // A killed process would close its connections, which a destroyed machine does not.
    worker.findProcess().ifPresent(process -> SystemCalls.setRunning(process, false));
    noticedSlots.remove(slot);
    lostSlots.add(slot);
    lossCount.incrementAndGet();
    workerIds.set(slot, worker.id() + "-lost");
    FileOperations.deleteTree(worker.getDataDirectory());
    provider.deleteOtherFiles();
  }

  private void replaceWorker(int slot) throws IOException, InterruptedException {
    new NodeLauncher(cluster, false).removeNode(getWorker(slot));
    Node replacement = provider.startReplacement(slot);
    workersBySlot.put(slot, replacement);
    workerIds.set(slot, replacement.id());
    lostSlots.remove(slot);
  }

  public Node getWorker(int slot) {
    return Objects.requireNonNull(workersBySlot.get(slot));
  }

  private StragglerInjector startInjector() throws IOException {
    return new StragglerInjector(
        cluster,
        workerIds.stream().filter(id -> !id.isEmpty()).toList(),
        stragglers.schedule(),
        stragglers.seed(),
        1,
        stragglers.drawInterval());
  }
}
