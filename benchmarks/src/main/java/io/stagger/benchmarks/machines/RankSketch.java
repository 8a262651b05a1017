package io.stagger.benchmarks.machines;

import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A small linear summary of {@code id rank} rows. The sketches of disjoint parts add up to the
 * sketch of the whole, however the rows are divided.
 *
 * <p>Each projection weights a rank by a Cauchy variate seeded with its id. The Cauchy distribution
 * is 1-stable, so the median absolute difference of two results' projections estimates their L1
 * distance, with a standard error of about 14%.
 *
 * @param idChecksum the sum of the ids' hashes
 */
record RankSketch(long rowCount, long idChecksum, double[] projections) {
  private static final int PROJECTION_COUNT = 127;
  static final RankSketch EMPTY = new RankSketch(0, 0, new double[PROJECTION_COUNT]);

  /** Reads a file whose ids are integers. */
  static RankSketch readFile(InputFile file) {
    long rowCount = 0;
    long idChecksum = 0;
    double[] projections = new double[PROJECTION_COUNT];
    EdgeBatch batch = new EdgeBatch();
    try (EdgeReader reader =
        EdgeReader.open(
            FileSplit.of(file), RowShape.VERTEX_VALUE, IdType.INTEGER, ReadOptions.DEFAULT)) {
      while (reader.read(batch)) {
        rowCount += batch.count;
        for (int row = 0; row < batch.count; row++) {
          SplittableRandom random = new SplittableRandom(batch.sources[row]).split();
          idChecksum += random.nextLong();
          for (int index = 0; index < PROJECTION_COUNT; index++) {
            projections[index] += batch.values[row] * random.nextGaussian() / random.nextGaussian();
          }
        }
      }
    }
    return new RankSketch(rowCount, idChecksum, projections);
  }

  RankSketch addSketch(RankSketch other) {
    double[] sums = new double[PROJECTION_COUNT];
    Arrays.setAll(sums, index -> projections[index] + other.projections[index]);
    return new RankSketch(rowCount + other.rowCount, idChecksum + other.idChecksum, sums);
  }

  double estimateL1Distance(RankSketch other) {
    double[] differences = new double[PROJECTION_COUNT];
    Arrays.setAll(differences, index -> Math.abs(projections[index] - other.projections[index]));
    Arrays.sort(differences);
    return differences[PROJECTION_COUNT / 2];
  }
}
