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
  private static final int MAX_SWEEPS_PER_ROUND = 4;

  /** A window is swept again while its change per unit of work exceeds this share of the mean. */
  private static final double SWEEP_THRESHOLD = 0.5;

  private static final int WORK_PER_CONTRIBUTION = 3;

  final VertexProgram program;
  final EdgeMatrix localEdges;
  final double[] values;

  /** The contribution of each vertex to its out-edges, followed by the identity. */
  final double[] mapped;

  /** The combination of the other partitions' contributions to each vertex. */
  final double[] inbound;

  private final Kernel kernel;
  private final int index;
  private final int firstVertex;
  private final VertexIds ids;
  private final EdgeMatrix remoteEdges;
  private final Contributions outputs;
  private final double[] windowChanges;
  private double[] aggregates = new double[0];
  private boolean outputsStale = true;
  private double residual;
  private double meanChangePerWork;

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
    localEdges = new EdgeMatrix(partition, 0, vertexCount, job.usesWeights());
    remoteEdges =
        new EdgeMatrix(partition, vertexCount, vertexCount + targets.length, job.usesWeights());
    outputs = new Contributions(targets, new double[targets.length]);
    windowChanges = new double[localEdges.getWindowCount()];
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
    return Math.max(localEdges.getReductionDepth(), remoteEdges.getReductionDepth());
  }

  public void restoreValues(double[] restoredValues) {
    System.arraycopy(restoredValues, 0, values, 0, values.length);
    kernel.mapValues(this);
    outputsStale = true;
  }

  /** Reads {@code inputs}, sweeps while that pays, and refreshes the outputs. */
  public long runRound(List<Contributions> inputs, double[] globalAggregates) {
    program.setAggregates(globalAggregates);
    Arrays.fill(inbound, kernel.getJob().getIdentity());
    long work = gatherInputs(inputs, inbound);
    long sweepWork = sweepWindows(-1);
    residual = 0;
    for (double change : windowChanges) {
      residual += change;
    }
    meanChangePerWork = residual / (double) sweepWork;
    for (int sweep = 1; sweep < MAX_SWEEPS_PER_ROUND; sweep++) {
      work += sweepWindows(SWEEP_THRESHOLD * meanChangePerWork);
    }
    return work + sweepWork + refreshOutputs();
  }

  /** Sweeps on the last round's inputs, with a lower threshold since the thread is idle. */
  public long sweepEagerly() {
    return sweepWindows(SWEEP_THRESHOLD / 8 * meanChangePerWork);
  }

  private long sweepWindows(double minChangePerWork) {
    long work = 0;
    for (int window = 0; window < windowChanges.length; window++) {
      long windowWork = localEdges.getWork(window);
      if (windowChanges[window] > minChangePerWork * (double) windowWork) {
        windowChanges[window] = kernel.sweepWindow(this, window);
        outputsStale = true;
        work += windowWork;
      }
    }
    return work;
  }

  /** Updates every vertex from the previous values only. Leaves the outputs unchanged. */
  public long runSynchronousRound(List<Contributions> inputs, double[] globalAggregates) {
    program.setAggregates(globalAggregates);
    long work = combineRows(localEdges, inbound) + gatherInputs(inputs, inbound);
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
    return combineRows(remoteEdges, outputs.values());
  }

  private long combineRows(EdgeMatrix matrix, double[] output) {
    long work = 0;
    for (int window = 0; window < matrix.getWindowCount(); window++) {
      kernel.combineWindow(matrix, window, mapped, output);
      work += matrix.getWork(window);
    }
    return work;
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
    combineRows(localEdges, snapshot.combined);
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
