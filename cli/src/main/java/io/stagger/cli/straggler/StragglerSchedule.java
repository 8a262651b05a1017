package io.stagger.cli.straggler;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** Which workers are slow, and by how much. */
public enum StragglerSchedule {
  NONE(0, 0, 1, false),
  /** 1% of the workers, at least 2, run 3x slow, and are drawn again every 5 s. */
  ROTATING(0.01, 2, 3, true),
  /** As {@link #ROTATING}, but the same workers stay slow. */
  PERSISTENT(0.01, 2, 3, false),
  /** {@link #ROTATING}, and the benchmark kills a worker halfway through the iterations. */
  CRASH(0.01, 2, 3, true),
  ONE_10X(0, 1, 10, false),
  FIFTH_SLOW(0.2, 1, 3, true),
  /** The benchmark stops a worker for 10 s halfway through the iterations. */
  PAUSE(0, 0, 1, false),
  /** {@link #ROTATING}, and the benchmark destroys and replaces workers by a timetable. */
  PREEMPTION(0.01, 2, 3, true);

  public static final Duration DRAW_INTERVAL = Duration.ofSeconds(5);

  final int slowdown;
  private final double slowFraction;
  private final int minSlowCount;
  private final boolean rotates;

  StragglerSchedule(double slowFraction, int minSlowCount, int slowdown, boolean rotates) {
    this.slowFraction = slowFraction;
    this.minSlowCount = minSlowCount;
    this.slowdown = slowdown;
    this.rotates = rotates;
  }

  /** Depends only on its arguments, so that machines with synchronized clocks agree. */
  Set<String> drawSlowWorkers(
      Collection<String> workerIds, long seed, long epochMillis, Duration drawInterval) {
    List<String> ids = new ArrayList<>(new TreeSet<>(workerIds));
    long draw = rotates ? epochMillis / drawInterval.toMillis() : 0;
    Collections.shuffle(ids, new SplittableRandom(new SplittableRandom(seed).nextLong() + draw));
    int slowCount = (int) Math.max(minSlowCount, Math.round(slowFraction * ids.size()));
    return Set.copyOf(ids.subList(0, Math.min(slowCount, ids.size())));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
