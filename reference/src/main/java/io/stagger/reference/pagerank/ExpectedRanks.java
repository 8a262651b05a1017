package io.stagger.reference.pagerank;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** Ranks with a known error bound, against which results are compared. Not thread-safe. */
public final class ExpectedRanks {
  /**
   * The outcome of a comparison.
   *
   * @param match whether every vertex appears once, and {@code l1Distance} exceeds neither {@code
   *     tolerance} nor {@code reportedErrorBound} by more than {@code referenceErrorBound}
   * @param extraRowCount rows with an unknown or repeated id
   */
  public record Report(
      boolean match,
      long vertexCount,
      long missingVertexCount,
      long extraRowCount,
      double l1Distance,
      double tolerance,
      double reportedErrorBound,
      double referenceErrorBound) {}

  private final VertexIndex index;
  private final double[] ranks;
  private final double errorBound;

  ExpectedRanks(VertexIndex index, double[] ranks, double errorBound) {
    this.index = index;
    this.ranks = ranks;
    this.errorBound = errorBound;
  }

  /** Reads the result of another job, for graphs that are too large for the reference. */
  public static ExpectedRanks readRanks(List<InputFile> rankFiles, double errorBound) {
    var index = new VertexIndex(rankFiles, RowShape.VERTEX_VALUE, ReadOptions.DEFAULT);
    var ranks = new DoubleArrayList();
    index.readRows(
        rankFiles, RowShape.VERTEX_VALUE, ReadOptions.DEFAULT, (_, _, rank) -> ranks.add(rank));
    return new ExpectedRanks(index, ranks.toDoubleArray(), errorBound);
  }

  public Report verifyResult(
      List<InputFile> rankFiles, double tolerance, double reportedErrorBound) {
    BitSet found = new BitSet();
    DoubleSummaryStatistics differences = new DoubleSummaryStatistics();
    index.readRows(
        rankFiles,
        RowShape.VERTEX_VALUE,
        ReadOptions.DEFAULT,
        (vertex, _, rank) -> {
          found.set(vertex, vertex < ranks.length);
          differences.accept(Math.abs(rank - (vertex < ranks.length ? ranks[vertex] : 0)));
        });
    long missingVertexCount = (long) ranks.length - found.cardinality();
    long extraRowCount = differences.getCount() - found.cardinality();
    double distance = differences.getSum();
    return new Report(
        missingVertexCount == 0
            && extraRowCount == 0
            && distance - errorBound <= Math.min(tolerance, reportedErrorBound),
        ranks.length,
        missingVertexCount,
        extraRowCount,
        distance,
        tolerance,
        reportedErrorBound,
        errorBound);
  }
}
