package io.stagger.transport.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A fixed number of daemon threads, each started when it is first needed. */
public final class ThreadTaskPool implements TaskPool, AutoCloseable {
  /** {@link ThreadPoolExecutor} replaces a thread only if its task throws. Preallocated. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final RuntimeException THREAD_EXIT = new RuntimeException("thread replacement");

  private final AtomicInteger generation = new AtomicInteger();

  /** The generation at the thread's first task. */
  @SuppressWarnings("ThreadLocalUsage") // The threads end with the pool.
  private final ThreadLocal<Integer> threadGeneration = ThreadLocal.withInitial(generation::get);

  private final EventLoop eventLoop;
  private final ThreadPoolExecutor executor;
  private final int threadCount;

  public ThreadTaskPool(String threadName, int threadCount, EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    this.threadCount = threadCount;
    ThreadFactory factory =
        Thread.ofPlatform()
            .name(threadName + "-", 0)
            .daemon()
            .uncaughtExceptionHandler(ThreadTaskPool::handleUncaughtException)
            .factory();
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            action -> {
              Thread thread = factory.newThread(action);
              // The inherited loader can be that of a job, whose classes it would retain.
              thread.setContextClassLoader(ThreadTaskPool.class.getClassLoader());
              return thread;
            },
            new ThreadPoolExecutor.DiscardPolicy());
  }

  private static void handleUncaughtException(Thread thread, Throwable cause) {
    if (!THREAD_EXIT.equals(cause)) {
      thread.getThreadGroup().uncaughtException(thread, cause);
    }
  }

  @Override
  public void replaceThreads() {
    generation.incrementAndGet();
  }

  @Override
  public int getThreadCount() {
    return threadCount;
  }

  @Override
  public synchronized Cancellable addSubstituteThread() {
    executor.setMaximumPoolSize(executor.getMaximumPoolSize() + 1);
    executor.setCorePoolSize(executor.getMaximumPoolSize());
    return this::removeThread;
  }

  private synchronized void removeThread() {
    executor.setCorePoolSize(executor.getCorePoolSize() - 1);
    executor.setMaximumPoolSize(executor.getCorePoolSize());
  }

  @Override
  public <T> void submit(Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    executor.execute(() -> {
      int firstGeneration = threadGeneration.get();
      Runnable callback;
      try {
        T result = task.call();
        callback = () -> onSuccess.accept(result);
      } catch (Throwable e) {
        HeapReserve.releaseReserve(e);
        callback = () -> onFailure.accept(e);
      }
      // The interrupt from close() must not look like a failure of the disk or of a job.
      if (!executor.isShutdown()) {
        eventLoop.execute(callback);
      }
      if (firstGeneration != generation.get()) {
        throw THREAD_EXIT;
      }
    });
  }

  /** Interrupts the running tasks, and drops the queued tasks and all callbacks. */
  @Override
  public void close() {
    executor.shutdownNow();
  }
}
