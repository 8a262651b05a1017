package io.stagger.cli.launcher;

/** Runs an action if a signal ends the process before {@link #close}. */
public final class ShutdownHook implements AutoCloseable {
  private final Thread thread;

  public ShutdownHook(Runnable action) {
    thread = new Thread(action, "shutdown");
    Runtime.getRuntime().addShutdownHook(thread);
  }

  /** Returns whether a signal has started the hooks. */
  public static boolean isShuttingDown() {
    return !tryRemoveHook(Thread.currentThread());
  }

  @Override
  public void close() {
    tryRemoveHook(thread);
  }

  private static boolean tryRemoveHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
      return true;
    } catch (IllegalStateException e) {
      return false;
    }
  }
}
