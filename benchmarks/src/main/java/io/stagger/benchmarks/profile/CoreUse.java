package io.stagger.benchmarks.profile;

import io.stagger.benchmarks.profile.MachineRecorder.Condition;
import io.stagger.benchmarks.profile.Recording.Sample;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a machine's core does. A heading with "w:" is a reason to be idle. */
enum CoreUse {
  COMPUTE("compute", Group.COMPUTE),
  EVENT_LOOP("loop", Group.NETWORK),
  NETWORK("net", Group.NETWORK),
  IO_THREADS("io", Group.DISK),
  COLLECTOR("gc", Group.RUNTIME),
  COMPILER("jit", Group.RUNTIME),
  KERNEL_THREADS("kernel", Group.NETWORK),
  OTHER_PROCESSES("other", Group.NETWORK),
  STEAL("steal", Group.STEAL),
  DISK_WAIT("w:disk", Group.DISK),
  SCHEDULE_WAIT("w:schedule", Group.IDLE),
  OTHERS_WAIT("w:others", Group.IDLE),
  BLOCKED_TASK_WAIT("w:in-task", Group.IDLE),
  EVENT_LOOP_WAIT("w:loop", Group.IDLE),
  TRANSFER_WAIT("w:transfer", Group.IDLE),
  MESSAGE_WAIT("w:message", Group.IDLE);

  /** The columns of a compact table. */
  enum Group {
    COMPUTE,
    RUNTIME,
    NETWORK,
    DISK,
    STEAL,
    IDLE
  }

  static final String LEGEND =
      """
      Shares are percent of the workers' core time. compute, loop (protocol), net (sockets, TLS), io (blocks, files), gc and jit are the worker's
      threads, with their system time. kernel: kernel threads. other: other processes and interrupts, such as a network tunnel. An idle core waits for
      the first that applies: disk (iowait); schedule (slowed or preempted); others (this machine has ended the phase); loop (the event loop is
      saturated); in-task (a started task is blocked); transfer (no task, and over 5 MiB/s of traffic); message (no task, and less traffic).
      (system) is the worker's system time, in percent. sent, read and written are a machine's MiB/s; faults (major) and resent (TCP) are per second.\
      """;

  private static final double SATURATED_CORES = 0.8;
  private static final double TRANSFER_MIB_PER_SECOND = 5;

  final String heading;
  final Group group;

  CoreUse(String heading, Group group) {
    this.group = group;
    this.heading = heading;
  }

  /**
   * Divides the cores of {@code sample} between the uses.
   *
   * @param taskCount the mean number of started tasks during the sample
   */
  static Map<CoreUse, Double> divideCores(Sample sample, double taskCount, boolean hasEndedPhase) {
    Map<CoreUse, Double> cores = new EnumMap<>(CoreUse.class);
    sample
        .streamColumns("thread.")
        .forEach(
            column -> cores.merge(classifyThread(column), sample.getCores(column), Double::sum));
    cores.put(KERNEL_THREADS, sample.getCores("kernelThreads"));
    double busyCores =
        Stream.of("user", "nice", "system", "irq", "softirq")
            .mapToDouble(state -> sample.getCores("cpu." + state))
            .sum();
    double knownCores = cores.values().stream().mapToDouble(value -> value).sum();
    cores.merge(OTHER_PROCESSES, Math.max(0, busyCores - knownCores), Double::sum);
    cores.put(STEAL, sample.getCores("cpu.steal"));
    cores.put(DISK_WAIT, sample.getCores("cpu.iowait"));
    double idleCores = sample.getCores("cpu.idle");
    if (sample.getLevel(Condition.SLOWED) + sample.getLevel(Condition.LOST) > 0
        || (sample.getLevel(Condition.NOTICED) > 0 && sample.getLevel("residentMib") == 0)) {
      cores.put(SCHEDULE_WAIT, idleCores);
    } else if (hasEndedPhase) {
      cores.put(OTHERS_WAIT, idleCores);
    } else if (sample.getCores("thread.event-loop") + sample.getCores("runQueue.event-loop")
        >= SATURATED_CORES) {
      // The trace ends a task only when the loop handles its result.
      cores.put(EVENT_LOOP_WAIT, idleCores);
    } else {
      double runnableCores =
          sample.getCores("thread.compute") + sample.getCores("runQueue.compute");
      double blockedCores = Math.clamp(taskCount - runnableCores, 0, idleCores);
      cores.put(BLOCKED_TASK_WAIT, blockedCores);
      double mibPerSecond =
          getMibPerSecond(sample, "sentKib.") + getMibPerSecond(sample, "receivedKib.");
      cores.put(
          mibPerSecond > TRANSFER_MIB_PER_SECOND ? TRANSFER_WAIT : MESSAGE_WAIT,
          idleCores - blockedCores);
    }
    return cores;
  }

  /** Omits the shares below 5%. */
  static String formatShares(Map<CoreUse, Double> shares) {
    return shares.entrySet().stream()
        .filter(share -> share.getValue() >= 0.05)
        .map(share -> "%s %.0f%%".formatted(share.getKey().heading, 100 * share.getValue()))
        .collect(Collectors.joining(", "));
  }

  /** Returns the rate of the busiest external interface, since a tunnel's bytes cross two. */
  static double getMibPerSecond(Sample sample, String prefix) {
    return sample
            .streamColumns(prefix)
            .filter(column -> !column.equals(prefix + "lo"))
            .mapToDouble(sample::getValue)
            .max()
            .orElse(0)
        / 1024
        / sample.window().getSeconds();
  }

  private static CoreUse classifyThread(String column) {
    String name = column.substring(column.indexOf('.') + 1);
    if (Stream.of("compute", "parallel-loop", "ForkJoin").anyMatch(name::startsWith)) {
      return COMPUTE;
    }
    if (Stream.of("GC ", "G1 ", "VM Thread").anyMatch(name::startsWith)) {
      return COLLECTOR;
    }
    if (name.contains("Compiler")) {
      return COMPILER;
    }
    if (name.startsWith("network")) {
      return NETWORK;
    }
    return name.startsWith("event-loop") ? EVENT_LOOP : IO_THREADS;
  }
}
