package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.result.ResultPart;
import io.stagger.worker.dataset.GraphBlock;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One unit on one of its holders. Getters and the methods of its inbox are thread-safe and do not
 * block. One thread at a time runs any other method.
 *
 * <p>In an epoch, every contribution has been published whenever no task runs. The state of a unit
 * is therefore only its values and what it has received, and any holder can continue from that.
 */
public final class Unit {
  private static final int SWEEPS_PER_TASK = 2;

  /** Publishing costs about as much as a sweep. */
  private static final int PASSES_PER_TASK = SWEEPS_PER_TASK + 1;

  /** A vertex costs as much as this many edges. */
  private static final int VERTEX_WORK = 6;

  /** The hops then start early, and later tasks improve the selection. */
  private static final int FIRST_SELECTING_TASK = 2;

  /** A unit with less than this share of the mean residual for its size needs no dense task. */
  private static final double MIN_DENSE_SHARE = 0.3;

  /** A slow vertex is pushed at this multiple of the mean residual for its size. */
  private static final double MIN_PUSH_RATIO = 2;

  private static final int STATE_HEADER_BYTES = 15;

  private final UnitJob job;
  private final GraphBlock block;
  private final VertexProgram program;
  private final InboundLists lists;
  private final long resultBytes;
  private final CacheBudget.Reservation slowSubgraphMemory;
  private final CacheBudget.Reservation nextValuesMemory;

  /** Decoding each section on arrival would miss the cache for most values. */
  private final SectionQueue inbox = new SectionQueue();

  /** Null until they are used, which on a standby may be never. */
  private double @Nullable [] values;

  private @Nullable VertexState state;

  /** The synchronous update that {@link #applyTotals} has computed for a fixed round count. */
  private double @Nullable [] nextValues;

  private double @Nullable [] lastAggregates;
  private SlowSubgraph slowSubgraph;
  private @Nullable SourceIndex lastIndex;
  private int denseTaskCount;

  /** From the publication of totals until the next dense task, the values must move exactly. */
  private boolean isFrozen;

  /** Whether the job's certificate would amplify the error of compact values too much. */
  private boolean needsExactValues;

  /** The part of {@link #remainingChange} that is not in {@link #slowSubgraph}. */
  private double sweepChange;

  private long lastWork;

  /** Estimates the change of the next sweep, apart from what is queued. */
  private volatile double remainingChange;

  private volatile boolean hasRejectedUpdate;

  Unit(UnitJob job, GraphBlock block, VertexProgram program) {
    this.job = job;
    this.block = block;
    this.program = program;
    lists = new InboundLists(block.getIndex());
    resultBytes = block.readIdBytes() + (long) Double.BYTES * block.getVertexCount();
    slowSubgraphMemory = job.getCacheBudget().createReservation();
    nextValuesMemory = job.getCacheBudget().createReservation();
    slowSubgraph = new SlowSubgraph(job.getJob(), program, SlowEdges.EMPTY);
  }

  public int getIndex() {
    return block.getIndex();
  }

  public int getVertexCount() {
    return block.getVertexCount();
  }

  public int getEdgeCount() {
    return block.getEdgeCount();
  }

  /** Returns the size of the ids and values of {@link #toResultPart}. */
  public long getResultBytes() {
    return resultBytes;
  }

  /** Returns the heap of the slow vertices and their edges. */
  long estimateSlowBytes() {
    return slowSubgraph.getEdges().estimateRetainedBytes();
  }

  VertexSet getSlowVertices() {
    return slowSubgraph.getVertices();
  }

  GraphBlock getBlock() {
    return block;
  }

  /** Registers the list that a source's sections refer to. Repeating it has no effect. */
  public void addTargetList(TargetList list) {
    lists.addTargetList(list);
  }

  /** Queues changes or minima for the next task. */
  public void queueSection(Section section) {
    inbox.addSection(section);
  }

  /** Discards the queued sections, which belong to an earlier epoch. */
  public void clearSections() {
    List<Section> _ = inbox.takeSections();
  }

  /** Returns the cost of a task that visits every edge, in edge equivalents. */
  public long getDenseWork() {
    return computeDenseWork(getVertexCount(), getEdgeCount());
  }

