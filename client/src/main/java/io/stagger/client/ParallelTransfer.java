package io.stagger.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Keeps several block transfers in flight, which hides each one's replication and sync. */
final class ParallelTransfer {
  /** The number of idle connections that the JDK keeps to one server. */
  private static final int THREAD_COUNT = 5;

  private ParallelTransfer() {}

  /** Returns the results in order. After a failure, it waits for running transfers and throws. */
  static <T, R> List<R> transferAll(List<T> items, Function<T, R> transfer) {
    ExecutorService threads =
        Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().daemon().name("transfer-", 0).factory());
    try {
      List<Future<R>> futures =
          items.stream().map(item -> threads.submit(() -> transfer.apply(item))).toList();
      List<R> results = new ArrayList<>();
      for (Future<R> future : futures) {
        results.add(future.get());
      }
      return results;
    } catch (InterruptedException e) {
      throw Backoff.convertInterrupt();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      threads.shutdownNow();
      threads.close();
    }
  }
}
