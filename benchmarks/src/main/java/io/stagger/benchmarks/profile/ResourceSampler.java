package io.stagger.benchmarks.profile;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Samples one node and the cores on which it may run. A column is a level if its name starts with
 * {@link #LEVEL_PREFIX}, and otherwise the increase since the previous sample. Times are in ticks.
 */
final class ResourceSampler {
  static final String LEVEL_PREFIX = "level.";

  private static final List<String> CPU_STATES =
      List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");
  private static final List<String> QUEUED_THREADS = List.of("compute", "event-loop", "network");
  private static final Pattern THREAD_NUMBER = Pattern.compile("[-#\\d\\s]+$");
  private static final long TICK_NANOS = ProcFiles.TICK_MILLIS * 1_000_000L;
  private static final long KERNEL_THREAD_PARENT_ID = 2;

  private final boolean ownsMachine;
  private Map<String, Long> previousCounters = Map.of();
  private Map<String, Long> counters = new HashMap<>();
  private Map<String, Long> sample = new TreeMap<>();
  private BitSet cores = parseCores(ProcFiles.readText("self/status"));

  /** The counters of the whole machine are sampled only if the node {@code ownsMachine}. */
  ResourceSampler(boolean ownsMachine) {
    this.ownsMachine = ownsMachine;
  }

  /** The increases of the first sample are those since the boot or the process's start. */
  Map<String, Long> takeSample(List<ProcessHandle> processes) {
    previousCounters = counters;
    counters = new HashMap<>();
    sample = new TreeMap<>();
    processes.forEach(process -> sampleProcess(Long.toString(process.pid())));
    sampleCores();
    if (ownsMachine) {
      sampleOtherProcesses();
      sampleNetwork();
      sampleDisks();
      sampleMemory();
    }
    return sample;
  }

  private void sampleProcess(String processId) {
    String status = ProcFiles.readText(processId + "/status");
    if (!status.isEmpty()) {
      cores = parseCores(status);
    }
    addLevel("anonymousMib", ProcFiles.findMib(status, "RssAnon"));
    addLevel("residentMib", ProcFiles.findMib(status, "VmRSS"));
    ProcFiles.readStat(processId)
        .ifPresent(stat -> {
          addCounter("node.user", processId, stat.userTicks());
          addCounter("node.system", processId, stat.systemTicks());
          addCounter("node.majorFaults", processId, stat.majorFaults());
        });
    for (String threadId : ProcFiles.listIds(processId + "/task")) {
      String directory = processId + "/task/" + threadId;
      String[] nanos = ProcFiles.splitFields(ProcFiles.readText(directory + "/schedstat"));
      if (nanos.length > 1) {
        String name =
            THREAD_NUMBER.matcher(ProcFiles.readText(directory + "/comm")).replaceFirst("");
        addCounter("thread." + name, "run" + threadId, Long.parseLong(nanos[0]) / TICK_NANOS);
        if (QUEUED_THREADS.contains(name)) {
          addCounter("runQueue." + name, threadId, Long.parseLong(nanos[1]) / TICK_NANOS);
        }
      }
    }
  }

  private void sampleCores() {
    for (String[] row : ProcFiles.readRows("stat")) {
      if (row[0].startsWith("cpu") && row[0].length() > 3) {
        boolean isAllowed = cores.get(Integer.parseInt(row[0].substring(3)));
        for (int state = 0; isAllowed && state < CPU_STATES.size(); state++) {
          addCounter("cpu." + CPU_STATES.get(state), row[0], Long.parseLong(row[state + 1]));
        }
      }
    }
    addLevel("cores", cores.cardinality());
  }

  private void sampleOtherProcesses() {
    String ownId = Long.toString(ProcessHandle.current().pid());
    for (String processId : ProcFiles.listIds("")) {
      ProcFiles.readStat(processId)
          .ifPresent(stat -> {
            long ticks = stat.userTicks() + stat.systemTicks();
            if (processId.equals(ownId)) {
              addCounter("benchmark", processId, ticks);
            } else if (stat.parentId() == KERNEL_THREAD_PARENT_ID) {
              addCounter("kernelThreads", processId, ticks);
            }
          });
    }
  }

  private void sampleNetwork() {
    // A tunnel's bytes also cross the interface below it, so each interface has its own columns.
    for (String line : ProcFiles.readText("net/dev").lines().skip(2).toList()) {
      String[] row = ProcFiles.splitFields(line.replace(':', ' '));
      addCounter("receivedKib." + row[0], "", Long.parseLong(row[1]) >> 10);
      addCounter("sentKib." + row[0], "", Long.parseLong(row[9]) >> 10);
    }
    List<String[]> tcp =
        ProcFiles.readRows("net/snmp").stream().filter(row -> row[0].equals("Tcp:")).toList();
    if (tcp.size() == 2) {
      int column = List.of(tcp.getFirst()).indexOf("RetransSegs");
      addCounter("retransmissions", "", Long.parseLong(tcp.getLast()[column]));
    }
    for (String[] row : ProcFiles.readRows("net/sockstat")) {
      if (row[0].equals("TCP:")) {
        addLevel("tcpBufferPages", Long.parseLong(row[row.length - 1]));
      }
    }
  }

  private void sampleDisks() {
    for (String[] row : ProcFiles.readRows("diskstats")) {
      // Partitions and loop devices would count the same sectors again.
      if (Files.exists(Path.of("/sys/block", row[2], "device"))) {
        addCounter("disk.readMib", row[2], Long.parseLong(row[5]) >> 11);
        addCounter("disk.writtenMib", row[2], Long.parseLong(row[9]) >> 11);
      }
    }
  }

  private void sampleMemory() {
    String memory = ProcFiles.readText("meminfo");
    addLevel("availableMib", ProcFiles.findMib(memory, "MemAvailable"));
    addLevel("dirtyMib", ProcFiles.findMib(memory, "Dirty"));
    for (String resource : List.of("io", "memory")) {
      String some = ProcFiles.readText("pressure/" + resource).lines().findFirst().orElse("=0");
      long micros = Long.parseLong(some.substring(some.lastIndexOf('=') + 1));
      addCounter("stall." + resource, "", micros * 1000 / TICK_NANOS);
    }
  }

  /** Adds to {@code column} the increase of the counter of {@code source}. */
  private void addCounter(String column, String source, long value) {
    String key = column + "/" + source;
    counters.put(key, value);
    long increase = value - previousCounters.getOrDefault(key, 0L);
    if (increase > 0) {
      sample.merge(column, increase, Long::sum);
    }
  }

  private void addLevel(String name, long value) {
    sample.merge(LEVEL_PREFIX + name, value, Long::sum);
  }

  private static BitSet parseCores(String status) {
    BitSet allowed = new BitSet();
    for (String range : ProcFiles.findValue(status, "Cpus_allowed_list").split(",", -1)) {
      if (!range.isEmpty()) {
        String[] ends = range.split("-", -1);
        allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
      }
    }
    return allowed;
  }
}
