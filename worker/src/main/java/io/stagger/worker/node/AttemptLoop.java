package io.stagger.worker.node;

import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An attempt's view of the event loop. It turns an exception into the attempt's failure, so that a
 * job cannot harm its worker, and it drops every action once the attempt has ended.
 */
final class AttemptLoop implements EventLoop {
  private final EventLoop loop;
  private final Consumer<Throwable> onFailure;
  private final Set<Operation> operations = new LinkedHashSet<>();
  private volatile boolean closed;
  private volatile ClassLoader classLoader = AttemptLoop.class.getClassLoader();

  AttemptLoop(EventLoop loop, Consumer<Throwable> onFailure) {
    this.loop = loop;
    this.onFailure = onFailure;
  }

  /** A sequence of asynchronous steps that is cancelled when the attempt ends. */
  final class Operation implements Cancellable {
    private Cancellable step = () -> {};

    void setStep(Cancellable step) {
      this.step = step;
      if (closed) {
        step.cancel();
      }
    }

    <T> void complete(Consumer<T> callback, T result) {
      if (operations.remove(this)) {
        runGuarded(() -> callback.accept(result));
      }
    }

    @Override
    public void cancel() {
      if (operations.remove(this)) {
        step.cancel();
      }
    }
  }

  Operation startOperation() {
    Operation operation = new Operation();
    operations.add(operation);
    return operation;
  }

  void runGuarded(Runnable action) {
    if (closed) {
      return;
    }
    try (var _ = openClassLoaderScope()) {
      action.run();
    } catch (Throwable e) {
      // A job in another JVM language may throw a checked exception.
      onFailure.accept(e);
    }
  }

  /** Sets the context class loader of the attempt's later actions and tasks. */
  void setClassLoader(ClassLoader classLoader) {
    this.classLoader = classLoader;
  }

  ClassLoaderScope openClassLoaderScope() {
    return new ClassLoaderScope(classLoader);
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    List.copyOf(operations).forEach(Operation::cancel);
  }

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return loop.currentTimeMillis();
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable action) {
    Operation timer = startOperation();
    timer.setStep(loop.schedule(delay, () -> timer.complete(Runnable::run, action)));
    return timer;
  }

  @Override
  public int getOverloadFactor() {
    return loop.getOverloadFactor();
  }

  @Override
  public void execute(Runnable action) {
    loop.execute(() -> runGuarded(action));
  }
}
