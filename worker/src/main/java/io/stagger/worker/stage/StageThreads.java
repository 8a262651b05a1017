package io.stagger.worker.stage;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** The threads on which a stage runs its tasks. */
public interface StageThreads {
  int getThreadCount();

  /**
   * Runs {@code task} on a compute thread, in submission order, and records it as the trace span
   * {@code name}. Thread time with no task counts as wait time.
   */
  <T> void compute(String name, Callable<T> task, Consumer<T> onResult);

  /** Runs a task that mostly waits for a file or an object store, on an I/O thread. */
  <T> void runBlocking(Callable<T> task, Consumer<T> onResult);
}
