package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.spill.OutputStore;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * The memory that a worker's running tasks share with its stored pieces. A task that cannot be
 * divided, such as that of a hub, may take all of it. Each method is for the thread of a run.
 */
final class TaskMemory {
  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock(/* fair= */ true);
  private final OutputStore store;
  private final long maxSharedBytes;

  /** A task of up to {@code maxSharedBytes} runs beside others. */
  TaskMemory(OutputStore store, long maxSharedBytes) {
    this.store = store;
    this.maxSharedBytes = maxSharedBytes;
  }

  /** Waits while another run has all memory. {@link #endRun} must follow. */
  @SuppressWarnings("LockNotBeforeTry")
  void startRun() {
    lock.readLock().lock();
  }

  void reserveBytes(long byteCount) {
    if (byteCount > maxSharedBytes) {
      reserveAll();
    }
  }

  /** Waits for the other runs to end, and moves the stored pieces to the disk. */
  @SuppressWarnings("LockNotBeforeTry")
  void reserveAll() {
    if (!lock.isWriteLockedByCurrentThread()) {
      lock.readLock().unlock();
      lock.writeLock().lock();
      store.revokeMemory();
    }
  }

  void endRun() {
    if (lock.isWriteLockedByCurrentThread()) {
      store.restoreMemory();
      lock.writeLock().unlock();
    } else if (lock.getReadHoldCount() > 0) {
      // An OutOfMemoryError while it waited leaves a run without either lock.
      lock.readLock().unlock();
    }
  }
}
