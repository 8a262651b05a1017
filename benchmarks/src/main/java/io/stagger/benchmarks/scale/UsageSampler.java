package io.stagger.benchmarks.scale;

import io.stagger.cli.launcher.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/** Records each node's peak usage, and its CPU time, from construction until it is closed. */
final class UsageSampler implements AutoCloseable {
  /** One quantity over all nodes of a role. */
  record Distribution(double median, double max) {
    @Override
    public String toString() {
      return "%.0f/%.0f".formatted(median, max);
    }
  }

  /** The peaks of all nodes of a role. */
  record Summary(
      Distribution privateMib,
      Distribution threadCount,
      Distribution socketCount,
      Distribution cpuSeconds) {}

  private final Map<Node, ProcessHandle> processes = new HashMap<>();
  private final Map<Node, ProcessUsage> peaks = new ConcurrentHashMap<>();
  private final Map<Node, ProcessUsage> initialUsage;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  UsageSampler(List<Node> nodes) {
    nodes.forEach(node -> node.findProcess().ifPresent(process -> processes.put(node, process)));
    sampleNodes();
    initialUsage = Map.copyOf(peaks);
    long intervalMillis = 100 + 10L * nodes.size();
    var _ =
        timer.scheduleWithFixedDelay(
            this::sampleNodes, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  Summary summarizeRole(Node.Role role) {
    List<ProcessUsage> usages =
        initialUsage.entrySet().stream()
            .filter(entry -> entry.getKey().role() == role)
            .map(entry ->
                peaks
                    .getOrDefault(entry.getKey(), entry.getValue())
                    .subtractCpuTime(entry.getValue()))
            .toList();
    return new Summary(
        computeDistribution(usages, ProcessUsage::privateMib),
        computeDistribution(usages, usage -> (double) usage.threadCount()),
        computeDistribution(usages, usage -> (double) usage.socketCount()),
        computeDistribution(usages, ProcessUsage::cpuSeconds));
  }

  @Override
  public void close() {
    timer.close();
    sampleNodes();
  }

  private void sampleNodes() {
    processes.entrySet().parallelStream()
        .forEach(entry ->
            ProcessUsage.readUsage(entry.getValue())
                .ifPresent(
                    usage -> peaks.merge(entry.getKey(), usage, ProcessUsage::mergeMaximum)));
  }

  private static Distribution computeDistribution(
      List<ProcessUsage> usages, ToDoubleFunction<ProcessUsage> getValue) {
    double[] values = usages.stream().mapToDouble(getValue).sorted().toArray();
    return new Distribution(values[values.length / 2], values[values.length - 1]);
  }
}
