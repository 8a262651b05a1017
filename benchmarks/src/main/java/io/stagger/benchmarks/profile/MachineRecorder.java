package io.stagger.benchmarks.profile;

import io.stagger.api.StaggerException;
import io.stagger.cli.launcher.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes the lines of one machine's recording: a sample each second during timed jobs, and each ten
 * seconds otherwise. A line is a kind and its fields, separated by tabs.
 *
 * <ul>
 *   <li>{@code processor}: the model, the microseconds of a fixed computation, and the flags
 *   <li>{@code start}: the epoch milliseconds at which the next sample's interval starts
 *   <li>{@code nodes}: the ids of the nodes that the next samples describe
 *   <li>{@code columns}: the names of the next samples' values
 *   <li>{@code sample}: the interval in milliseconds, and the values; an empty one is 0
 *   <li>{@code log}: a line of a node's log that is not informational
 * </ul>
 */
public final class MachineRecorder implements AutoCloseable {
  private static final int UNTIMED_INTERVAL_SECONDS = 10;

  /** What the benchmark's schedule does to a worker. */
  public enum Condition {
    NORMAL,
    SLOWED,
    NOTICED,
    LOST
  }

  /** The machine under observation. */
  public interface Subject {
    List<Node> listNodes() throws IOException;

    Condition getCondition();
  }

  /** The destination of a recording. */
  public interface Sink {
    void writeLine(String line) throws IOException;
  }

  private final Subject subject;
  private final Sink sink;
  private final ResourceSampler sampler;
  private final LogTail logTail = new LogTail();
  private final Set<String> columns = new LinkedHashSet<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("recorder").factory());
  private List<String> nodeIds = List.of();
  private long sampleMillis;
  private long tickCount;
  private boolean isTimed;

  /**
   * Starts the recording. Network, disks, memory and speed are measured only if it {@code
   * ownsMachine}.
   */
  public MachineRecorder(Subject subject, boolean ownsMachine, Sink sink) throws IOException {
    this.subject = subject;
    this.sink = sink;
    String processor = ProcFiles.readText("cpuinfo");
    sink.writeLine(
        String.join(
            "\t",
            "processor",
            ProcFiles.findValue(processor, "model name"),
            Long.toString(ownsMachine ? measureProbeMicros() : 0),
            ProcFiles.findValue(processor, "flags")));
    sampler = new ResourceSampler(ownsMachine);
    sampler.takeSample(listProcesses(subject.listNodes()));
    sampleMillis = System.currentTimeMillis();
    sink.writeLine("start\t" + sampleMillis);
    var _ = timer.scheduleWithFixedDelay(this::onTick, 1, 1, TimeUnit.SECONDS);
  }

  /** Ends the current interval, and sets the sampling rate. */
  public synchronized void setTimed(boolean timed) {
    isTimed = timed;
    recordSample();
  }

  @Override
  public void close() {
    timer.close();
    setTimed(false);
  }

  private synchronized void onTick() {
    if (isTimed || ++tickCount % UNTIMED_INTERVAL_SECONDS == 0) {
      recordSample();
    }
  }

  private void recordSample() {
    try {
      List<Node> nodes = subject.listNodes();
      writeSample(nodes);
      for (Node node : nodes) {
        for (String line : logTail.readLines(node.getLogFile())) {
          sink.writeLine("log\t" + line);
        }
      }
    } catch (IOException | UncheckedIOException | StaggerException e) {
      // The nodes are being replaced, or the sink has closed. The next sample covers this interval.
    }
  }

  private void writeSample(List<Node> nodes) throws IOException {
    List<String> ids = nodes.stream().map(Node::id).toList();
    if (!ids.equals(nodeIds)) {
      nodeIds = ids;
      sink.writeLine("nodes\t" + String.join("\t", ids));
    }
    Map<String, Long> sample = sampler.takeSample(listProcesses(nodes));
    long nowMillis = System.currentTimeMillis();
    sample.put(ResourceSampler.LEVEL_PREFIX + subject.getCondition(), 1L);
    if (columns.addAll(sample.keySet())) {
      sink.writeLine("columns\t" + String.join("\t", columns));
    }
    sink.writeLine(
        Stream.concat(
                Stream.of("sample", Long.toString(nowMillis - sampleMillis)),
                columns.stream().map(name -> sample.containsKey(name) ? "" + sample.get(name) : ""))
            .collect(Collectors.joining("\t")));
    sampleMillis = nowMillis;
  }

  private static List<ProcessHandle> listProcesses(List<Node> nodes) {
    return nodes.stream().flatMap(node -> node.findProcess().stream()).toList();
  }

  /** Returns the least CPU time of a sort that fits the cache, which compares scalar speeds. */
  private static long measureProbeMicros() {
    short[] values = new short[1_500];
    long minNanos = Long.MAX_VALUE;
    for (int repeat = 0; repeat < 40; repeat++) {
      var random = new SplittableRandom(1);
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int sort = 0; sort < 100; sort++) {
        for (int index = 0; index < values.length; index++) {
          values[index] = (short) random.nextInt();
        }
        Arrays.sort(values);
      }
      minNanos =
          Math.min(
              minNanos, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
    }
    return minNanos / 1000;
  }
}
