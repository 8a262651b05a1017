package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.graph.GraphPartition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rounds of a partition, and spends their work on the bands that still change. A
 * <em>full</em> round sweeps all bands. A <em>sparse</em> round skips the cold ones, as long as the
 * change that they miss is negligible. The error bound depends on none of these choices, since a
 * snapshot recomputes every row.
 *
 * <p>Methods that return a long return their work, in units of the time for one edge.
 */
final class AdaptiveSweeper {
  // See journal/pagerank-sweeps.md for the constants.

  /** A band is an outlier if it changes this many times more than the typical one. */
  private static final double OUTLIER_RATIO = 6;

  /** An outlier has converged at this share of the change that selected it. */
  private static final double CONVERGED_RATIO = 0.35;

  private static final int SWEEPS_PER_ROUND = 2;
  private static final int MAX_RELAXATION_PASSES = 16;

  /** Limits the work for outliers, in full sweeps. */
  private static final int MAX_RELAXATION_SWEEPS = 2;

  private static final double RESIDUAL_OVER_OUTPUT_CHANGE = 5;
  private static final int MAX_CONSECUTIVE_SPARSE_ROUNDS = 24;
  private static final long MIN_LOCAL_EDGE_RATIO = 8;

  /** A sparse round also computes the readers of the hot bands, which are many more. */
  private static final int MIN_WORK_OVER_HOT_WORK = 10;

  private final Kernel kernel;
  private final VertexState vertices;
  private final BandActivity localBands;
  private final PartitionOutputs outputs;
  private final int firstVertex;
  private final int edgeCount;
  private final int sweepCount;
  private final DriftExtrapolator drift = new DriftExtrapolator();

  private @Nullable HotRegion hotRegion;
  private double residual;

  /** Estimates what the next sweep would change in the cold bands. */
  private double coldResidual = Double.POSITIVE_INFINITY;

  /** The rounds since the last one that included the cold bands. */
  private int sparseRoundCount;

  AdaptiveSweeper(
      Kernel kernel,
      GraphPartition partition,
      VertexState vertices,
      BandSet localBands,
      PartitionOutputs outputs) {
    this.kernel = kernel;
    this.vertices = vertices;
    this.localBands = new BandActivity(localBands);
    this.outputs = outputs;
    firstVertex = partition.firstVertex();
    edgeCount = partition.getEdgeCount();
    // Further sweeps only use newer local values, so they gain little where most edges are remote.
    sweepCount =
        MIN_LOCAL_EDGE_RATIO * partition.getLocalEdgeCount() < edgeCount ? 1 : SWEEPS_PER_ROUND;
  }

  /** Returns the change in the first sweep of the last round, which estimates the residual. */
  double getResidual() {
    return residual;
  }

  DriftExtrapolator getDrift() {
    return drift;
  }

  boolean wasLastRoundFull() {
    return sparseRoundCount == 0;
  }

  void forceFullRound() {
    coldResidual = Double.POSITIVE_INFINITY;
  }

  /** Reads the {@code inputs}, sweeps, and recomputes outputs. */
  long runRound(RangeCombiner inputs, RoundSettings settings) {
    long work = readInputs(inputs, maySkipColdBands(settings));
    if (!maySkipColdBands(settings)) {
      return work + runFullRound(settings);
    }
    BandSet hot = localBands.getHot();
    if (hotRegion == null || !Arrays.equals(hotRegion.bands().bands(), hot.bands())) {
      hotRegion = HotRegion.findReaders(hot, localBands.getAll(), outputs.getBands());
      work += hot.work() == 0 ? 0 : edgeCount / 2;
    }
    return work + runSparseRound(hotRegion, settings);
  }

  /** With {@code tracksColdRows}, adds the change of the cold rows' inputs to their residual. */
  long readInputs(RangeCombiner inputs, boolean tracksColdRows) {
    double[] inbound = vertices.inbound;
    int[] changedTargets = inputs.pollChangedTargets();
    if (changedTargets == null) {
      double[] previous = tracksColdRows ? copyToScratch(inbound) : inbound;
      Arrays.fill(inbound, kernel.getJob().getIdentity());
      inputs.combineByVertex(inbound);
      if (tracksColdRows) {
        localBands.getHot().forEachRow(row -> previous[row] = inbound[row]);
        coldResidual += kernel.measureChanges(previous, inbound);
        kernel.getScratch().releaseArray(previous);
      }
      return inputs.getFullWork();
    }
    for (int target : changedTargets) {
      int row = target - firstVertex;
      double combined = inputs.combineTarget(target);
      if (tracksColdRows && !localBands.isHotRow(row)) {
        coldResidual += kernel.getJob().measureChange(inbound[row], combined);
      }
      inbound[row] = combined;
    }
    return inputs.getWork(changedTargets.length);
  }

