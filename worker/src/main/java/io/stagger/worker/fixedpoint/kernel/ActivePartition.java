package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.GraphPartition;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultPart;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The edges and the mutable state of a partition on its owner. One thread at a time modifies it.
 * Other threads may read its values and outputs meanwhile, since any mix of old and new entries is
 * a valid state. Methods that return a long return their work, in units of the time for one edge.
 */
public final class ActivePartition {
  // Thresholds are multiples of the job's residual per edge. See journal/pagerank-sweeps.md.
  private static final double HOT_THRESHOLD = 0.5;
  private static final double REPEAT_THRESHOLD = 0.25;
  private static final double SKIP_THRESHOLD = 0.08;
  private static final int MAX_REPEATED_SWEEPS = 8;
  private static final int MAX_CONSECUTIVE_SPARSE_ROUNDS = 4;

  /** Short calls let a sweep switch to compiled code as soon as the JIT compiler has it. */
  private static final int SLICES_PER_CALL = 64;

  private static final int WORK_PER_CONTRIBUTION = 3;

  final VertexProgram program;

  final double[] values;

  /** The contribution of each vertex to its out-edges, followed by the identity. */
  final double[] mapped;

  /** The combination of the other partitions' contributions to each vertex. */
  final double[] inbound;

  private final Kernel kernel;
  private final int index;
  private final int firstVertex;
  private final VertexIds ids;
  private final SliceActivity localSlices;
  private final SliceActivity remoteSlices;
  private final Contributions outputs;
  private final OutputExtrapolator extrapolator;

  private double[] aggregates = new double[0];
  private boolean outputsStale = true;
  private double residual;

  /** The rounds since the last one that included the cold slices. */
  private int sparseRoundCount;

  public ActivePartition(
      Kernel kernel, GraphPartition partition, Map<String, double[]> vertexValues) {
    FixedPointJob job = kernel.getJob();
    int vertexCount = partition.getVertexCount();
    int[] targets = partition.remoteTargets();
    this.kernel = kernel;
    index = partition.index();
    firstVertex = partition.firstVertex();
    ids = partition.ids();
    program = job.createProgram(partition, vertexValues);
    localSlices = new SliceActivity(new EdgeMatrix(partition, 0, vertexCount, job.usesWeights()));
    remoteSlices =
        new SliceActivity(
            new EdgeMatrix(
                partition, vertexCount, vertexCount + targets.length, job.usesWeights()));

    outputs = new Contributions(targets, new double[targets.length]);

    extrapolator = new OutputExtrapolator(outputs.values());
    inbound = new double[vertexCount];
    values = new double[vertexCount];
    Arrays.setAll(values, program::getInitialValue);
    mapped = new double[vertexCount + 1];
    mapped[vertexCount] = job.getIdentity();
    kernel.mapValues(this);
  }

  public int getIndex() {
    return index;
  }

  public double[] getValues() {
    return values;
  }

  /** Returns the contributions to other partitions, which {@link #refreshOutputs} overwrites. */
  public Contributions getOutputs() {
    return outputs;
  }

  /** Returns the aggregates of the values from which the outputs were computed. */
  public double[] getAggregates() {
    return aggregates;
  }

  /** Returns the change in the first sweep of the last round, which estimates the residual. */
  public double getResidual() {
    return residual;
  }

  public int getReductionDepth() {
    return Math.max(
        localSlices.getAll().matrix().getReductionDepth(),
        remoteSlices.getAll().matrix().getReductionDepth());
  }

  public void restoreValues(double[] restoredValues) {
    System.arraycopy(restoredValues, 0, values, 0, values.length);
    kernel.mapValues(this);
    outputsStale = true;
  }

  /**
   * Reads {@code inputs}, sweeps while that pays, and recomputes outputs. A sparse round skips the
   * cold slices, as long as the change that they miss is a small share of the residual.
   *
   * @param meanResidual the job's residual per edge, or infinity if it is unknown
   */
  public long runRound(List<Contributions> inputs, double[] globalAggregates, double meanResidual) {
    program.setAggregates(globalAggregates);
    Arrays.fill(inbound, kernel.getJob().getIdentity());
    long work = gatherInputs(inputs, inbound);
    if (maySkipColdSlices(meanResidual)) {
      sparseRoundCount++;
      residual = localSlices.getColdChange() + sweepSlices(localSlices.getHot());
      work += localSlices.getHot().work() + repeatHotSweeps(meanResidual);
      work += combineRows(remoteSlices.getHot(), outputs.values());
      extrapolateOutputs(remoteSlices.getHot(), meanResidual);
      return work;
    }
    sparseRoundCount = 0;
    residual = sweepSlices(localSlices.getAll());
    localSlices.classifySlices(HOT_THRESHOLD * meanResidual);
    work += localSlices.getAll().work() + repeatHotSweeps(meanResidual) + refreshOutputs();
    remoteSlices.classifySlices(HOT_THRESHOLD * meanResidual);
    extrapolateOutputs(remoteSlices.getAll(), meanResidual);
    return work;
  }

