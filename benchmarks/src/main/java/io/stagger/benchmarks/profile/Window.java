package io.stagger.benchmarks.profile;

/** An interval in epoch seconds. */
record Window(double start, double end) {
  double getSeconds() {
    return end - start;
  }

  double getOverlap(Window other) {
    return Math.max(0, Math.min(end, other.end) - Math.max(start, other.start));
  }

  boolean contains(double time) {
    return time >= start && time <= end;
  }
}
