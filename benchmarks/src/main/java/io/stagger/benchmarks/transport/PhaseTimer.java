package io.stagger.benchmarks.transport;

/** Prints the wall time and the process CPU time of consecutive phases. */
final class PhaseTimer {
  private long startNanos = System.nanoTime();
  private long startCpuMillis = getCpuMillis();

  void finishPhase(String name) {
    System.out.printf(
        "%s: wall %d ms, cpu %d ms%n",
        name, (System.nanoTime() - startNanos) / 1_000_000, getCpuMillis() - startCpuMillis);
    startCpuMillis = getCpuMillis();
    startNanos = System.nanoTime();
  }

  private static long getCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }
}
