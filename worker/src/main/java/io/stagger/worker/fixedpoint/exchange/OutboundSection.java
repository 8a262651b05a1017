package io.stagger.worker.fixedpoint.exchange;

import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.fixedpoint.codec.VersionEncoder;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.fixedpoint.kernel.RangeCombiner;
import java.util.Arrays;
import java.util.List;

/**
 * The part of a stream that has one {@link SectionKey}. It keeps its targets and values when its
 * inputs change, so the receiver then gets only the added targets and the changed values.
 */
final class OutboundSection {
  private static final int WORK_PER_VALUE = 8;

  /** Unchanged values are refined once the step is this many times smaller than they had. */
  private static final int REFINEMENT_RATIO = 4;

  private final Kernel kernel;
  private final VertexRange range;

  /** A copy of the receiver's vector. */
  private Contributions sent;

  private RangeCombiner combiner;

  /** The index in {@link #sent} of each entry of {@link #combiner}. */
  private int[] slots = new int[0];

  /** The greatest step with which a current value was sent. */
  private double coarsestStep;

  /** {@code sent} is what the receiver has for {@code range} from earlier sections. */
  OutboundSection(Kernel kernel, VertexRange range, Contributions sent) {
    this.sent = sent;
    this.kernel = kernel;
    this.range = range;
    combiner = createCombiner(List.of());
  }

  /** Switches to {@code inputs}, and writes how the receiver must change its targets. */
  long writeLayout(List<Contributions> inputs, ColumnWriter writer) {
    RangeCombiner next = createCombiner(inputs);
    if (next.hasSameEntries(combiner)) {
      writer.writeBoolean(getTargetCount() > 0).writeInts(new int[0]);
      return 0;
    }
    combiner = next;
    slots = next.listEntryTargets();
    TargetSet targets = new TargetSet(range);
    targets.addAll(slots);
    // A target without contributions costs time in every round, so a shrunken section restarts.
    boolean kept = getTargetCount() > 0 && targets.countTargets() > getTargetCount() / 3 * 2;
    if (!kept) {
      sent = Contributions.createEmpty();
    }
    targets.addAll(sent.getTargets());
    targets.replaceByRank(slots);
    targets.removeAll(sent.getTargets());
    int[] addedTargets = targets.toArray();
    sent = sent.addTargets(addedTargets);
    writer.writeBoolean(kept).writeInts(addedTargets);
    return next.getFullWork() + (long) WORK_PER_VALUE * addedTargets.length;
  }

  long writeVersion(VersionEncoder encoder, double step) {
    int[] changedTargets = combiner.pollChangedTargets();
    if (changedTargets == null || REFINEMENT_RATIO * step < coarsestStep) {
      coarsestStep = step;
      writeCombination(combiner, sent.getValues(), encoder);
      return getFullWork();
    }
    int[] indexes = new int[changedTargets.length];
    double[] values = new double[changedTargets.length];
    for (int i = 0; i < changedTargets.length; i++) {
      indexes[i] = sent.findLowerBound(changedTargets[i]);
      values[i] = combiner.combineTarget(changedTargets[i]);
      coarsestStep = Math.max(coarsestStep, step);
    }
    encoder.writeChanges(indexes, values, sent.getValues());
    return combiner.getWork(changedTargets.length);
  }

  /** Writes {@code inputs} against the last version, which remains the stream's state. */
  long writeFrozen(List<Contributions> inputs, VersionEncoder encoder) {
    double[] frozen = sent.getValues().clone();
    writeCombination(createCombiner(inputs), frozen, encoder);
    encoder.writeChecksum(frozen);
    return getFullWork();
  }

  Contributions getSent() {
    return sent;
  }

  int getTargetCount() {
    return sent.getTargets().length;
  }

  private long getFullWork() {
    return combiner.getFullWork() + (long) WORK_PER_VALUE * getTargetCount();
  }

  private RangeCombiner createCombiner(List<Contributions> inputs) {
    return new RangeCombiner(kernel, inputs, range.first(), range.end());
  }

  private void writeCombination(RangeCombiner inputs, double[] previous, VersionEncoder encoder) {
    double[] combined = kernel.getScratch().acquireArray(previous.length);
    Arrays.fill(combined, 0, previous.length, kernel.getJob().getIdentity());
    inputs.combineBySlot(slots, combined);
    encoder.writeVector(combined, previous);
    kernel.getScratch().releaseArray(combined);
  }
}
