package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;

/**
 * What a partition publishes: its contributions to other partitions' vertices, and its aggregates.
 * Methods that return a long return their work, in units of the time for one edge.
 */
final class PartitionOutputs {
  // See journal/pagerank-sweeps.md for the constants.

  /** Outliers hardly count in the change, or their quantization noise would disturb all rows. */
  private static final double OUTLIER_WEIGHT = 0.005;

  private static final double MEAN_OVER_TYPICAL_CHANGE = 3;

  private final VertexState vertices;
  private final BandSet bands;
  private final Contributions contributions;
  private final OutputExtrapolator extrapolator;

  private double[] aggregates = new double[0];
  private boolean stale = true;
  private double change = Double.NaN;
  private double typicalChange;

  /** {@code matrix} has a row for each of the {@code targets}. */
  PartitionOutputs(VertexState vertices, EdgeMatrix matrix, int[] targets, int firstVertex) {
    this.vertices = vertices;
    bands = BandSet.ofAll(matrix);
    contributions = new Contributions(targets, new double[targets.length]);
    extrapolator = new OutputExtrapolator(contributions, firstVertex);
  }

  BandSet getBands() {
    return bands;
  }

  Contributions getContributions() {
    return contributions;
  }

  double[] getAggregates() {
    return aggregates;
  }

  /** Returns the last total change, with a low weight for outliers, or at first the magnitude. */
  double getChange() {
    return change;
  }

  /** Returns the total change in the last {@link #recomputeAllRows}, without outliers. */
  double getTypicalChange() {
    return typicalChange;
  }

  /** Records that the outputs may differ from those of the vertex values. */
  void markStale() {
    stale = true;
  }

  /** Computes the outputs, unless a round or an earlier call has. */
  long initializeRows() {
    return Double.isNaN(change) ? resetRows() : 0;
  }

  /** Computes the outputs of values that no round of this object has produced. */
  long resetRows() {
    long work = refreshRows();
    change = bands.sumChanges();
    return work;
  }

  /** Makes the contributions and the aggregates exact for the current vertex values. */
  long refreshRows() {
    if (!stale) {
      return 0;
    }
    stale = false;
    aggregates = vertices.program.aggregate(vertices.values);
    vertices.combineRows(bands, contributions.getValues());
    contributions.markAllChanged();
    return bands.work();
  }

  /** Recomputes the contributions and the aggregates, and measures the change. */
  long recomputeAllRows() {
    markStale();
    long work = refreshRows();
    double totalChange = bands.sumChanges();
    typicalChange =
        Math.min(
            totalChange,
            MEAN_OVER_TYPICAL_CHANGE * bands.estimateTypicalChange() * (double) bands.work());
    change = typicalChange + OUTLIER_WEIGHT * totalChange;
    return work;
  }

  /** Recomputes only the contributions of {@code outliers}. */
  long recomputeRows(BandSet outliers) {
    markStale();
    vertices.combineRows(outliers, contributions.getValues());
    if (contributions.canLogChanges(outliers.bands().length)) {
      outliers.forEachRow(contributions::markChanged);
    } else {
      contributions.markAllChanged();
    }
    change = typicalChange + OUTLIER_WEIGHT * outliers.sumChanges();
    return outliers.work();
  }

  void writeHistory(ColumnWriter writer) {
    extrapolator.writeState(writer);
  }

  /** Replaces outputs by the limits that {@link #writeHistory} wrote. */
  void readHistory(ColumnReader reader) {
    markStale();
    extrapolator.readState(reader);
  }

  /** See {@link OutputExtrapolator#extrapolateOutputs}. */
  double extrapolateRows(BandSet recomputed, double changePerEdge) {
    markStale();
    return extrapolator.extrapolateOutputs(recomputed, changePerEdge);
  }
}
