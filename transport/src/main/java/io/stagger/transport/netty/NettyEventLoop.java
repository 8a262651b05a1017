package io.stagger.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.transport.runtime.FatalErrors;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The thread of the protocol classes, and the I/O threads that serve its connections. Without I/O
 * threads the one thread serves every socket, so a message needs no thread hop.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {

  private final EventLoopGroup group;
  private final EventLoopGroup ioGroup;
  private final EventExecutor executor;
  private final Consumer<Throwable> onUncaughtException;
  private final OverloadMeter overload = new OverloadMeter(System.nanoTime());
  private Consumer<? super OutOfMemoryError> onFailedAllocation;
  private volatile boolean closed;

  /**
   * Creates a loop on which an uncaught exception halts the process: the protocol state may be
   * inconsistent, and the cluster tolerates a crash.
   */
  public NettyEventLoop(String threadName, int ioThreadCount) {
    this(threadName, ioThreadCount, FatalErrors::haltProcess);
    FatalErrors.prepareHalt();
  }

  public NettyEventLoop(String threadName) {
    this(threadName, 0);
  }

  public NettyEventLoop(String threadName, Consumer<Throwable> onUncaughtException) {
    this(threadName, 0, onUncaughtException);
  }

  NettyEventLoop(String threadName, int ioThreadCount, Consumer<Throwable> onUncaughtException) {
    this.onUncaughtException = onUncaughtException;
    onFailedAllocation = onUncaughtException;
    group = createGroup(threadName, 1);
    ioGroup = ioThreadCount == 0 ? group : createGroup("network", ioThreadCount);
    executor = group.next();
  }

  private EventLoopGroup createGroup(String threadName, int threadCount) {
    ThreadFactory threads = new DefaultThreadFactory(threadName, true);
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        (ThreadFactory) loop -> threads.newThread(() -> runLoop(loop)),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Queues {@code action}, or drops it once the loop is closed. */
  @Override
  public void execute(Runnable action) {
    executeGuarded(executor, action);
  }

  /** As {@link #execute}, but on the thread that serves {@code channel}. */
  void executeOn(Channel channel, Runnable action) {
    executeGuarded(channel.eventLoop(), action);
  }

  private void executeGuarded(Executor target, Runnable action) {
    try {
      target.execute(() -> runGuarded(action));
    } catch (RejectedExecutionException e) {
      if (!closed) {
        throw e;
      }
    }
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable action) {
    long dueNanos = nanoTime() + delay.toNanos();
    Runnable measuredAction =
        () -> {
          overload.recordTimer(dueNanos, nanoTime());
          runGuarded(action);
        };
    Future<?> timer = executor.schedule(measuredAction, delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public int getOverloadFactor() {
    return overload.getFactor();
  }

  /** Drops the pending actions, closes the sockets of the loop and stops its threads. */
  @Override
  public void close() {
    closed = true;
    // The listening socket closes first, so that no channel is passed to a stopped I/O thread.
    for (EventLoopGroup threads : List.of(group, ioGroup)) {
      var termination = threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      if (!isCurrentThread()) {
        termination.awaitUninterruptibly(5, TimeUnit.SECONDS);
      }
    }
  }

  /**
   * Calls {@code listener}, and not the handler of uncaught exceptions, when a connection has
   * closed because it could not allocate a buffer. That leaves the protocol state consistent. Call
   * this method on the loop.
   */
  public void setFailedAllocationListener(Consumer<? super OutOfMemoryError> listener) {
    onFailedAllocation = listener;
  }

  void reportFailedAllocation(OutOfMemoryError error) {
    onFailedAllocation.accept(error);
  }

  EventLoopGroup getGroup() {
    return group;
  }

  EventLoopGroup getIoGroup() {
    return ioGroup;
  }

  /** Runs {@code action} periodically beside the loop. Without I/O threads, it never runs. */
  void repeatOnIoThread(Duration interval, Runnable action) {
    if (!ioGroup.equals(group)) {
      long nanos = interval.toNanos();
      var _ =
          ioGroup.scheduleWithFixedDelay(
              () -> runGuarded(action), nanos, nanos, TimeUnit.NANOSECONDS);
    }
  }

  boolean isCurrentThread() {
    return executor.inEventLoop();
  }

  /** Runs {@code action} now. Netty would only log an exception that escaped from it. */
  void runGuarded(Runnable action) {
    if (closed) {
      return;
    }
    try {
      action.run();
    } catch (Throwable e) {
      onUncaughtException.accept(e);
    }
  }

  /** Netty ends its thread after an error in its own code, and no action would ever run again. */
  private void runLoop(Runnable loop) {
    try {
      loop.run();
    } finally {
      if (!closed) {
        onUncaughtException.accept(FatalErrors.EVENT_LOOP_END);
      }
    }
  }
}
