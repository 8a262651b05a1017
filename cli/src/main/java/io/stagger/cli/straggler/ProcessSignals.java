package io.stagger.cli.straggler;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Stops and continues processes through {@code kill(2)}; running {@code kill} would be too slow.
 */
final class ProcessSignals {
  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
  private static final int SIGSTOP = LINUX ? 19 : 17;
  private static final int SIGCONT = LINUX ? 18 : 19;
  private static final MethodHandle KILL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

  private ProcessSignals() {}

  static void setRunning(ProcessHandle process, boolean running) {
    try {
      KILL.invokeExact((int) process.pid(), running ? SIGCONT : SIGSTOP);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot signal process " + process.pid(), e);
    }
  }
}
