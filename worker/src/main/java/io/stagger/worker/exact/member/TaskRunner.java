package io.stagger.worker.exact.member;

import io.stagger.worker.stage.StageContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Runs tasks so that a short one, for which other members wait, never queues behind a map. */
public final class TaskRunner {
  private final class MapTask {
    private long startNanos;

    private void recordStart() {
      startNanos = context.getEventLoop().nanoTime();
    }
  }

  private final StageContext context;
  private final Queue<MapTask> queuedMaps = new ArrayDeque<>();
  private int computeTaskCount;
  private int mapTaskCount;

  TaskRunner(StageContext context) {
    this.context = context;
  }

  public boolean canStartMap() {
    return mapTaskCount < context.getThreadCount();
  }

  /** Returns whether some thread has no map to continue with after its current one. */
  public boolean canQueueMap() {
    return mapTaskCount < 2 * context.getThreadCount();
  }

  /** {@code onResult} also gets the task's duration, without its wait for an earlier map. */
  public <T> void runMap(String name, Callable<T> task, ObjLongConsumer<T> onResult) {
    MapTask map = new MapTask();
    if (canStartMap()) {
      map.recordStart();
    } else {
      queuedMaps.add(map);
    }
    mapTaskCount++;
    runOnComputeThread(
        name,
        task,
        result -> {
          mapTaskCount--;
          if (!queuedMaps.isEmpty()) {
            queuedMaps.remove().recordStart();
          }
          onResult.accept(result, context.getEventLoop().nanoTime() - map.startNanos);
        });
  }

  /** Starts {@code task} at once: on an I/O thread if it would otherwise wait for a map. */
  public <T> void runUrgent(String name, Callable<T> task, Consumer<T> onResult) {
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
