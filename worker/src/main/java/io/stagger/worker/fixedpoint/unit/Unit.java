package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.worker.dataset.GraphBlock;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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

  private final UnitJob job;
  private final GraphBlock block;
  private final VertexProgram program;
  private final Inbox inbox;

  /** Null until they are used, which on a standby may be never. */
  private double @Nullable [] values;

  private @Nullable VertexState state;

  /** The synchronous update that {@link #applyTotals} has computed for a fixed round count. */
  private double @Nullable [] nextValues;

  private int depth;
  private volatile long lastWork;

  /** Estimates the change of the next sweep, apart from what is queued. */
  private volatile double remainingChange;

  private volatile boolean hasRejectedUpdate;

  Unit(UnitJob job, GraphBlock block, VertexProgram program) {
    this.job = job;
    this.block = block;
    this.program = program;
    inbox = new Inbox(block.getIndex());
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

  GraphBlock getBlock() {
    return block;
  }

  /** Registers the list that a source's sections refer to. Repeating it has no effect. */
  public void addTargetList(TargetList list) {
    inbox.addTargetList(list);
  }

  public boolean hasTargetList(int source) {
    return inbox.hasTargetList(source);
  }

  /** Queues changes or minima for the next task. */
  public void queueSection(Section section) {
    inbox.queueSection(section);
  }

  /** Discards the queued sections, which belong to an earlier epoch. */
  public void clearSections() {
    List<Section> _ = inbox.takeSections();
  }

  /** Returns the cost of a task that visits every edge, in edge equivalents. */
  public long getDenseWork() {
    return getEdgeCount() + (long) VERTEX_WORK * getVertexCount();
  }

  /** Returns the cost of the last method that swept or published, as {@link #getDenseWork} does. */
  public long getLastWork() {
    return lastWork;
  }

  /** Estimates the change of the next task. For minima, 0 means that it would change nothing. */
  public double getPendingChange() {
    return remainingChange + inbox.getQueuedNorm();
  }

  /** Returns whether quantization has led to an update that the job calls invalid. */
  public boolean hasRejectedUpdate() {
    return hasRejectedUpdate;
  }

  private double[] getValues() {
    if (values == null) {
      double[] initialValues = new double[getVertexCount()];
      Arrays.setAll(initialValues, program::getInitialValue);
      values = initialValues;
    }
    return values;
  }

  private VertexState getState() {
    if (state == null) {
      state = new VertexState(job, block, program, getValues());
    }
    return state;
  }

  private UnitTotals createTotals(double residual) {
    return new UnitTotals(residual, program.aggregate(getValues()), depth);
  }

  private void combineSections(List<Section> sections) {
    SectionCodec codec = SectionCodec.getThreadInstance();
    double[] inbound = getState().getInbound();
    for (Section section : sections) {
      int count = codec.decodeEntries(section, inbox.findTargets(section));
      job.getKernel()
          .scatterValues(codec.getValues(), 0, codec.getPositions(), 0, count, inbound, 0);
    }
  }

  /**
   * Receives changes or minima, sweeps, and publishes to {@code outbox}. Returns an estimate of the
   * residual with which the task began, and the new aggregates.
   *
   * @param residual the estimated residual of the whole graph, or 0 if it is unknown
   * @param localOutboxes the outboxes whose values for this unit are taken without an encoding
   */
  public UnitTotals runTask(
      double[] aggregates, double residual, List<Outbox> localOutboxes, Outbox outbox) {
    VertexState vertices = getState();
    combineSections(inbox.takeSections());
    for (Outbox localOutbox : localOutboxes) {
      if (localOutbox.getPendingChange(getIndex()) != 0) {
        int[] targets = inbox.getTargets(localOutbox.getIndex().listTargets(getIndex()));
        localOutbox.transferSection(getIndex(), targets, vertices.getInbound());
      }
    }
    program.setAggregates(aggregates);
    lastWork = getDenseWork();
    return createTotals(
        job.getMode() == ExchangeMode.CHANGES
            ? sweepChanges(vertices, outbox)
            : sweepMinima(vertices, outbox));
  }

  private double sweepChanges(VertexState vertices, Outbox outbox) {
    int vertexCount = getVertexCount();
    double[] contributions = vertices.getContributions();
    double[] changes = Scratch.getDoubles(vertexCount);
    System.arraycopy(contributions, 0, changes, 0, vertexCount);
    double change = sweepVertices(vertices, () -> hasRejectedUpdate = true);
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      changes[vertex] = contributions[vertex] - changes[vertex];
    }
    if (!Double.isFinite(change)) {
      hasRejectedUpdate = true;
    } else if (change != 0) {
      vertices.sumFarRows(changes, createPublisher(outbox));
    }
    return change;
  }

  private double sweepMinima(VertexState vertices, Outbox outbox) {
    double change = sweepVertices(vertices, null);
    if (change != 0) {
      int _ = vertices.combineFarRows(createPublisher(outbox));
    }
    return change;
  }

  /** Returns the change of the first sweep. */
  private double sweepVertices(VertexState vertices, @Nullable Runnable onInvalid) {
    double firstChange = vertices.sweepVertices(onInvalid);
    double change = firstChange;
    for (int sweep = 1; sweep < SWEEPS_PER_TASK && change != 0; sweep++) {
      change = vertices.sweepVertices(onInvalid);
    }
    if (Double.isNaN(firstChange + change)) {
      ValueChecks.checkValues(job.getJob(), block, getValues());
    }
    remainingChange = change;
    return firstChange;
  }

  private VertexState.RowConsumer createPublisher(Outbox outbox) {
    SourceIndex.Rows rows = outbox.getIndex().getRows(getIndex());
    return (firstRow, rowValues, count) -> outbox.addRows(rows, firstRow, rowValues, count);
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
    if (job.getMode() == ExchangeMode.CHANGES) {
      vertices.sumFarRows(vertices.getContributions(), createPublisher(outbox));
      remainingChange = Arrays.stream(getValues()).map(Math::abs).sum() + Double.MIN_NORMAL;
    } else {
      int _ = vertices.combineFarRows(createPublisher(outbox));
      remainingChange = getVertexCount();
    }
    return createTotals(0);
  }

  /**
   * Starts a global round: checks the values, and publishes their totals. Queued sections stay, so
   * the caller first clears those of earlier epochs. Returns the aggregates.
   */
  public UnitTotals publishTotals(TotalsOutbox outbox) {
    ValueChecks.checkValues(job.getJob(), block, getValues());
    VertexState vertices = getState();
    double[] rows = new double[block.getFarRowCount()];
    int farDepth =
        vertices.combineFarRows(
            (firstRow, rowValues, count) -> System.arraycopy(rowValues, 0, rows, firstRow, count));
    depth = Math.max(farDepth, vertices.computeNearDepth());
    lastWork = getDenseWork() / PASSES_PER_TASK;
    outbox.setRows(getIndex(), rows);
    return createTotals(0);
  }

  /**
   * Replaces what the unit has received by {@code totals}, and returns the exact residual of the
   * values that {@link #publishTotals} published.
   *
   * @param totals sections that cover every unit of the graph exactly once
   * @param aggregates the reduction of what {@link #publishTotals} returned for all units
   */
  public UnitTotals applyTotals(List<Section> totals, double[] aggregates) {
    VertexState vertices = getState();
    vertices.clearInbound();
    combineSections(totals.stream().sorted(Section.COMBINATION_ORDER).toList());
    program.setAggregates(aggregates);
    double[] updated = new double[getVertexCount()];
    double residual = vertices.computeNextValues(updated);
    nextValues = job.getJob().getFixedRoundCount() > 0 ? updated : null;
    remainingChange = residual;
    lastWork = getDenseWork() / PASSES_PER_TASK;
    return createTotals(residual);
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
      return createTotals(remainingChange == 0 ? 0 : sweepVertices(getState(), null));
    }
    lastWork = getVertexCount();
    if (nextValues == null) {
      // The unit has moved here since it got its totals.
      nextValues = new double[getVertexCount()];
      remainingChange = getState().computeNextValues(nextValues);
      lastWork = getDenseWork() / PASSES_PER_TASK;
    }
    getState().setValues(nextValues);
    nextValues = null;
    return createTotals(remainingChange);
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
    nextValues = null;
  }

  /** Frees all but the values of a unit that has moved away. */
  public void releaseState() {
    state = null;
    nextValues = null;
    inbox.releaseDecodedLists();
  }

  /** Encodes all that a move sends. Queued sections are not part of it. */
  public ByteBuffer encodeState() {
    ByteBuffer output =
        ByteBuffer.allocate(Math.multiplyExact(Double.BYTES, 2 * getVertexCount() + 2))
            .order(ByteOrder.LITTLE_ENDIAN);
    output
        .asDoubleBuffer()
        .put(remainingChange)
        .put(depth)
        .put(getValues())
        .put(getState().getInbound());
    return output;
  }

  /** Continues from another holder's {@link #encodeState} of this epoch. Queued sections stay. */
  public void decodeState(ByteBuffer encoded) {
    var input = encoded.duplicate().order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer();
    double[] newValues = new double[getVertexCount()];
    remainingChange = input.get();
    depth = (int) input.get();
    input.get(newValues);
    setValues(newValues);
    input.get(getState().getInbound());
  }

  /** Checks and converts a copy of the values, for a checkpoint. Thread-safe. */
  public ResultValues encodeValues(double[] frozenValues) {
    ValueChecks.checkValues(job.getJob(), block, frozenValues);
    return job.getJob().encodeResult(frozenValues);
  }

  /** As {@link #encodeValues}, with the ids that a final result needs. */
  public ResultPart toResultPart(double[] frozenValues) {
    return new ResultPart.Table(
        job.getJob().getResultName(), block.readIds(), encodeValues(frozenValues));
  }
}
