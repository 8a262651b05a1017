package io.stagger.benchmarks.kmeans;

import io.stagger.api.exact.ExactRoundJob;
import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.points.PointPartition;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code benchmark kmeans-kernel}. */
@Command(
    name = "kmeans-kernel",
    description =
        "Time an unpruned k-means map and a register-only FMA loop alternately, on all allowed cores at once.")
public final class KernelRooflineCommand implements Runnable {
  private static final int PASS_COUNT = 3;

  /** VNNI does four multiply-adds in the 32 bits in which float32 does one. */
  private static final double INT8_SPEEDUP = 4;

  @Mixin GeneratedPoints points = new GeneratedPoints();

  @Override
  public void run() {
    List<PointPartition> partitions = points.generatePartitions();
    measureJob(points.createJob(partitions, PASS_COUNT + 1, false), partitions);
  }

  private <M> void measureJob(ExactRoundJob<M> job, List<PointPartition> partitions) {
    PartitionGroup<M> group = new PartitionGroup<>(job, partitions);
    M model = group.runRound(group.seedModel());
    FmaLoop.runLoop();
    int threadCount = Math.min(partitions.size(), Runtime.getRuntime().availableProcessors());
    List<Double> kernelRates = new ArrayList<>();
    List<Double> peakRates = new ArrayList<>();
    for (int pass = 0;
        pass < PASS_COUNT && job.getStatus(model).phase() == Phase.ITERATION;
        pass++) {
      M mappedModel = model;
      for (int step = 0; step < partitions.size() / threadCount; step++) {
        int first = step * threadCount;
        kernelRates.addAll(
            measureRates(
                threadCount,
                thread -> {
                  group.getMapper(first + thread).map(mappedModel);
                  return 2.0
                      * partitions.get(first + thread).rowCount()
                      * points.clusterCount
                      * points.dimensionCount;
                }));
        peakRates.addAll(measureRates(threadCount, _ -> FmaLoop.runLoop()));
      }
      model = group.reduceSums(model);
    }
    System.out.printf(
        "Per thread, with %d running. A map counts as 2kd flop a point.%n", threadCount);
    double share = printRates("unpruned map", kernelRates) / printRates("FMA peak", peakRates);
    System.out.printf("%.1f%% of the FMA peak%n", 100 * share);
    System.out.printf("%.1f%% of the limit for int8%n", 100 * share / INT8_SPEEDUP);
  }

  /** Runs {@code task}, which returns its flop count, on each thread. Returns their GFLOP/s. */
  private static List<Double> measureRates(int threadCount, IntToDoubleFunction task) {
    return IntStream.range(0, threadCount)
        .parallel()
        .mapToObj(thread -> {
          long startNanos = getCpuNanos();
          return task.applyAsDouble(thread) / (getCpuNanos() - startNanos);
        })
        .toList();
  }

  /** Returns the median. */
  private static double printRates(String name, List<Double> rates) {
    Collections.sort(rates);
    double median = rates.get(rates.size() / 2);
    System.out.printf(
        "%s: %.1f GFLOP/s (%.1f to %.1f)%n", name, median, rates.getFirst(), rates.getLast());
    return median;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** Ten independent chains saturate two FMA units with a latency of up to five cycles. */
  private static final class FmaLoop {
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final int CALL_COUNT = 20_000;
    private static final int STEP_COUNT = 500;

    /** Returns the number of floating-point operations done. */
    static double runLoop() {
      float[][] sums = new float[10][FLOATS.length()];
      for (int call = 0; call < CALL_COUNT; call++) {
        advanceChains(sums);
      }
      return 2.0 * CALL_COUNT * STEP_COUNT * sums.length * FLOATS.length();
    }

    private static void advanceChains(float[][] sums) {
      FloatVector factor = FloatVector.broadcast(FLOATS, 0.01f);
      FloatVector sum0 = FloatVector.fromArray(FLOATS, sums[0], 0);
      FloatVector sum1 = FloatVector.fromArray(FLOATS, sums[1], 0);
      FloatVector sum2 = FloatVector.fromArray(FLOATS, sums[2], 0);
      FloatVector sum3 = FloatVector.fromArray(FLOATS, sums[3], 0);
      FloatVector sum4 = FloatVector.fromArray(FLOATS, sums[4], 0);
      FloatVector sum5 = FloatVector.fromArray(FLOATS, sums[5], 0);
      FloatVector sum6 = FloatVector.fromArray(FLOATS, sums[6], 0);
      FloatVector sum7 = FloatVector.fromArray(FLOATS, sums[7], 0);
      FloatVector sum8 = FloatVector.fromArray(FLOATS, sums[8], 0);
      FloatVector sum9 = FloatVector.fromArray(FLOATS, sums[9], 0);
      for (int step = 0; step < STEP_COUNT; step++) {
        sum0 = factor.fma(factor, sum0);
        sum1 = factor.fma(factor, sum1);
        sum2 = factor.fma(factor, sum2);
        sum3 = factor.fma(factor, sum3);
        sum4 = factor.fma(factor, sum4);
        sum5 = factor.fma(factor, sum5);
        sum6 = factor.fma(factor, sum6);
        sum7 = factor.fma(factor, sum7);
        sum8 = factor.fma(factor, sum8);
        sum9 = factor.fma(factor, sum9);
      }
      sum0.intoArray(sums[0], 0);
      sum1.intoArray(sums[1], 0);
      sum2.intoArray(sums[2], 0);
      sum3.intoArray(sums[3], 0);
      sum4.intoArray(sums[4], 0);
      sum5.intoArray(sums[5], 0);
      sum6.intoArray(sums[6], 0);
      sum7.intoArray(sums[7], 0);
      sum8.intoArray(sums[8], 0);
      sum9.intoArray(sums[9], 0);
    }
  }
}
