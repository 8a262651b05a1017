package io.stagger.worker.exact;

import io.stagger.worker.stage.StageContext;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs tasks so that a short one, for which other members wait, never queues behind a map. */
final class TaskLanes {
  private final StageContext context;
  private int computeTaskCount;
  private int mapTaskCount;

  TaskLanes(StageContext context) {
    this.context = context;
  }

  boolean canStartMap() {
    return mapTaskCount < context.getThreadCount();
  }

  <T> void runMap(String name, Callable<T> task, Consumer<T> onResult) {
    mapTaskCount++;
    runOnComputeThread(
        name,
        task,
        result -> {
          mapTaskCount--;
          onResult.accept(result);
        });
  }

  /** Starts {@code task} at once: on an I/O thread if it would otherwise wait for a map. */
  <T> void runUrgent(String name, Callable<T> task, Consumer<T> onResult) {
    if (mapTaskCount > 0 && computeTaskCount >= context.getThreadCount()) {
      context.runBlocking(task, onResult);
    } else {
      runOnComputeThread(name, task, onResult);
    }
  }

  private <T> void runOnComputeThread(String name, Callable<T> task, Consumer<T> onResult) {
    computeTaskCount++;
    context.compute(
        name,
        task,
        result -> {
          computeTaskCount--;
          onResult.accept(result);
        });
  }
}
