package io.stagger.worker.exact.state;

import io.stagger.api.exact.ParallelLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * Runs a loop on the calling thread and on helper threads. It serves the steps between two rounds,
 * in which the other compute threads are idle. Helpers end a second after their last use.
 */
public final class ThreadedLoop implements ParallelLoop {
  private final int threadCount;
  private final ExecutorService helpers =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("parallel-loop-", 0).daemon().factory());

  public ThreadedLoop(int threadCount) {
    this.threadCount = threadCount;
  }

  @Override
  public void forEachIndex(int count, IntConsumer body) {
    AtomicInteger nextIndex = new AtomicInteger();
    Runnable iterations =
        () -> {
          try {
            for (int index = nextIndex.getAndIncrement();
                index < count;
                index = nextIndex.getAndIncrement()) {
              body.accept(index);
            }
          } finally {
            // After an exception, the other threads start no further iteration.
            nextIndex.set(count);
          }
        };
    CompletableFuture<?>[] runs = new CompletableFuture<?>[Math.min(count, threadCount)];
    for (int thread = runs.length - 1; thread >= 0; thread--) {
      runs[thread] = CompletableFuture.runAsync(iterations, thread == 0 ? Runnable::run : helpers);
    }
    try {
      CompletableFuture.allOf(runs).join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw e;
      }
    }
  }
}
