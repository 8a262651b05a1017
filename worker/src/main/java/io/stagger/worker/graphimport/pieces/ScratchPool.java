package io.stagger.worker.graphimport.pieces;

import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lends objects with large arrays to the tasks of one phase. New arrays would outlive the young
 * generation, so that the collector would copy them and grow the heap. Thread-safe.
 */
public final class ScratchPool<T> {
  private final Supplier<T> factory;

  /** Soft references, because a later phase may need the memory. */
  private final Deque<SoftReference<T>> idleObjects = new ConcurrentLinkedDeque<>();

  public ScratchPool(Supplier<T> factory) {
    this.factory = factory;
  }

  /** Returns the result of {@code action}, which must not refer to its argument. */
  public <R> R useObject(Function<T, R> action) {
    SoftReference<T> reference = idleObjects.poll();
    T idle = reference == null ? null : reference.get();
    T object = idle == null ? factory.get() : idle;
    try {
      return action.apply(object);
    } finally {
      idleObjects.push(new SoftReference<>(object));
    }
  }
}