  static long computeDenseWork(long vertexCount, long edgeCount) {
    return edgeCount + VERTEX_WORK * vertexCount;
  }

  /** Returns the cost of the last method that swept or published, as {@link #getDenseWork} does. */
  public long getLastWork() {
    return lastWork;
  }

  /** Estimates the change of the next task. For minima, 0 means that it would change nothing. */
  public double getPendingChange() {
    return remainingChange + inbox.getChange();
  }

  /** Returns the part of {@link #getPendingChange} that a sparse task takes. */
  public double getUrgentChange() {
    return inbox.getUrgentChange();
  }

  /** Returns the size of the sections that wait for a dense task. */
  public long getQueuedBytes() {
    return inbox.getOtherByteCount();
  }

  /** Returns whether quantization has led to an update that the job calls invalid. */
  public boolean hasRejectedUpdate() {
    return hasRejectedUpdate;
  }

  private void storeSlowVertices() {
    if (state != null) {
      slowSubgraph.storeState(state);
    }
  }

  private double[] getValues() {
    storeSlowVertices();
    if (values == null) {
      double[] initialValues = new double[getVertexCount()];
      Arrays.setAll(initialValues, program::getInitialValue);
      values = initialValues;
    }
    return values;
  }

  private VertexState getState() {
    storeSlowVertices();
    return getSparseState();
  }

  /** Returns a state whose slow vertices may be outdated. */
  private VertexState getSparseState() {
    if (state == null) {
      state = new VertexState(job, block, program, getValues());
    }
    return state;
  }

  private boolean allowsCompactValues() {
    return job.allowsCompactValues() && !needsExactValues;
  }

  private FloatFormat selectMoveFormat() {
    if (!allowsCompactValues() || isFrozen) {
      return FloatFormat.EXACT;
    }
    int count = getVertexCount();
    byte[] codes = new byte[FloatFormat.COMPACT.computeByteCount(count)];
    double[] rounded = Scratch.getDoubles(0, count);
    FloatFormat.COMPACT.writeValues(getValues(), count, codes, 0);
    FloatFormat.COMPACT.readValues(codes, 0, rounded, count);
    return Arrays.stream(rounded, 0, count).allMatch(job.getJob()::isValidValue)
        ? FloatFormat.COMPACT
        : FloatFormat.EXACT;
  }

  /** Returns the aggregates of the present values. */
  public UnitTotals computeTotals() {
    return createTotals(0);
  }

  private UnitTotals createTotals(double residual) {
    lastAggregates = program.aggregate(getValues());
    return new UnitTotals(residual, lastAggregates, 0);
  }

  /** Forgets the residuals of the slow vertices, which hold only since the last dense task. */
  private void resetChange(double change) {
    slowSubgraph.clear();
    sweepChange = change;
    remainingChange = change;
  }

  private void forgetSlowVertices() {
    storeSlowVertices();
    slowSubgraph = new SlowSubgraph(job.getJob(), program, SlowEdges.EMPTY);
    slowSubgraphMemory.shrinkTo(0);
    resetChange(remainingChange);
  }

  private void applySections() {
    List<Section> sections = inbox.takeSections();
    combineSections(sections);
    if (!sections.isEmpty()) {
      resetChange(remainingChange + sections.stream().mapToDouble(Section::getChange).sum());
    }
  }

  private void combineSections(List<Section> sections) {
    SectionCodec codec = SectionCodec.getThreadInstance();
    double[] inbound = getState().getInbound();
    for (Section section : sections) {
      int count = codec.decodeEntries(section, lists.findTargets(section));
      job.getKernel()
          .scatterValues(codec.getValues(), 0, codec.getPositions(), 0, count, inbound, 0);
    }
  }

  /**
   * Returns whether a dense task is worth its time. While the slow vertices have most of the
   * residual, it is not. Some unit needs one as long as the others have a fair share of it.
   *
   * @param otherChange the pending change for this unit outside it, such as in local outboxes
   * @param residual the estimated residual of the whole graph, or 0 if it is unknown
   */
  public boolean needsDenseTask(double otherChange, double residual) {
    double change = getPendingChange() - getUrgentChange() + otherChange;
    return job.getMode() == ExchangeMode.CHANGES
        ? !(change <= MIN_DENSE_SHARE * job.computeResidualDensity(residual) * getDenseWork())
        : change != 0;
  }