  private boolean maySkipColdBands(RoundSettings settings) {
    return kernel.getJob().isContraction()
        && Double.isFinite(settings.meanResidual())
        && sparseRoundCount < MAX_CONSECUTIVE_SPARSE_ROUNDS
        && localBands.getHot().work() < localBands.getAll().work() / MIN_WORK_OVER_HOT_WORK
        && coldResidual <= settings.getNegligibleChange() * edgeCount;
  }

  private long runSparseRound(HotRegion region, RoundSettings settings) {
    sparseRoundCount++;
    double hotChange = vertices.sweepBands(region.bands());
    long work = relaxBands(region.bands(), settings.getNegligibleChange());
    // The readers pass their change on to rows that this round does not sweep.
    coldResidual += vertices.sweepBands(region.localReaders());
    // coldResidual adds up changes that partly cancel, so it is about twice the true value.
    residual = hotChange + coldResidual / 2;
    work += outputs.recomputeRows(region.remoteReaders());
    extrapolateOutputs(region.remoteReaders(), settings.meanResidual(), settings);
    return work + region.bands().work() + region.localReaders().work();
  }

  private long runFullRound(RoundSettings settings) {
    sparseRoundCount = 0;
    long work = sweepAllBands(settings) + outputs.recomputeAllRows();
    // A sweep about halves the residual.
    double coldChange =
        Math.max(Math.min(residual, localBands.getColdChange()), outputs.getTypicalChange());
    coldResidual = Math.scalb(coldChange, -sweepCount);
    // The job's residual is a few rounds old, and unknown at first.
    double outputResidual =
        RESIDUAL_OVER_OUTPUT_CHANGE
            * outputs.getTypicalChange()
            / (double) Math.max(1, outputs.getBands().work());
    extrapolateOutputs(
        outputs.getBands(), Math.min(settings.meanResidual(), outputResidual), settings);
    return work;
  }

  private long sweepAllBands(RoundSettings settings) {
    double[] previous = copyToScratch(vertices.values);
    BandSet all = localBands.getAll();
    residual = vertices.sweepBands(all);
    localBands.classifyBands(settings.getHotChange());
    long work = all.work();
    double change = residual;
    for (int sweep = 1; sweep < sweepCount && change > 0; sweep++) {
      change = vertices.sweepBands(all);
      work += all.work();
    }
    work +=
        relaxBands(
            all,
            Math.max(OUTLIER_RATIO * all.estimateTypicalChange(), settings.getNegligibleChange()));
    if (kernel.getJob().isContraction() && drift.extrapolateValues(previous, vertices.values)) {
      vertices.mapValues();
      work += (long) DriftExtrapolator.WORK_PER_VERTEX * vertices.values.length;
    }
    kernel.getScratch().releaseArray(previous);
    return work;
  }

  /**
   * Sweeps again those of the {@code swept} bands that changed by more than {@code threshold},
   * until they converge. Nearly closed cycles converge far slower than the other rows.
   */
  private long relaxBands(BandSet swept, double threshold) {
    BandSet active = swept.selectBands(threshold);
    long work = 0;
    for (int sweep = 0;
        sweep < MAX_RELAXATION_PASSES
            && active.work() > 0
            && work < MAX_RELAXATION_SWEEPS * localBands.getAll().work();
        sweep++) {
      vertices.sweepBands(active);
      work += active.work();
      active = active.selectBands(CONVERGED_RATIO * threshold);
    }
    return work;
  }

  private void extrapolateOutputs(
      BandSet recomputed, double changePerEdge, RoundSettings settings) {
    if (kernel.getJob().isContraction()) {
      // A limit raises the residual for a round or two, and a snapshot is about to be taken.
      boolean converged = settings.meanResidual() < settings.targetResidual();
      residual +=
          outputs.extrapolateRows(recomputed, converged ? Double.POSITIVE_INFINITY : changePerEdge);
    }
  }

  private double[] copyToScratch(double[] array) {
    double[] copy = kernel.getScratch().acquireArray(array.length);
    System.arraycopy(array, 0, copy, 0, array.length);
    return copy;
  }
}
