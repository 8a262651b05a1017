package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.GraphPartition;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultPart;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The edges and the mutable state of a partition on its owner. One thread at a time modifies it.
 * Other threads may read its values and outputs meanwhile, since any mix of old and new entries is
 * a valid state. Methods that return a long return their work, in units of the time for one edge.
 */
public final class ActivePartition {
  private final Kernel kernel;
  private final int index;
  private final int firstVertex;
  private final VertexIds ids;
  private final VertexState vertices;
  private final BandSet localBands;
  private final PartitionOutputs outputs;
  private final AdaptiveSweeper sweeper;

  private RangeCombiner inputs;
  private double residual;

  public ActivePartition(
      Kernel kernel, GraphPartition partition, Map<String, double[]> vertexValues) {
    FixedPointJob job = kernel.getJob();
    int vertexCount = partition.getVertexCount();
    int[] targets = partition.remoteTargets();
    this.kernel = kernel;
    index = partition.index();
    firstVertex = partition.firstVertex();
    ids = partition.ids();
    vertices =
        new VertexState(
            kernel,
            job.createProgram(partition, ValueChecks.applyDefaults(job, ids, vertexValues)),
            vertexCount);
    localBands = BandSet.ofAll(new EdgeMatrix(partition, 0, vertexCount, job.usesWeights()));
    EdgeMatrix remoteEdges =
        new EdgeMatrix(partition, vertexCount, vertexCount + targets.length, job.usesWeights());
    outputs = new PartitionOutputs(vertices, remoteEdges, targets, firstVertex);
    sweeper = new AdaptiveSweeper(kernel, partition, vertices, localBands, outputs);
    inputs = createCombiner(List.of());
  }

  public int getIndex() {
    return index;
  }

  public VertexIds getIds() {
    return ids;
  }

  public double[] getValues() {
    return vertices.values;
  }

  /** Returns the contributions to other partitions, which {@link #refreshOutputs} overwrites. */
  public Contributions getOutputs() {
    return outputs.getContributions();
  }

  /** Returns the aggregates of the values from which the outputs were computed. */
  public double[] getAggregates() {
    return outputs.getAggregates();
  }

  /** Returns the change in the first sweep of the last round, which estimates the residual. */
  public double getResidual() {
    return residual;
  }

  /** Returns the last total change of the outputs without outliers, or at first their magnitude. */
  public double getOutputChange() {
    return outputs.getChange();
  }

  /** Sets the vectors from which rounds read the contributions of other partitions. */
  public void setInputs(List<Contributions> vectors) {
    inputs = createCombiner(vectors);
  }

  /** Returns what the inputs now contribute to each vertex. */
  public double[] combineInputs() {
    sweeper.readInputs(inputs, /* tracksColdRows= */ false);
    return vertices.inbound;
  }

  /** Replaces the inputs by a result of {@link #combineInputs}. */
  public void setCombinedInputs(double[] combined) {
    int[] targets = IntStream.range(firstVertex, firstVertex + vertices.values.length).toArray();
    setInputs(List.of(new Contributions(targets, combined)));
  }

  private RangeCombiner createCombiner(List<Contributions> vectors) {
    return new RangeCombiner(kernel, vectors, firstVertex, firstVertex + vertices.values.length);
  }

  public int getReductionDepth() {
    return Math.max(
        localBands.matrix().getReductionDepth(), outputs.getBands().matrix().getReductionDepth());
  }

  /** Returns the size of the edges and of the three vertex arrays that a sweep reads. */
  public long getSweepByteCount() {
    return localBands.matrix().getByteCount() + 3L * Double.BYTES * vertices.values.length;
  }

  private void setValues(double[] values) {
    System.arraycopy(values, 0, vertices.values, 0, vertices.values.length);
    vertices.mapValues();
    outputs.markStale();
  }

  /** Returns what extrapolation has recorded of earlier rounds. */
  public ByteBuffer encodeHistory() {
    ColumnWriter writer = new ColumnWriter();
    sweeper.getDrift().writeState(writer);
    outputs.writeHistory(writer);
    return writer.toBuffer();
  }

  /**
   * Replaces the values, and computes their outputs.
   *
   * @param history what {@link #encodeHistory} returned for {@code values}, or an empty buffer
   */
  public long restoreState(double[] values, ByteBuffer history) {
    setValues(values);
    sweeper.forceFullRound();
    long work = outputs.resetRows();
    if (history.hasRemaining()) {
      ColumnReader reader = new ColumnReader(history.duplicate());
      sweeper.getDrift().readState(reader);
      outputs.readHistory(reader);
    }
    return work;
  }

  /** Reads the inputs, sweeps, and recomputes outputs. */
  public long runRound(RoundSettings settings) {
    vertices.program.setAggregates(settings.aggregates());
    long work = sweeper.runRound(inputs, settings);
    residual = sweeper.getResidual();
    if (Double.isNaN(residual)) {
      ValueChecks.checkValues(kernel.getJob(), ids, vertices.values);
    }
    return work;
  }

  /** Repeats the last round's sweep on the same inputs. */
  public long sweepEagerly(double[] globalAggregates) {
    vertices.program.setAggregates(globalAggregates);
    vertices.sweepBands(localBands);
    outputs.markStale();
    return localBands.work();
  }

  /** Returns whether the last round found enough change for a further sweep to pay. */
  public boolean needsEagerSweep() {
    return sweeper.wasLastRoundFull() && residual > 0;
  }

  /** Updates every vertex from the previous values only. Leaves the outputs unchanged. */
  public long runSynchronousRound(double[] globalAggregates) {
    vertices.program.setAggregates(globalAggregates);
    // Synchronous rounds keep no inbound contributions, so their array is free.
    double[] next = vertices.inbound;
    vertices.combineRows(localBands, next);
    inputs.combineByVertex(next);
    residual = kernel.updateValues(vertices.program, vertices.values, next);
    setValues(next);
    return localBands.work() + inputs.getFullWork();
  }

  /** Computes the outputs, unless a round or an earlier call has. */
  public long initializeOutputs() {
    return outputs.initializeRows();
  }

  /** Recomputes the outputs and the aggregates if the values have changed. */
  public long refreshOutputs() {
    return outputs.refreshRows();
  }

  /** The result may share the values, so encode it before they change. */
  public ResultPart toResultPart() {
    FixedPointJob job = kernel.getJob();
    ValueChecks.checkValues(job, ids, vertices.values);
    return new ResultPart.Table(job.getResultName(), ids, job.encodeResult(vertices.values));
  }

  /** Copies the state. {@code siblingOutputs} are the fresh outputs of this worker's partitions. */
  public Snapshot takeSnapshot(List<Contributions> siblingOutputs) {
    // If the snapshot misses the tolerance, the cause may be in the cold bands.
    sweeper.forceFullRound();
    double[] combined = new double[vertices.values.length];
    // A separate set, because the pass overwrites the recorded changes.
    vertices.combineRows(BandSet.ofAll(localBands.matrix()), combined);
    createCombiner(siblingOutputs).combineByVertex(combined);
    return new Snapshot(kernel, vertices, firstVertex, combined);
  }
}
