package io.stagger.algorithms.kmeans.search;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Work that is done once, in chunks, by all the threads that need its result. Thread-safe. */
final class SharedTask {
  private final int chunkCount;
  private final AtomicInteger nextChunk = new AtomicInteger();
  private final AtomicInteger completedCount = new AtomicInteger();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  SharedTask(int chunkCount) {
    this.chunkCount = chunkCount;
  }

  boolean isComplete() {
    return completedCount.get() == chunkCount;
  }

  /** Runs {@code body} on unclaimed chunks, and then waits for those of other threads. */
  void completeChunks(IntConsumer body) {
    try {
      while (nextChunk.get() < chunkCount) {
        int chunk = nextChunk.getAndIncrement();
        if (chunk < chunkCount) {
          body.accept(chunk);
          if (completedCount.incrementAndGet() == chunkCount) {
            completion.complete(true);
          }
        }
      }
    } catch (RuntimeException | Error e) {
      completion.completeExceptionally(e);
      throw e;
    }
    completion.join();
  }
}
