package io.stagger.transport.runtime;

/** A pending timer or operation. */
@FunctionalInterface
public interface Cancellable {
  /** Prevents the callbacks from running. Idempotent. Call it on the event loop. */
  void cancel();
}
