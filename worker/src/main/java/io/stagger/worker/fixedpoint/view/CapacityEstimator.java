package io.stagger.worker.fixedpoint.view;

import io.stagger.worker.fixedpoint.proto.MemberProgress;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Decides from observed progress which members are slow. Two things prevent oscillation: the gap
 * between the ratios for becoming slow and for recovering, and a minimum time as a slow member that
 * doubles with each relapse.
 */
final class CapacityEstimator {
  private static final double SLOW_RATIO = 0.5;
  private static final double RECOVERED_RATIO = 0.75;
  private static final float MIN_CAPACITY = 0.01f;
  private static final long MIN_LOAD_NANOS = 150_000_000;
  private static final long MIN_SLOW_NANOS = 1_000_000_000;
  private static final long RELAPSE_NANOS = 3_000_000_000L;

  /** The last change of one member, and its minimum time as a slow member. */
  private record Transition(long timeNanos, long minSlowNanos) {}

  private final Map<Integer, Transition> transitions = new HashMap<>();

  /** Updates {@code capacities} from the latest {@code progress} of the active members. */
  void updateCapacities(
      Map<Integer, Float> capacities, Collection<MemberProgress> progress, long nowNanos) {
    List<MemberProgress> healthy =
        progress.stream().filter(member -> !capacities.containsKey(member.getMember())).toList();
    if (healthy.isEmpty()) {
      return;
    }
    double loadedFraction = findMedian(healthy, MemberProgress::getLoadedFraction);
    double loadNanos = -findMedian(healthy, member -> (double) -member.getElapsedNanos());
    double peakSpeed = findMedian(healthy, MemberProgress::getPeakSpeed);
    double sustainedSpeed = findMedian(healthy, MemberProgress::getSustainedSpeed);
    for (MemberProgress member : progress) {
      int index = member.getMember();
      double ratio = 1;
      if (member.getIntervalCount() >= SpeedMeter.PEAK_INTERVALS && peakSpeed > 0) {
        ratio = member.getPeakSpeed() / peakSpeed;
      } else if (loadedFraction == 1
          && member.getLoadedFraction() < SLOW_RATIO
          && (double) member.getElapsedNanos() >= Math.max(MIN_LOAD_NANOS, loadNanos)
          && !capacities.containsKey(index)) {
        // The first partitions load slowest, so the fraction understates the speed.
        ratio = Math.max(member.getLoadedFraction(), SLOW_RATIO / 2);
      }
      Transition last = transitions.get(index);
      long sinceNanos = last == null ? Long.MAX_VALUE : nowNanos - last.timeNanos();
      long minSlowNanos = last == null ? MIN_SLOW_NANOS : last.minSlowNanos();
      if (ratio < SLOW_RATIO * capacities.getOrDefault(index, 1f)) {
        capacities.put(index, Math.max(MIN_CAPACITY, (float) ratio));
        long nextMinSlowNanos = sinceNanos < RELAPSE_NANOS ? 2 * minSlowNanos : MIN_SLOW_NANOS;
        transitions.put(index, new Transition(nowNanos, nextMinSlowNanos));
      } else if (capacities.containsKey(index)
          && sinceNanos >= minSlowNanos
          && member.getIntervalCount() >= SpeedMeter.SUSTAINED_INTERVALS
          && member.getSustainedSpeed() >= RECOVERED_RATIO * sustainedSpeed) {
        capacities.remove(index);
        transitions.put(index, new Transition(nowNanos, minSlowNanos));
      }
    }
  }

  /** Returns the upper median. */
  private static double findMedian(
      List<MemberProgress> members, ToDoubleFunction<MemberProgress> measure) {
    return members.stream().mapToDouble(measure).sorted().toArray()[members.size() / 2];
  }
}
