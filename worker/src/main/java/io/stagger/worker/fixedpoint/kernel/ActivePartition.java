package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.GraphPartition;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultPart;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The edges and the mutable state of a partition on its owner. One thread at a time modifies it.
 * Other threads may read its values and outputs meanwhile, since any mix of old and new entries is
 * a valid state. Methods that return a long return their work, in units of the time for one edge.
 */
public final class ActivePartition {
  // See journal/pagerank-sweeps.md for the constants.

  /** A slice is an outlier if it changes this many times more than the typical one. */
  private static final double OUTLIER_RATIO = 6;

  /** An outlier has settled at this share of the change that selected it. */
  private static final double SETTLED_RATIO = 0.35;

  private static final int SWEEPS_PER_ROUND = 2;
  private static final int MAX_RELAXATION_PASSES = 16;

  /** Limits the work for outliers, in full sweeps. */
  private static final int MAX_RELAXATION_SWEEPS = 2;

  /**
   * Outliers hardly count in the output change, or their quantization noise would disturb all rows.
   */
  private static final double OUTLIER_WEIGHT = 0.005;

  private static final double MEAN_OVER_TYPICAL_CHANGE = 3;
  private static final double RESIDUAL_OVER_OUTPUT_CHANGE = 5;
  private static final int MAX_CONSECUTIVE_SPARSE_ROUNDS = 24;
  private static final long MIN_LOCAL_EDGE_RATIO = 8;

  /** A sparse round also computes the readers of the hot slices, which are many more. */
  private static final int MIN_WORK_OVER_HOT_WORK = 10;

  /** Short calls let a sweep switch to compiled code as soon as the JIT compiler has it. */
  private static final int SLICES_PER_CALL = 64;

  final VertexProgram program;

  final double[] values;

  /**
   * The contribution of each vertex to its out-edges, followed by the identity. The length is a
   * power of two, so that a mask replaces the bounds check.
   */
  final double[] mapped;

  /** The combination of the other partitions' contributions to each vertex. */
  final double[] inbound;

  private final Kernel kernel;
  private final int index;
  private final int firstVertex;
  private final int edgeCount;
  private final int localEdgeCount;
  private final VertexIds ids;
  private final SliceActivity localSlices;
  private final SliceSet remoteSlices;
  private final Contributions outputs;
  private final OutputExtrapolator extrapolator;
  private final DriftExtrapolator drift = new DriftExtrapolator();

  private double[] aggregates = new double[0];
  private RangeCombiner inputs;
  private @Nullable HotRegion hotRegion;
  private boolean outputsStale = true;
  private double outputChange = Double.NaN;
  private double typicalOutputChange;
  private double residual;

  /** Estimates what the next sweep would change in the cold slices. */
  private double coldResidual = Double.POSITIVE_INFINITY;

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
    edgeCount = partition.getEdgeCount();
    localEdgeCount = partition.getLocalEdgeCount();
    program = job.createProgram(partition, vertexValues);
    localSlices = new SliceActivity(new EdgeMatrix(partition, 0, vertexCount, job.usesWeights()));
    remoteSlices =
        SliceSet.ofAll(
            new EdgeMatrix(
                partition, vertexCount, vertexCount + targets.length, job.usesWeights()));

    outputs = new Contributions(targets, new double[targets.length]);

    extrapolator = new OutputExtrapolator(outputs, firstVertex);
    inputs = new RangeCombiner(kernel, List.of(), 0, 0);
    inbound = new double[vertexCount];
    values = new double[vertexCount];
    Arrays.setAll(values, program::getInitialValue);
    mapped = new double[2 * Integer.highestOneBit(vertexCount)];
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

  /** Returns the last total change of the outputs without outliers, or at first their magnitude. */
  public double getOutputChange() {
    return outputChange;
  }

  /** Sets the vectors from which rounds read the contributions of other partitions. */
  public void setInputs(List<Contributions> vectors) {
    inputs = createCombiner(vectors);
  }

  /** Returns what the inputs now contribute to each vertex. */
  public double[] combineInputs() {
    readInputs(/* tracksColdRows= */ false);
    return inbound;
  }

  /** Replaces the inputs by a result of {@link #combineInputs}. */
  public void setCombinedInputs(double[] combined) {
    int[] vertices = IntStream.range(firstVertex, firstVertex + values.length).toArray();
    setInputs(List.of(new Contributions(vertices, combined)));
  }

  RangeCombiner createCombiner(List<Contributions> vectors) {
    return new RangeCombiner(kernel, vectors, firstVertex, firstVertex + values.length);
  }

  public int getReductionDepth() {
    return Math.max(
        localSlices.getAll().matrix().getReductionDepth(),
        remoteSlices.matrix().getReductionDepth());
  }

