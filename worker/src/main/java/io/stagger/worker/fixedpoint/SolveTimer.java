package io.stagger.worker.fixedpoint;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.unit.ExchangeMode;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import java.util.function.LongSupplier;

/**
 * Decides which epochs have a {@linkplain Solver solve}. Those that exchange totals anyway have
 * one, and the root starts another once the estimate has taken longer to halve than a solve takes.
 */
final class SolveTimer {
  /**
   * A closed cycle needs about as many hops for a factor of e as the certificate amplifies the
   * residual. With fewer, as PageRank has below a damping of 0.97, the hops keep up with the
   * sweeps.
   */
  private static final double MIN_AMPLIFICATION = 32;

  /** The cost of the totals and the solve, before this epoch has measured it. */
  private static final int SOLVE_STEPS = 4;

  /** Of the graph's size. The slow vertices of web graphs have about 1%. */
  private static final double MAX_SOLVED_SHARE = 1.0 / 16;

  private static final double MIN_SOLVED_SHARE = 1.0 / 128;

  /** A small graph is solved whole. */
  private static final double MIN_SOLVED_SIZE = 1 << 16;

  /** The root's memory for each gathered edge, of which the solve takes an eighth. */
  private static final int MEMORY_BYTES_PER_EDGE = 512;

  private final EventLoop loop;
  private final LongSupplier stepNanos;
  private final double solvedShare;
  private final boolean allowsSolves;

  private boolean needsSolves;
  private boolean hasSolve;
  private long startNanos;
  private long solveNanos;
  private long halvingNanos;
  private double halvedEstimate;

  SolveTimer(EventLoop loop, UnitJob job, long memoryBytes, LongSupplier stepNanos) {
    this.loop = loop;
    this.stepNanos = stepNanos;
    double graphSize = (double) job.computeGraphSize();
    solvedShare =
        Math.min(
            Math.clamp(MIN_SOLVED_SIZE / graphSize, MAX_SOLVED_SHARE, 1),
            (double) memoryBytes / MEMORY_BYTES_PER_EDGE / graphSize);
    allowsSolves = job.getMode() == ExchangeMode.CHANGES && solvedShare >= MIN_SOLVED_SHARE;
  }

  /** Returns the share of each unit that an epoch should solve, or 0 if the job needs no solves. */
  double getSolvedShare() {
    return needsSolves ? solvedShare : 0;
  }

  void startEpoch(Epoch epoch) {
    hasSolve = Solver.hasSolve(epoch);
    startNanos = loop.nanoTime();
    halvedEstimate = Double.POSITIVE_INFINITY;
  }

  /** Only the estimate after a solve updates the residual by which the units choose their tasks. */
  boolean isAwaitingEstimate() {
    return hasSolve && halvedEstimate == Double.POSITIVE_INFINITY;
  }

  void recordEstimate(StatusBoard.Reduction reduction) {
    long nowNanos = loop.nanoTime();
    if (halvedEstimate == Double.POSITIVE_INFINITY) {
      solveNanos = hasSolve ? nowNanos - startNanos : 0;
    }
    if (reduction.estimate() <= halvedEstimate / 2) {
      halvedEstimate = reduction.estimate();
      halvingNanos = nowNanos;
    }
    needsSolves = allowsSolves && reduction.amplification() >= MIN_AMPLIFICATION;
  }

  /** Returns whether a solve is worth an exchange of totals of its own. */
  boolean isDue() {
    return needsSolves
        && loop.nanoTime() - halvingNanos
            > Math.max(solveNanos, SOLVE_STEPS * stepNanos.getAsLong());
  }
}
