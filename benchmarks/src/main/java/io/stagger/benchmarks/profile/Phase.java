package io.stagger.benchmarks.profile;

import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Work that each worker does between {@code start} and its own end.
 *
 * @param efforts by worker id, for the workers that took part
 */
record Phase(String name, double start, Map<String, Effort> efforts) {
  /** {@code taskCount} is 0 if it is unknown. */
  record Effort(double end, double busySeconds, long taskCount) {
    Effort addEffort(Effort other) {
      return new Effort(
          Math.max(end, other.end), busySeconds + other.busySeconds, taskCount + other.taskCount);
    }
  }

  /** Returns when {@code fraction} of the workers had finished. */
  double getEnd(double fraction) {
    return computeQuantile(efforts.values().stream().map(Effort::end).toList(), fraction);
  }

  double sumBusySeconds() {
    return efforts.values().stream().mapToDouble(Effort::busySeconds).sum();
  }

  /** Returns the time until 90% of the workers had finished. */
  Window getBody() {
    return new Window(Math.min(start, getEnd(0.9)), getEnd(0.9));
  }

  /** Returns the least value that is at or above {@code fraction} of them, or 0 for none. */
  static double computeQuantile(Collection<Double> values, double fraction) {
    List<Double> sorted = values.stream().sorted().toList();
    return sorted.isEmpty()
        ? 0
        : sorted.get(Math.max(0, (int) Math.ceil(fraction * sorted.size() - 1e-9) - 1));
  }
}
