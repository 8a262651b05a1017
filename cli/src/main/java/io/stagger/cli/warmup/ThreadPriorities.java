package io.stagger.cli.warmup;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.util.Objects;

/**
 * Sets the nice values of single threads, which only Linux has. Java's priorities have no effect.
 */
final class ThreadPriorities {
  private static final int PRIO_PROCESS = 0;
  private static final int MAX_NICE_VALUE = 19;
  private static final MethodHandle SET_PRIORITY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.ofVoid(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

  private ThreadPriorities() {}

  /**
   * Gives the lowest priority to the threads named {@code prefix}*, and to those that they start.
   */
  static void lowerPriorities(String prefix) {
    for (File thread :
        Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
      try {
        if (Files.readString(thread.toPath().resolve("comm")).startsWith(prefix)) {
          SET_PRIORITY.invokeExact(
              PRIO_PROCESS, Integer.parseInt(thread.getName()), MAX_NICE_VALUE);
        }
      } catch (IOException e) {
        // The thread has ended since the listing.
      } catch (Throwable e) {
        throw new IllegalStateException("cannot set the priority of " + thread, e);
      }
    }
  }
}
