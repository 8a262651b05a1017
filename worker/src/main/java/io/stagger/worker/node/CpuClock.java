package io.stagger.worker.node;

/** Processor time, real or simulated. Thread-safe. */
public interface CpuClock {
  /** Measures nothing, so no task ever counts as delayed. */
  CpuClock NONE =
      new CpuClock() {
        @Override
        public long getThreadNanos() {
          return 0;
        }

        @Override
        public long getProcessNanosPerCore() {
          return 0;
        }
      };

  /** Returns the processor time of the calling thread. */
  long getThreadNanos();

  /** Returns the processor time of this process, divided by the number of cores that it may use. */
  long getProcessNanosPerCore();
}