  /** Returns the size of the edges and of the three vertex arrays that a sweep reads. */
  public long getSweepByteCount() {
    return localSlices.getAll().matrix().getByteCount() + 3L * Double.BYTES * values.length;
  }

  public void restoreValues(double[] restoredValues) {
    System.arraycopy(restoredValues, 0, values, 0, values.length);
    kernel.mapValues(this);
    outputsStale = true;
  }

  /**
   * Reads the inputs, sweeps, and recomputes outputs. A sparse round skips the cold slices, as long
   * as the change that they miss is negligible.
   */
  public long runRound(RoundSettings settings) {
    program.setAggregates(settings.aggregates());
    long work = readInputs(maySkipColdSlices(settings));
    if (!maySkipColdSlices(settings)) {
      return work + runFullRound(settings);
    }
    SliceSet hot = localSlices.getHot();
    if (hotRegion == null || !Arrays.equals(hotRegion.slices().slices(), hot.slices())) {
      hotRegion = HotRegion.findReaders(hot, localSlices.getAll(), remoteSlices);
      work += hot.work() == 0 ? 0 : edgeCount / 2;
    }
    return work + runSparseRound(hotRegion, settings);
  }

  private long runSparseRound(HotRegion region, RoundSettings settings) {
    sparseRoundCount++;

    double hotChange = sweepSlices(region.slices());
    long work = relaxSlices(region.slices(), settings.getNegligibleChange());
    // The readers pass their change on to rows that this round does not sweep.
    coldResidual += sweepSlices(region.localReaders());
    // coldResidual adds up changes that partly cancel, so it is about twice the true value.
    residual = hotChange + coldResidual / 2;
    work += refreshHotOutputs(region.remoteReaders());
    extrapolateOutputs(region.remoteReaders(), settings.meanResidual(), settings);
    return work + region.slices().work() + region.localReaders().work();
  }

  private long runFullRound(RoundSettings settings) {
    sparseRoundCount = 0;
    // Further sweeps only use newer local values, so they gain little where most edges are remote.
    int sweepCount = MIN_LOCAL_EDGE_RATIO * localEdgeCount < edgeCount ? 1 : SWEEPS_PER_ROUND;
    long work = sweepAllSlices(sweepCount, settings) + refreshOutputs();

    double totalChange = remoteSlices.sumChanges();
    typicalOutputChange =
        Math.min(
            totalChange,
            MEAN_OVER_TYPICAL_CHANGE
                * remoteSlices.estimateTypicalChange()
                * (double) remoteSlices.work());
    outputChange = typicalOutputChange + OUTLIER_WEIGHT * totalChange;

    // A sweep about halves the residual.
    double coldChange =
        Math.max(Math.min(residual, localSlices.getColdChange()), typicalOutputChange);
    coldResidual = Math.scalb(coldChange, -sweepCount);
    // The job's residual is a few rounds old, and unknown at first.
    double outputResidual =
        RESIDUAL_OVER_OUTPUT_CHANGE
            * typicalOutputChange
            / (double) Math.max(1, remoteSlices.work());
    extrapolateOutputs(remoteSlices, Math.min(settings.meanResidual(), outputResidual), settings);
    return work;
  }

  private long sweepAllSlices(int sweepCount, RoundSettings settings) {
    double[] previous = copyToScratch(values);
    SliceSet all = localSlices.getAll();
    residual = sweepSlices(all);
    localSlices.classifySlices(settings.getHotChange());
    long work = all.work();
    double change = residual;
    for (int sweep = 1; sweep < sweepCount && change > 0; sweep++) {
      change = sweepSlices(all);
      work += all.work();
    }
    work +=
        relaxSlices(
            all,
            Math.max(OUTLIER_RATIO * all.estimateTypicalChange(), settings.getNegligibleChange()));
    if (kernel.getJob().isContraction() && drift.extrapolateValues(previous, values)) {
      kernel.mapValues(this);
      work += (long) DriftExtrapolator.WORK_PER_VERTEX * values.length;
    }
    kernel.getScratch().releaseArray(previous);
    return work;
  }

  private double[] copyToScratch(double[] array) {
    double[] copy = kernel.getScratch().acquireArray(array.length);
    System.arraycopy(array, 0, copy, 0, array.length);
    return copy;
  }

