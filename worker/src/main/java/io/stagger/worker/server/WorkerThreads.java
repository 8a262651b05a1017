package io.stagger.worker.server;

import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.runtime.TaskPool;
import io.stagger.transport.runtime.ThreadTaskPool;

/** The threads on which a worker runs. */
record WorkerThreads(
    NettyEventLoop eventLoop,
    TaskPool computePool,
    TaskPool blockingPool,
    TaskPool diskPool,
    Runnable onClose) {
  /** Enough that a small block finds a thread while large ones wait for fsync. */
  private static final int DISK_THREAD_COUNT = 12;

  private static final int MIN_BLOCKING_THREAD_COUNT = 4;
  private static final int COMPUTE_THREADS_PER_NETWORK_THREAD = 4;

  /** Small workers get fewer threads: 1,000 must fit in Linux's default 32,768 process ids. */
  private static final long MEMORY_BYTES_PER_IO_THREAD = 20 << 20;

  /** Returns new threads, which end when the worker closes. */
  static WorkerThreads createDedicated(WorkerConfig config) {
    // On one core, a network thread would only add a context switch to each message.
    int networkThreadCount =
        config.threadCount() == 1
            ? 0
            : Math.ceilDiv(config.threadCount(), COMPUTE_THREADS_PER_NETWORK_THREAD);
    var eventLoop = new NettyEventLoop("event-loop", networkThreadCount);
    var computePool = new ThreadTaskPool("compute", config.threadCount(), eventLoop);
    int ioThreadLimit =
        Math.clamp(config.memoryBytes() / MEMORY_BYTES_PER_IO_THREAD, 2, Integer.MAX_VALUE);
    int blockingThreadCount =
        Math.max(Math.min(MIN_BLOCKING_THREAD_COUNT, ioThreadLimit), config.threadCount());
    var blockingPool = new ThreadTaskPool("blocking", blockingThreadCount, eventLoop);
    var diskPool =
        new ThreadTaskPool("disk", Math.min(DISK_THREAD_COUNT, ioThreadLimit), eventLoop);
    return new WorkerThreads(
        eventLoop,
        computePool,
        blockingPool,
        diskPool,
        () -> {
          eventLoop.close();
          computePool.close();
          blockingPool.close();
          diskPool.close();
        });
  }

  /** Returns threads that the caller closes. */
  static WorkerThreads createShared(NettyEventLoop eventLoop, TaskPool pool) {
    return new WorkerThreads(eventLoop, pool, pool, pool, () -> {});
  }
}
