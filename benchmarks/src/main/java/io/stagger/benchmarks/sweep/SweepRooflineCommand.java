package io.stagger.benchmarks.sweep;

import io.stagger.algorithms.graph.PageRank;
import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.warmup.GeneratedUnits;
import io.stagger.generator.graph.GraphShape;
import io.stagger.worker.fixedpoint.unit.Outbox;
import io.stagger.worker.fixedpoint.unit.SourceIndex;
import io.stagger.worker.fixedpoint.unit.Unit;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code benchmark sweep}. */
@Command(
    name = "sweep",
    description = "Time PageRank tasks and a sequential read of memory alternately on all cores.")
public final class SweepRooflineCommand implements Callable<Integer> {
  private static final int UNITS_PER_THREAD = 16;
  private static final int WARMUP_PASS_COUNT = 10;
  private static final int PASS_COUNT = 31;

  /** The value, its inbound sum, its contribution and PageRank's own state. */
  private static final int BYTES_PER_VERTEX = 4 * Double.BYTES;

  /** The total, dangling and teleport rank. */
  private static final double[] AGGREGATES = {1, 0.2, 1};

  @Option(names = "--graph-shape", description = "web, sparse or random. Default: web.")
  GraphShape shape = GraphShape.WEB;

  @Option(names = "--edges-per-core", description = "Default: 25000000, as in the graph workload.")
  long edgesPerThread = 25_000_000;

  @Option(names = "--seed", description = "Default: 1.")
  long seed = 1;

  /** One thread's units, and as many bytes for the sequential read as their blocks and vertices. */
  private record Share(List<Unit> units, Outbox outbox, long edgeCount, long[] memory) {
    /** Runs a dense task on each unit: two sweeps, and one pass that publishes its changes. */
    long runTasks() {
      return (long)
          units.stream()
              .mapToDouble(unit -> unit.runTask(AGGREGATES, 0, List.of(outbox), outbox).residual())
              .sum();
    }

    /** Compares two equal halves, which the JVM does with its widest vector loads. */
    long readMemory() {
      int half = memory.length / 2;
      return Arrays.mismatch(memory, 0, half, memory, half, 2 * half);
    }
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (shape == GraphShape.HASHED || edgesPerThread < 1_000_000) {
      throw StaggerException.invalidInput(
          "--graph-shape must be web, sparse or random, and --edges-per-core at least 1000000");
    }
    int threadCount = Runtime.getRuntime().availableProcessors();
    GeneratedUnits graph =
        new GeneratedUnits(
            shape, threadCount * UNITS_PER_THREAD, edgesPerThread / UNITS_PER_THREAD, seed);
    UnitJob job =
        UnitJob.create(
            new PageRank(), new JobParameters(Map.of(), Map.of()), graph.getMetadata(), Map.of());
    List<Share> shares =
        IntStream.range(0, threadCount)
            .parallel()
            .mapToObj(thread -> createShare(graph, job, thread))
            .toList();
    double[] sweepRates = new double[PASS_COUNT];
    double[] readRates = new double[PASS_COUNT];
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      for (int pass = -WARMUP_PASS_COUNT; pass < PASS_COUNT; pass++) {
        sweepRates[Math.max(0, pass)] = measureRate(threads, shares, Share::runTasks);
        readRates[Math.max(0, pass)] = measureRate(threads, shares, Share::readMemory);
      }
    }
    double bytesPerEdge =
        (double) countBytes(shares) / (double) shares.stream().mapToLong(Share::edgeCount).sum();
    double sweepRate = printRates("dense task", sweepRates);
    double readRate = printRates("sequential read", readRates);
    System.out.printf(
        "%d threads, %d MB, %.2f distinct bytes and %.2f core-ns for each edge%n",
        threadCount,
        countBytes(shares) / 1_000_000,
        bytesPerEdge,
        threadCount * bytesPerEdge / sweepRate);
    System.out.printf("%.1f%% of the memory bandwidth%n", 100 * sweepRate / readRate);
    return ExitCodes.SUCCESS;
  }

  private static Share createShare(GeneratedUnits graph, UnitJob job, int thread) {
    List<Unit> units = new ArrayList<>();
    long byteCount = 0;
    for (int index = thread * UNITS_PER_THREAD; units.size() < UNITS_PER_THREAD; index++) {
      MemorySegment block = graph.encodeUnit(index, Arena.ofAuto());
      units.add(job.openUnit(index, block, Map.of()));
      byteCount += block.byteSize() + (long) BYTES_PER_VERTEX * units.getLast().getVertexCount();
    }
    long[] memory = new long[Math.toIntExact(byteCount / Long.BYTES)];
    Arrays.fill(memory, 1);
    Outbox outbox = SourceIndex.derive(job, thread, units).createOutbox();
    return new Share(units, outbox, units.stream().mapToLong(Unit::getEdgeCount).sum(), memory);
  }

  private static long countBytes(List<Share> shares) {
    return shares.stream().mapToLong(share -> (long) Long.BYTES * share.memory().length).sum();
  }

  /** Runs {@code pass} on every share at once, and returns the sum of the threads' GB/s. */
  private static double measureRate(
      ExecutorService threads, List<Share> shares, ToLongFunction<Share> pass)
      throws InterruptedException, ExecutionException {
    // Using the results keeps the JIT compiler from removing a pass.
    LongAdder results = new LongAdder();
    List<Callable<Double>> tasks = new ArrayList<>();
    for (Share share : shares) {
      tasks.add(() -> {
        long startNanos = System.nanoTime();
        results.add(pass.applyAsLong(share));
        return (double) countBytes(List.of(share)) / (double) (System.nanoTime() - startNanos);
      });
    }
    double rate = 0;
    for (Future<Double> task : threads.invokeAll(tasks)) {
      rate += task.get();
    }
    return rate;
  }

  /** Returns the median. */
  private static double printRates(String name, double[] rates) {
    Arrays.sort(rates);
    double median = rates[rates.length / 2];
    System.out.printf(
        "%s: %.1f GB/s (%.1f to %.1f)%n", name, median, rates[0], rates[rates.length - 1]);
    return median;
  }
}
