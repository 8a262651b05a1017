package io.stagger.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.kernel.BlockScorer;
import io.stagger.algorithms.kmeans.kernel.CenteredPoint;
import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
import io.stagger.algorithms.kmeans.kernel.ScalarDistanceKernel;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import io.stagger.algorithms.kmeans.kernel.ScorerSelector;
import io.stagger.generator.points.PointShape;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DistanceKernelTest {
  private static final int COUNT = 32;
  private static final DistanceKernel KERNEL = DistanceKernel.createPreferred();

  /** The margin must also be small, or data far from the origin would exclude no column. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 15, 16, 17, 127, 128, 769})
  void floatScoresAreSlightlyBelowReferenceDistance(int dimensionCount) {
    float[][] points =
        KMeansFixture.generate(PointShape.FAR_FROM_ORIGIN, COUNT, dimensionCount).points();
    for (DistanceKernel kernel : List.of(KERNEL, new ScalarDistanceKernel())) {
      assertScoreErrors(points, kernel, kernel.createFloatScorer(dimensionCount), 1e-3);
    }
  }

  @ParameterizedTest
  @CsvSource({"24, 0.03", "25, 0.03", "47, 0.03", "128, 0.04", "769, 0.11", "1024, 0.14"})
  void packedScoresAreSlightlyBelowReferenceDistance(int dimensionCount, double maxError) {
    float[][] points =
        KMeansFixture.generate(PointShape.FAR_FROM_ORIGIN, COUNT, dimensionCount).points();
    assertScoreErrors(points, KERNEL, KERNEL.createPackedScorer(dimensionCount), maxError);
  }

  /**
   * Points that are constant within each third of the dimensions have rounding errors parallel to
   * each other, and reach the largest dot products and sums.
   */
  @ParameterizedTest
  @ValueSource(ints = {24, 96, 128, 768, 1024})
  void packedScoresAreLowerBoundsWhenAllRoundingErrorsAlign(int dimensionCount) {
    Random random = new Random(dimensionCount);
    int length = Math.ceilDiv(dimensionCount, 3);
    for (int trial = 0; trial < 40; trial++) {
      float[][] points = new float[COUNT][dimensionCount];
      for (int row = 0; row < COUNT; row += 2) {
        for (int first = 0; first < dimensionCount; first += length) {
          float value = random.nextInt(3) == 0 ? 0 : random.nextFloat(-1, 1);
          Arrays.fill(points[row], first, Math.min(dimensionCount, first + length), value);
          Arrays.fill(points[row + 1], first, Math.min(dimensionCount, first + length), -value);
        }
      }
      assertScoreErrors(points, KERNEL, KERNEL.createPackedScorer(dimensionCount), dimensionCount);
    }
  }

  @Test
  void selectorUsesFloatScoresForSomeTilesAfterManyRejectedCandidates() {
    ScorerSelector selector = new ScorerSelector(KERNEL, 128);
    assertThat(selector.chooseScorer(2000)).isNotEqualTo(selector.getFloatScorer());
    selector.recordScores(16);
    selector.recordRejectedCandidate();

    List<BlockScorer> scorers =
        Stream.generate(() -> selector.chooseScorer(2000)).limit(100).toList();

    assertThat(scorers.getFirst()).isEqualTo(selector.getFloatScorer());
    assertThat(scorers.getLast()).isNotEqualTo(selector.getFloatScorer());
  }

  /** Scores each of {@code points} against all of them. */
  private static void assertScoreErrors(
      float[][] points, DistanceKernel kernel, BlockScorer scorer, double maxError) {
    CentroidIndex index = KMeansFixture.createIndex(points, kernel);
    long[][] rows = new long[1][scorer.getRowLength()];
    ScoreBatch batch = new ScoreBatch();
    batch.reserveRows(1);
    batch.rowCount = 1;
    batch.panelCount = 1;
    DoubleSummaryStatistics errors = new DoubleSummaryStatistics();
    for (float[] point : points) {
      CenteredPoint centered = new CenteredPoint(point.length);
      index.centerPoint(point, 0, centered);
      scorer.encodeRow(centered, rows[0]);
      for (int column = 0; column < points.length; column++) {
        int offset = column % ScoreBatch.COLUMN_COUNT;
        if (offset == 0) {
          batch.computeScores(scorer, rows, index.getBlocks(scorer), column);
        }
        int centroid = index.groups.getCentroid(column);
        if (!index.centroids.isDuplicate(centroid)) {
          errors.accept(
              index.centroids.computeSquaredDistance(centroid, point)
                  - Float.intBitsToFloat(batch.scoreBits[offset]));
        }
      }
    }
    assertThat(errors.getMin()).isPositive();
    assertThat(errors.getMax()).isLessThan(maxError);
  }
}
