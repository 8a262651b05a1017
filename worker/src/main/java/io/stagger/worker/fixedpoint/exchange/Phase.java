package io.stagger.worker.fixedpoint.exchange;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;

/**
 * Items that compute threads may process in parallel.
 *
 * @param action processes the item with the given index, and returns its work in units of the time
 *     for one edge
 * @param measured whether the phase determines the speed that members compare
 */
public record Phase(int itemCount, IntToLongFunction action, boolean measured) {
  public Phase(int itemCount, IntToLongFunction action) {
    this(itemCount, action, false);
  }

  public Phase withMeasured(boolean isMeasured) {
    return new Phase(itemCount, action, isMeasured);
  }

  public static <T> Phase of(List<T> items, ToLongFunction<T> action) {
    return new Phase(items.size(), index -> action.applyAsLong(items.get(index)));
  }

  /** Returns a phase that reports no work. */
  public static <T> Phase ofWithoutWork(List<T> items, Consumer<T> action) {
    return of(
        items,
        item -> {
          action.accept(item);
          return 0;
        });
  }
}
