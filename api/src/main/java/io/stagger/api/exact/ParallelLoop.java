package io.stagger.api.exact;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs the iterations of a loop on several threads. */
@FunctionalInterface
public interface ParallelLoop {
  /** Runs all iterations on the calling thread. */
  ParallelLoop SEQUENTIAL = (count, body) -> IntStream.range(0, count).forEach(body);

  /**
   * Calls {@code body} once with each index below {@code count}, in any order, and returns after
   * the last call. Rethrows an exception of {@code body}, which must not call this method.
   */
  void forEachIndex(int count, IntConsumer body);
}