  /**
   * Runs a sparse task, and then a dense one if it is {@linkplain #needsDenseTask needed} or {@code
   * residual} is 0. Returns an estimate of the residual before the task, and the aggregates of the
   * last dense task.
   *
   * @param localOutboxes the outboxes whose values for this unit are taken without an encoding
   */
  public UnitTotals runTask(
      double[] aggregates, double residual, List<Outbox> localOutboxes, Outbox outbox) {
    runSparseTask(residual, localOutboxes, outbox);
    double localChange =
        localOutboxes.stream().mapToDouble(local -> local.getPendingChange(getIndex())).sum();
    if (residual != 0 && lastAggregates != null && !needsDenseTask(localChange, residual)) {
      return new UnitTotals(getPendingChange() + localChange, lastAggregates, 0);
    }
    VertexState vertices = getState();
    combineSections(inbox.takeSections());
    for (Outbox local : localOutboxes) {
      if (local.getPendingChange(getIndex()) != 0) {
        local.transferSection(getIndex(), getLocalTargets(local), vertices.getInbound());
      }
    }
    program.setAggregates(aggregates);
    lastWork += getDenseWork();
    if (job.getMode() == ExchangeMode.CHANGES) {
      needsExactValues = job.amplifiesCompactError(aggregates);
      return runDenseTask(vertices, residual, outbox);
    }
    double change = sweepVertices(vertices);
    if (change != 0) {
      int _ = vertices.combineFarRows(outbox.createPublisher(getIndex()));
    }
    return createTotals(change);
  }

  private int[] getLocalTargets(Outbox outbox) {
    return outbox.getIndex().listTargets(getIndex()).getTargets();
  }

  /** Takes the urgent changes, and pushes the residuals of the slow vertices. */
  public void runSparseTask(double residual, List<Outbox> localOutboxes, Outbox outbox) {
    lastWork = 0;
    if (job.getMode() != ExchangeMode.CHANGES) {
      return;
    }
    if (!outbox.getIndex().equals(lastIndex) || slowSubgraphMemory.isRevoked()) {
      // The far rows of the slow vertices are positions in one index.
      lastIndex = outbox.getIndex();
      forgetSlowVertices();
    }
    SectionCodec codec = SectionCodec.getThreadInstance();
    for (Section section : inbox.takeUrgentSections()) {
      addUrgentChanges(codec, codec.decodeEntries(section, lists.findTargets(section)));
    }
    for (Outbox local : localOutboxes) {
      addUrgentChanges(codec, local.takeUrgentChanges(getIndex(), codec));
    }
    pushResiduals(residual, outbox);
  }

  private void addUrgentChanges(SectionCodec codec, int count) {
    slowSubgraph.addChanges(codec.getPositions(), codec.getValues(), count, getSparseState());
    lastWork += (long) VERTEX_WORK * count;
  }

  private void pushResiduals(double residual, Outbox outbox) {
    // Without an estimate, the unit's own change keeps the task from pushing negligible residuals.
    double density =
        residual == 0 ? sweepChange / getDenseWork() : job.computeResidualDensity(residual);
    long work = slowSubgraph.pushResiduals(MIN_PUSH_RATIO * density, getSparseState(), outbox);
    lastWork += work;
    remainingChange = sweepChange + slowSubgraph.sumChanges();
  }

  private UnitTotals runDenseTask(VertexState vertices, double residual, Outbox outbox) {
    DenseTask task = new DenseTask(job, block, program, vertices);
    isFrozen = false;
    task.sweepTiles();
    if (task.hasRejectedUpdate()) {
      hasRejectedUpdate = true;
    }
    if (++denseTaskCount >= FIRST_SELECTING_TASK) {
      slowSubgraph =
          task.selectSlowVertices(
              slowSubgraph, slowSubgraphMemory, outbox.getIndex().getRows(getIndex()));
      slowSubgraphMemory.shrinkTo(estimateSlowBytes());
      sweepChange = task.getLastChange();
    } else {
      resetChange(task.getLastChange());
    }
    task.publishChanges(outbox);
    pushResiduals(residual, outbox);
    return createTotals(task.getFirstChange());
  }

