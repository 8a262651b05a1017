package io.stagger.benchmarks.machines;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Keeps the machines at the same step of their plan. Each sends one line of JSON to the first
 * machine, which answers once all have. A machine that is silent or far behind is left out. A
 * replacement joins at any time: it gets all earlier answers, and so reaches the current step.
 */
interface StepBarrier extends Closeable {
  /** Every timeout of silence is a multiple of this interval. */
  Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(3);

  /** Starts a heartbeat's line, which no JSON value does. */
  String HEARTBEAT_PREFIX = "#";

  /** Starts a line of a machine's recording. */
  String RECORDING_PREFIX = "@";

  /**
   * The first machine's answer to a step.
   *
   * @param liveHosts empty if they are the same as in the previous answer
   */
  record Reply(List<String> liveHosts, int changeCount, boolean decision) {}

  /** Waits for all machines. Returns their values on the first, and only its own on another. */
  <T> List<T> gatherValues(T value, Class<T> type) throws IOException, InterruptedException;

  /** Waits for all machines, and returns the first machine's {@code decision} on each. */
  boolean broadcastDecision(boolean decision) throws IOException, InterruptedException;

  /** Returns the machines that have ended the previous step. All of them get the same set. */
  Set<String> getLiveHosts();

  /** Returns how many machines were lost or replaced up to the previous step. */
  int getChangeCount();

  /** Adds {@code line} to this machine's recording, which the first machine keeps. */
  void recordLine(String line) throws IOException;

  default void awaitMachines() throws IOException, InterruptedException {
    broadcastDecision(false);
  }
}