  /** With {@code tracksColdRows}, adds the change of the cold rows' inputs to their residual. */
  private long readInputs(boolean tracksColdRows) {

    int[] changedTargets = inputs.pollChangedTargets();
    if (changedTargets == null) {
      double[] previous = tracksColdRows ? copyToScratch(inbound) : inbound;
      Arrays.fill(inbound, kernel.getJob().getIdentity());
      inputs.combineByVertex(inbound);
      if (tracksColdRows) {
        localSlices.getHot().forEachRow(row -> previous[row] = inbound[row]);
        coldResidual += kernel.measureChanges(previous, inbound);
        kernel.getScratch().releaseArray(previous);
      }
      return inputs.getFullWork();
    }
    for (int target : changedTargets) {
      int row = target - firstVertex;
      double combined = inputs.combineTarget(target);
      if (tracksColdRows && !localSlices.isHotRow(row)) {
        coldResidual += kernel.getJob().measureChange(inbound[row], combined);
      }
      inbound[row] = combined;
    }
    return inputs.getWork(changedTargets.length);
  }

  private long refreshHotOutputs(SliceSet hot) {
    combineRows(hot, outputs.getValues());
    if (outputs.canLogChanges(hot.slices().length)) {
      hot.forEachRow(outputs::markChanged);
    } else {
      outputs.markAllChanged();
    }
    outputChange = typicalOutputChange + OUTLIER_WEIGHT * hot.sumChanges();
    return hot.work();
  }

  private void extrapolateOutputs(
      SliceSet recomputed, double changePerEdge, RoundSettings settings) {
    if (kernel.getJob().isContraction()) {
      // A limit raises the residual for a round or two, and a snapshot is about to be taken.
      boolean converged = settings.meanResidual() < settings.targetResidual();
      residual +=
          extrapolator.extrapolateOutputs(
              recomputed, converged ? Double.POSITIVE_INFINITY : changePerEdge);
      outputsStale = true;
    }
  }

  private boolean maySkipColdSlices(RoundSettings settings) {

    return kernel.getJob().isContraction()
        && Double.isFinite(settings.meanResidual())
        && sparseRoundCount < MAX_CONSECUTIVE_SPARSE_ROUNDS
        && localSlices.getHot().work() < localSlices.getAll().work() / MIN_WORK_OVER_HOT_WORK
        && coldResidual <= settings.getNegligibleChange() * edgeCount;
  }

  /**
   * Sweeps again those of the {@code swept} slices that changed by more than {@code threshold},
   * until they settle. Nearly closed cycles converge far slower than the other rows.
   */
  private long relaxSlices(SliceSet swept, double threshold) {
    SliceSet active = swept.selectSlices(threshold);
    long work = 0;
    for (int sweep = 0;
        sweep < MAX_RELAXATION_PASSES
            && active.work() > 0
            && work < MAX_RELAXATION_SWEEPS * localSlices.getAll().work();
        sweep++) {
      sweepSlices(active);

      work += active.work();
      active = active.selectSlices(SETTLED_RATIO * threshold);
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
  public long runSynchronousRound(double[] globalAggregates) {
    program.setAggregates(globalAggregates);
    long work = combineRows(localSlices.getAll(), inbound) + inputs.getFullWork();
    inputs.combineByVertex(inbound);
    residual = kernel.updateValues(this, values, inbound);
    restoreValues(inbound);
    return work;
  }

  /** Computes the outputs, unless a round or an earlier call has. */
  public long initializeOutputs() {
    if (!Double.isNaN(outputChange)) {
      return 0;
    }
    long work = refreshOutputs();
    outputChange = remoteSlices.sumChanges();
    return work;
  }

  /** Recomputes the outputs and the aggregates if the values have changed. */
  public long refreshOutputs() {
    if (!outputsStale) {
      return 0;
    }
    outputsStale = false;
    aggregates = program.aggregate(values);
    long work = combineRows(remoteSlices, outputs.getValues());
    outputs.markAllChanged();
    return work;
  }

  private long combineRows(SliceSet set, double[] output) {
    for (int from = 0; from < set.slices().length; from += SLICES_PER_CALL) {
      kernel.combineSlices(
          set, from, Math.min(set.slices().length, from + SLICES_PER_CALL), mapped, output);
    }
    return set.work();
  }

  /** The result may share the values, so encode it before they change. */
  public ResultPart toResultPart() {
    FixedPointJob job = kernel.getJob();
    return new ResultPart.Table(job.getResultName(), ids, job.encodeResult(values));
  }

  /** Copies the state. {@code siblingOutputs} are the fresh outputs of this worker's partitions. */
  public Snapshot takeSnapshot(List<Contributions> siblingOutputs) {
    // If the snapshot misses the tolerance, the cause may be in the cold slices.
    coldResidual = Double.POSITIVE_INFINITY;
    double[] combined = new double[values.length];
    // A separate set, because the pass overwrites the recorded changes.
    combineRows(SliceSet.ofAll(localSlices.getAll().matrix()), combined);
    createCombiner(siblingOutputs).combineByVertex(combined);
    return new Snapshot(kernel, this, combined);
  }
}
