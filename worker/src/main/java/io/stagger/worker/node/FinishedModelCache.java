package io.stagger.worker.node;

import io.stagger.api.exact.ModelPart;
import io.stagger.transport.runtime.EventLoop;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The model with which an attempt has finished on this worker, for the export that usually follows.
 * No job's memory estimate covers it, so the garbage collector may drop it.
 */
final class FinishedModelCache {
  private static final Duration RETENTION = Duration.ofSeconds(30);

  private final EventLoop loop;
  private SoftReference<@Nullable List<ModelPart>> parts = new SoftReference<>(null);
  private long attemptId;

  FinishedModelCache(EventLoop loop) {
    this.loop = loop;
  }

  /** Replaces the cached model. */
  void putParts(long attemptId, List<ModelPart> parts) {
    this.attemptId = attemptId;
    this.parts = new SoftReference<>(parts);
    loop.schedule(RETENTION, this.parts::clear);
  }

  /** Empties the cache. Returns no parts unless it had the model of {@code attemptId}. */
  List<ModelPart> takeParts(long attemptId) {
    List<ModelPart> cached = parts.get();
    clear();
    return cached != null && attemptId == this.attemptId ? cached : List.of();
  }

  void clear() {
    parts.clear();
  }
}
