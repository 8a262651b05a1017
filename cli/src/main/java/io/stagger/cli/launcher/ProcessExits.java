package io.stagger.cli.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Waits for killed processes, which need not be children of this one. */
final class ProcessExits {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** The kernel's PF_EXITING, and the index of the flags among the fields after the name. */
  private static final long EXITING_FLAG = 4;

  private static final int FLAGS_INDEX = 6;

  private ProcessExits() {}

  /** Returns the processes that have not exited within {@code timeout}. */
  static List<ProcessHandle> waitForExits(List<ProcessHandle> processes, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    List<ProcessHandle> remaining = new ArrayList<>(processes);
    while (true) {
      remaining.removeIf(process -> !process.isAlive() || isZombie(process));
      if (remaining.isEmpty() || System.nanoTime() - startNanos > timeout.toNanos()) {
        return remaining;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns whether the exit of {@code process} has begun, but not ended. */
  static boolean isExiting(ProcessHandle process) {
    try {
      String stat = Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return (Long.parseLong(fields[FLAGS_INDEX]) & EXITING_FLAG) != 0 && !isZombie(process);
    } catch (IOException e) {
      // The process was reaped, or this is not Linux.
      return false;
    }
  }

  /**
   * Returns whether all threads of {@code process} have exited, which releases its locks and ports.
   * In a container, no parent may ever reap it.
   */
  private static boolean isZombie(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status"))
          .containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
    } catch (IOException e) {
      // The process was reaped, or this is not Linux.
      return process.info().commandLine().isEmpty();
    }
  }
}
