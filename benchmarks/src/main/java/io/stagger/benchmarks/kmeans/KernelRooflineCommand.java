package io.stagger.benchmarks.kmeans;

import io.stagger.api.exact.ExactRoundJob;
import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.points.PointPartition;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code benchmark kmeans-kernel}. */
@Command(
    name = "kmeans-kernel",
    description =
        "Time an unpruned k-means map and a register-only FMA loop alternately on one core.")
public final class KernelRooflineCommand implements Runnable {
  private static final int PASS_COUNT = 3;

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
    List<Double> kernelRates = new ArrayList<>();
    List<Double> peakRates = new ArrayList<>();
    for (int pass = 0;
        pass < PASS_COUNT && job.getStatus(model).phase() == Phase.ITERATION;
        pass++) {
      for (int index = 0; index < partitions.size(); index++) {
        long startNanos = getCpuNanos();
        group.getMapper(index).map(model);
        long endNanos = getCpuNanos();
        double flopCount =
            2.0 * partitions.get(index).rowCount() * points.clusterCount * points.dimensionCount;
        kernelRates.add(flopCount / (endNanos - startNanos));
        peakRates.add(FmaLoop.runLoop() / (getCpuNanos() - endNanos));
      }
      model = group.reduceSums(model);
    }
    double share = printRates("unpruned map", kernelRates) / printRates("FMA peak", peakRates);
    System.out.printf("%.1f%% of the FMA peak%n", 100 * share);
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
    private static final float[][] SUMS = new float[10][FLOATS.length()];

    /** Returns the number of floating-point operations done. */
    static double runLoop() {
      for (int call = 0; call < CALL_COUNT; call++) {
        advanceChains();
      }
      return 2.0 * CALL_COUNT * STEP_COUNT * SUMS.length * FLOATS.length();
    }

    private static void advanceChains() {
      FloatVector factor = FloatVector.broadcast(FLOATS, 0.01f);
      FloatVector sum0 = FloatVector.fromArray(FLOATS, SUMS[0], 0);
      FloatVector sum1 = FloatVector.fromArray(FLOATS, SUMS[1], 0);
      FloatVector sum2 = FloatVector.fromArray(FLOATS, SUMS[2], 0);
      FloatVector sum3 = FloatVector.fromArray(FLOATS, SUMS[3], 0);
      FloatVector sum4 = FloatVector.fromArray(FLOATS, SUMS[4], 0);
      FloatVector sum5 = FloatVector.fromArray(FLOATS, SUMS[5], 0);
      FloatVector sum6 = FloatVector.fromArray(FLOATS, SUMS[6], 0);
      FloatVector sum7 = FloatVector.fromArray(FLOATS, SUMS[7], 0);
      FloatVector sum8 = FloatVector.fromArray(FLOATS, SUMS[8], 0);
      FloatVector sum9 = FloatVector.fromArray(FLOATS, SUMS[9], 0);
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
      sum0.intoArray(SUMS[0], 0);
      sum1.intoArray(SUMS[1], 0);
      sum2.intoArray(SUMS[2], 0);
      sum3.intoArray(SUMS[3], 0);
      sum4.intoArray(SUMS[4], 0);
      sum5.intoArray(SUMS[5], 0);
      sum6.intoArray(SUMS[6], 0);
      sum7.intoArray(SUMS[7], 0);
      sum8.intoArray(SUMS[8], 0);
      sum9.intoArray(SUMS[9], 0);
    }
  }
}
