package io.stagger.simulation;

import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.transport.runtime.TaskPool;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** The event loop of one process, which can be paused, slowed and killed. */
public final class SimulatedProcess implements EventLoop {
  private static final long START_MILLIS = 1_800_000_000_000L;

  private final Simulator simulator;
  private final Queue<Runnable> readyActions = new ArrayDeque<>();
  private boolean alive = true;
  private boolean paused;
  private double slowdown = 1;
  private long clockOffsetMillis;

  public SimulatedProcess(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Creates a pool whose tasks take from 0.1 to 2 ms. */
  public TaskPool createTaskPool(int threadCount) {
    return createScaledTaskPool(threadCount, () -> 1);
  }

  /** Creates a pool whose tasks take {@code factor} times as long as that. */
  public TaskPool createScaledTaskPool(int threadCount, IntSupplier factor) {
    RandomGenerator random = simulator.createRandom();
    return createTaskPool(
        threadCount,
        _ -> Duration.ofNanos(factor.getAsInt() * random.nextLong(100_000, 2_000_000)));
  }

  /** Creates a pool whose tasks take {@code taskDuration} times the slowdown of this process. */
  public TaskPool createTaskPool(int threadCount, Function<Callable<?>, Duration> taskDuration) {
    return new SimulatedTaskPool(
        this,
        threadCount,
        simulator.createRandom(),
        task -> (long) (slowdown * (double) taskDuration.apply(task).toNanos()));
  }

  public void setSlowdown(double factor) {
    slowdown = factor;
  }

  /** Steps the wall clock to {@code offset} from the simulator's. */
  public void setClockOffset(Duration offset) {
    clockOffsetMillis = offset.toMillis();
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    readyActions.forEach(_ -> simulator.scheduleNanos(0, this::runNextAction));
  }

  public void kill() {
    alive = false;
    readyActions.clear();
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  @Override
  public long nanoTime() {
    return simulator.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return clockOffsetMillis + START_MILLIS + simulator.nanoTime() / 1_000_000;
  }

  @Override
  public void execute(Runnable action) {
    if (alive) {
      readyActions.add(action);
      // A cycle of actions must advance time, or a timeout could not end it.
      simulator.scheduleNanos(1_000, this::runNextAction);
    }
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable action) {
    AtomicBoolean cancelled = new AtomicBoolean();
    Runnable unlessCancelled =
        () -> {
          if (!cancelled.get()) {
            action.run();
          }
        };
    simulator.schedule(delay, () -> execute(unlessCancelled));
    return () -> cancelled.set(true);
  }

  private void runNextAction() {
    if (!paused && !readyActions.isEmpty()) {
      readyActions.remove().run();
    }
  }
}
