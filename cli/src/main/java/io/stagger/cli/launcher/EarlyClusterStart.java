package io.stagger.cli.launcher;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Starts the default cluster of {@code --local} while the options are still being parsed. */
public final class EarlyClusterStart {
  private static final AtomicReference<@Nullable FutureTask<InProcessCluster>> PENDING =
      new AtomicReference<>();

  private EarlyClusterStart() {}

  public static void startCluster() {
    var task = new FutureTask<>(() -> InProcessCluster.start(Map.of()));
    PENDING.set(task);
    Thread.ofPlatform().daemon().name("cluster-start").start(task);
  }

  /** Returns the cluster if one was started. The caller must close it. */
  public static Optional<InProcessCluster> takeCluster()
      throws ExecutionException, InterruptedException {
    FutureTask<InProcessCluster> task = PENDING.getAndSet(null);
    return task == null ? Optional.empty() : Optional.of(task.get());
  }

  /** Stops the cluster if the command has ended without taking it. */
  public static void discardCluster() throws InterruptedException {
    try {
      takeCluster().ifPresent(InProcessCluster::close);
    } catch (ExecutionException e) {
      // The failed start has removed its files, and the command has reported its own error.
    }
  }
}
