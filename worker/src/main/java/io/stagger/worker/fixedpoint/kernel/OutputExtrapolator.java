package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Replaces outputs that feed a cycle by their predicted limits. The slowest errors circulate in
 * closed cycles across partitions, and otherwise shrink by one hop a round.
 *
 * <p>It needs no global sum and no lockstep. An output that fits no {@link FeedbackSequence} is
 * left alone, and a wrong limit is only a stale contribution that the next change replaces.
 * Snapshots recompute every output.
 */
final class OutputExtrapolator {
  /** Bands that change by this many times the change per edge are tracked, so few are. */
  private static final double TRACKING_THRESHOLD = 300;

  /** A change below this share of the tracking threshold is noise from the other rows. */
  private static final double NOISE_SHARE = 0.3;

  private static final int MAX_IDLE_ROUNDS = 8;

  /** Extrapolation has no convergence guarantee, so it ends after this many rounds. */
  private static final int MAX_ROUNDS = 200;

  private final Contributions outputs;

  /**
   * Every cycle has an edge to a later partition. Tracking only those keeps the two sides of a
   * cycle from both correcting one error.
   */
  private final int firstTrackedRow;

  private final BitSet trackedRows = new BitSet();
  private List<TrackedOutput> trackedOutputs = new ArrayList<>();
  private long roundCount;

  OutputExtrapolator(Contributions outputs, int firstVertex) {
    this.outputs = outputs;
    firstTrackedRow = outputs.findLowerBound(firstVertex);
  }

  /**
   * Follows a pass that recomputed the outputs of {@code set}. Returns the total distance of the
   * limits from the true outputs, which is residual that no sweep sees.
   *
   * @param changePerEdge the change of an ordinary row, or infinity to predict no further limit
   */
  double extrapolateOutputs(BandSet set, double changePerEdge) {
    double threshold =
        ++roundCount > MAX_ROUNDS ? Double.POSITIVE_INFINITY : TRACKING_THRESHOLD * changePerEdge;
    BitSet changedRows = findChangedRows(set, threshold);
    for (int row = changedRows.nextSetBit(firstTrackedRow);
        row >= 0;
        row = changedRows.nextSetBit(row + 1)) {
      if (!trackedRows.get(row)) {
        trackRow(row);
      }
    }
    List<TrackedOutput> retainedOutputs = new ArrayList<>();
    double distance = 0;
    for (TrackedOutput output : trackedOutputs) {
      output.idleRounds = changedRows.get(output.row) ? 0 : output.idleRounds + 1;
      double outputDistance = publishLimit(output, NOISE_SHARE * threshold);
      distance += outputDistance;
      if (output.idleRounds <= MAX_IDLE_ROUNDS || outputDistance > 0) {
        retainedOutputs.add(output);
      } else {
        trackedRows.clear(output.row);
      }
    }
    trackedOutputs = retainedOutputs;
    return distance;
  }

  void writeState(ColumnWriter writer) {
    writer.writeLong(roundCount).writeInt(trackedOutputs.size());
    for (TrackedOutput output : trackedOutputs) {
      output.sequence.writeState(writer.writeInt(output.row).writeInt(output.idleRounds));
    }
  }

  /** Reads the result of {@link #writeState}, and replaces the outputs by its limits. */
  void readState(ColumnReader reader) {
    roundCount = reader.readLong();
    trackedRows.clear();
    trackedOutputs.clear();
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      TrackedOutput output = trackRow(reader.readInt());
      output.idleRounds = reader.readInt();
      output.sequence.readState(reader);
      if (output.sequence.getDistance() > 0) {
        setOutput(output.row, output.sequence.getPublishedValue());
      }
    }
  }

  private TrackedOutput trackRow(int row) {
    trackedRows.set(row);
    trackedOutputs.add(new TrackedOutput(row));
    return trackedOutputs.getLast();
  }

  private static BitSet findChangedRows(BandSet set, double threshold) {
    BitSet rows = new BitSet();
    float[] changes = set.changes();
    for (int index = 0; index < changes.length; index++) {
      if (changes[index] > threshold) {
        set.matrix().forEachRow(set.bands()[index], rows::set);
      }
    }
    return rows;
  }

  private double publishLimit(TrackedOutput output, double noise) {
    setOutput(output.row, output.sequence.predictLimit(outputs.getValues()[output.row], noise));
    return output.sequence.getDistance();
  }

  private void setOutput(int row, double value) {
    if (value != outputs.getValues()[row]) {
      outputs.getValues()[row] = value;
      outputs.markChanged(row);
    }
  }

  private static final class TrackedOutput {
    final int row;
    final FeedbackSequence sequence = new FeedbackSequence();
    int idleRounds;

    TrackedOutput(int row) {
      this.row = row;
    }
  }
}
