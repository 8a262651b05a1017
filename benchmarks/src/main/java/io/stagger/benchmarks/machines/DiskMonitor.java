package io.stagger.benchmarks.machines;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Samples the disk space that this machine needs during a night. */
final class DiskMonitor implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_SECONDS = 2;
  private static final double GIB = 1 << 30;

  /** The peaks of one machine. {@code freeBytes} is the minimum of its file systems. */
  record Usage(String host, long inputBytes, long nodeBytes, long outputBytes, long freeBytes) {
    Usage mergePeaks(Usage other) {
      return new Usage(
          host,
          Math.max(inputBytes, other.inputBytes),
          Math.max(nodeBytes, other.nodeBytes),
          Math.max(outputBytes, other.outputBytes),
          Math.min(freeBytes, other.freeBytes));
    }

    String formatText() {
      return "%.2f GiB of input, %.2f of node data, %.2f of output, at least %.2f free"
          .formatted(inputBytes / GIB, nodeBytes / GIB, outputBytes / GIB, freeBytes / GIB);
    }
  }

  private final Machine machine;
  private final List<Path> inputs;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private Usage peaks;

  DiskMonitor(Machine machine, List<Path> inputs) {
    this.machine = machine;
    this.inputs = inputs;
    peaks = new Usage(machine.getHost(), 0, 0, 0, Long.MAX_VALUE);
    var _ =
        timer.scheduleWithFixedDelay(
            this::updatePeaks, 0, SAMPLE_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  /** Takes a sample, and returns the peaks so far. */
  synchronized Usage updatePeaks() {
    File nodes = machine.getCluster().path().toFile();
    File outputs = machine.getOutputDirectory().toFile();
    peaks =
        peaks.mergePeaks(
            new Usage(
                machine.getHost(),
                inputs.stream().map(Path::toFile).mapToLong(DiskMonitor::sumFileSizes).sum(),
                sumFileSizes(nodes),
                sumFileSizes(outputs),
                Stream.of(nodes, outputs)
                    .mapToLong(directory -> directory.getParentFile().getUsableSpace())
                    .min()
                    .orElseThrow()));
    return peaks;
  }

  @Override
  public void close() {
    timer.close();
  }

  /** A file that the worker deletes meanwhile counts as empty. */
  private static long sumFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(DiskMonitor::sumFileSizes).sum();
  }
}