  /** Returns the change of the first sweep. */
  private double sweepVertices(VertexState vertices) {
    double firstChange = vertices.sweepVertices();
    double change = firstChange;
    for (int sweep = 1; sweep < SWEEPS_PER_TASK && change != 0; sweep++) {
      change = vertices.sweepVertices();
    }
    if (Double.isNaN(firstChange + change)) {
      ValueChecks.checkValues(job.getJob(), block, getValues());
    }
    resetChange(change);
    return firstChange;
  }

  /**
   * Starts an epoch without totals: forgets what was applied, and publishes the whole contributions
   * as changes or minima. Queued sections stay, so the caller first clears those of earlier epochs.
   * Returns the aggregates.
   */
  public UnitTotals publishValues(Outbox outbox) {
    VertexState vertices = getState();
    vertices.clearInbound();
    lastWork = getDenseWork() / PASSES_PER_TASK;
    int _ = vertices.combineFarRows(outbox.createPublisher(getIndex()));
    resetChange(
        job.getMode() == ExchangeMode.CHANGES
            ? SectionCodec.sumMagnitudes(getValues(), 0, getVertexCount()) + Double.MIN_NORMAL
            : getVertexCount());
    return createTotals(0);
  }

  /**
   * Starts a global round: checks the values, and publishes their totals. Queued sections stay, so
   * the caller first clears those of earlier epochs. Returns the aggregates.
   *
   * @param isExact whether the totals keep every bit, which a job may need after a missed tolerance
   */
  public UnitTotals publishTotals(TotalsOutbox outbox, boolean isExact) {
    ValueChecks.checkValues(job.getJob(), block, getValues());
    VertexState vertices = getState();
    TotalsOutbox.Publisher publisher = outbox.createPublisher(getIndex());
    int farDepth = vertices.combineFarRows(publisher);
    lastWork = getDenseWork() / PASSES_PER_TASK;
    publisher.finishRows(new Rounding(farDepth, 0, allowsCompactValues() && !isExact));
    isFrozen = true;
    return createTotals(0);
  }

  /**
   * Replaces what the unit has received by {@code totals}, and returns the exact residual of the
   * values that {@link #publishTotals} published.
   *
   * @param totals sections that cover every unit of the graph exactly once
   * @param published the reduction of what {@link #publishTotals} returned for all units
   */
  public UnitTotals applyTotals(List<Section> totals, UnitTotals published) {
    VertexState vertices = getState();
    vertices.clearInbound();
    combineSections(totals.stream().sorted(Section.COMBINATION_ORDER).toList());
    program.setAggregates(published.aggregates());
    boolean keepsUpdate =
        job.getJob().getFixedRoundCount() > 0
            && nextValuesMemory.tryResize((long) Double.BYTES * getVertexCount());
    nextValues = keepsUpdate ? new double[getVertexCount()] : null;
    double residual =
        vertices.computeNextValues(
            nextValues != null ? nextValues : Scratch.getDoubles(0, getVertexCount()));
    resetChange(residual);
    lastWork = getDenseWork() / PASSES_PER_TASK;
    Rounding far = Rounding.combineInputs(totals.stream().map(Section::getRounding).toList());
    int farDepth = far.depth() + (job.allowsRepeatedTargets() ? job.getGraph().getUnitCount() : 0);
    int depth = Math.max(Math.max(farDepth, vertices.computeNearDepth()) + 1, published.depth());
    // Only a linear job has compact totals, and its update passes their error on unchanged.
    return new UnitTotals(residual + far.error(), program.aggregate(getValues()), depth);
  }

  /**
   * Updates the values from the totals that {@link #applyTotals} has applied, and publishes
   * nothing. A job with a fixed round count gets one synchronous update.
   */
  public UnitTotals sweepTotals(double[] aggregates) {
    program.setAggregates(aggregates);
    if (job.getJob().getFixedRoundCount() == 0) {
      lastWork =
          remainingChange == 0
              ? getVertexCount()
              : getDenseWork() * SWEEPS_PER_TASK / PASSES_PER_TASK;
      return createTotals(remainingChange == 0 ? 0 : sweepVertices(getState()));
    }
    lastWork = getVertexCount();
    if (nextValues == null) {
      // The budget had no memory for the update, or the unit has moved since it got its totals.
      nextValues = new double[getVertexCount()];
      remainingChange = getState().computeNextValues(nextValues);
      lastWork = getDenseWork() / PASSES_PER_TASK;
    }
    getState().setValues(nextValues);
    discardNextValues();
    return createTotals(remainingChange);
  }