  private void extrapolateOutputs(SliceSet recomputed, double meanResidual) {
    if (kernel.getJob().isContraction()) {
      extrapolator.extrapolateOutputs(recomputed, meanResidual);
      outputsStale = true;
    }
  }

  private boolean maySkipColdSlices(double meanResidual) {
    long fullWork = localSlices.getAll().work() + remoteSlices.getAll().work();
    long hotWork = localSlices.getHot().work() + remoteSlices.getHot().work();
    double missedChange =
        (sparseRoundCount + 1) * (localSlices.getColdChange() + remoteSlices.getColdChange());
    return kernel.getJob().isContraction()
        && Double.isFinite(meanResidual)
        && sparseRoundCount < MAX_CONSECUTIVE_SPARSE_ROUNDS
        && hotWork < fullWork / 3
        && missedChange < SKIP_THRESHOLD * meanResidual * (double) fullWork;
  }

  private long repeatHotSweeps(double meanResidual) {
    SliceSet hot = localSlices.getHot();
    long work = 0;
    double change = residual - localSlices.getColdChange();
    for (int sweep = 0;
        sweep < MAX_REPEATED_SWEEPS
            && change > REPEAT_THRESHOLD * meanResidual * (double) hot.work()
            && work < localSlices.getAll().work() / 2;
        sweep++) {
      change = sweepSlices(hot);
      work += hot.work();
    }
    return work;
  }

  /** Repeats the last round's sweep on the same inputs. */
  public long sweepEagerly(double[] globalAggregates) {

    program.setAggregates(globalAggregates);
    sweepSlices(localSlices.getAll());
    return localSlices.getAll().work();
  }

  /** Returns whether the last round found enough change for a further sweep to pay. */
  public boolean needsEagerSweep() {
    return sparseRoundCount == 0 && residual > 0;
  }

  private double sweepSlices(SliceSet set) {
    outputsStale = true;
    double change = 0;
    for (int from = 0; from < set.slices().length; from += SLICES_PER_CALL) {
      change +=
          kernel.sweepSlices(
              set, from, Math.min(set.slices().length, from + SLICES_PER_CALL), this);
    }
    return change;
  }

  /** Updates every vertex from the previous values only. Leaves the outputs unchanged. */
  public long runSynchronousRound(List<Contributions> inputs, double[] globalAggregates) {
    program.setAggregates(globalAggregates);
    long work = combineRows(localSlices.getAll(), inbound) + gatherInputs(inputs, inbound);
    residual = kernel.updateValues(this, values, inbound);
    restoreValues(inbound);
    return work;
  }

  /** Recomputes the outputs and the aggregates if the values have changed. */
  public long refreshOutputs() {
    if (!outputsStale) {
      return 0;
    }
    outputsStale = false;
    aggregates = program.aggregate(values);
    return combineRows(remoteSlices.getAll(), outputs.values());
  }

  private long combineRows(SliceSet set, double[] output) {
    for (int from = 0; from < set.slices().length; from += SLICES_PER_CALL) {
      kernel.combineSlices(
          set, from, Math.min(set.slices().length, from + SLICES_PER_CALL), mapped, output);
    }
    return set.work();
  }

  private long gatherInputs(List<Contributions> inputs, double[] output) {
    long work = 0;
    for (Contributions input : inputs) {
      int from = input.findLowerBound(firstVertex);
      int count = input.findLowerBound(firstVertex + values.length) - from;
      kernel.scatterValues(input.values(), from, count, input.targets(), from, firstVertex, output);
      work += (long) WORK_PER_CONTRIBUTION * count;
    }
    return work;
  }

  /** Copies the state. {@code siblingOutputs} are the fresh outputs of this worker's partitions. */
  public Snapshot takeSnapshot(List<Contributions> siblingOutputs) {
    Snapshot snapshot = new Snapshot();
    combineRows(localSlices.getAll(), snapshot.combined);
    gatherInputs(siblingOutputs, snapshot.combined);
    return snapshot;
  }

  /** The frozen values of the partition in one global round. */
  public final class Snapshot {
    private final double[] frozenValues = values.clone();
    private final double[] combined = new double[values.length];

    private Snapshot() {}

    public double[] getValues() {
      return frozenValues;
    }

    public ResultPart toResultPart() {
      FixedPointJob job = kernel.getJob();
      return new ResultPart.Table(job.getResultName(), ids, job.encodeResult(frozenValues));
    }

    /** Returns the exact residual, given the other workers' frozen outputs. Call at most once. */
    public double computeResidual(List<Contributions> frozenInputs, double[] frozenAggregates) {
      program.setAggregates(frozenAggregates);
      gatherInputs(frozenInputs, combined);
      return kernel.updateValues(ActivePartition.this, frozenValues, combined);
    }
  }
}