  private void discardNextValues() {
    nextValues = null;
    nextValuesMemory.shrinkTo(0);
  }

  /**
   * Returns this unit's input of a {@link GatheredSystem}, with up to {@code share} of its size.
   * The unit must not change from {@link #applyTotals} until {@link #applyCorrection}.
   */
  public ByteBuffer gatherSlowVertices(double[] aggregates, double share, SourceIndex index) {
    VertexState vertices = getState();
    program.setAggregates(aggregates);
    double[] updatedValues = Scratch.getDoubles(0, getVertexCount());
    resetChange(vertices.computeNextValues(updatedValues));
    VertexSet candidates = GatheredPart.selectCandidates(block, getValues(), updatedValues, share);
    SlowEdges edges =
        SlowEdges.extractEdges(
            block, vertices, candidates, index.getRows(getIndex()), job.getGraph());
    return GatheredPart.create(job.getJob(), program, edges, getValues(), updatedValues).encode();
  }

  /** Applies this unit's output of a {@link GatheredSystem}. A dense task must follow. */
  public void applyCorrection(ByteBuffer encoded) {
    resetChange(remainingChange + Correction.decode(encoded).applyTo(getState(), program));
  }

  public double[] copyValues() {
    return getValues().clone();
  }

  /** Replaces the values, and calls no code of the job. The unit then needs a new epoch. */
  public void setValues(double[] newValues) {
    if (newValues.length != getVertexCount()) {
      throw new IllegalArgumentException(
          "unit %d has %d vertices, but got %d values"
              .formatted(getIndex(), getVertexCount(), newValues.length));
    }
    values = newValues.clone();
    state = null;
    discardNextValues();
    resetChange(remainingChange);
  }

  /** Frees all but the values of a unit that has moved away. */
  public void releaseState() {
    forgetSlowVertices();
    state = null;
    discardNextValues();
  }

  /** Applies the queued sections, and encodes all that a move sends. */
  public ByteBuffer encodeState() {
    applySections();
    FloatFormat format = selectMoveFormat();
    int count = getVertexCount();
    int columnBytes = format.computeByteCount(count);
    byte[] output = new byte[Math.addExact(STATE_HEADER_BYTES + columnBytes, columnBytes)];
    ByteBuffer.wrap(output)
        .putDouble(remainingChange)
        .putInt(denseTaskCount)
        .put((byte) (isFrozen ? 1 : 0))
        .put((byte) (needsExactValues ? 1 : 0))
        .put((byte) (format == FloatFormat.COMPACT ? 1 : 0));
    format.writeValues(getValues(), count, output, STATE_HEADER_BYTES);
    format.writeValues(getState().getInbound(), count, output, STATE_HEADER_BYTES + columnBytes);
    return ByteBuffer.wrap(output);
  }

  /** Continues from another holder's {@link #encodeState} of this epoch. Queued sections stay. */
  public void decodeState(ByteBuffer encoded) {
    byte[] input = new byte[encoded.remaining()];
    encoded.duplicate().get(input);
    ByteBuffer header = ByteBuffer.wrap(input);
    remainingChange = header.getDouble();
    denseTaskCount = header.getInt();
    isFrozen = header.get() != 0;
    needsExactValues = header.get() != 0;
    FloatFormat format = header.get() != 0 ? FloatFormat.COMPACT : FloatFormat.EXACT;
    int count = getVertexCount();
    double[] newValues = new double[count];
    format.readValues(input, STATE_HEADER_BYTES, newValues, count);
    setValues(newValues);
    int inboundOffset = STATE_HEADER_BYTES + format.computeByteCount(count);
    format.readValues(input, inboundOffset, getState().getInbound(), count);
  }

  /** Checks and converts a copy of the values, and adds their ids. Thread-safe. */
  public ResultPart toResultPart(double[] frozenValues) {
    FixedPointJob definition = job.getJob();
    ValueChecks.checkValues(definition, block, frozenValues);
    return new ResultPart.Table(
        definition.getResultName(), block.readIds(), definition.encodeResult(frozenValues));
  }
}
