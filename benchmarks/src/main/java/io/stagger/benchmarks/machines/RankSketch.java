package io.stagger.benchmarks.machines;

import io.stagger.formats.file.InputFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.regex.Pattern;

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
  private static final Pattern INTEGER_ID = Pattern.compile("-?\\d+");
  static final RankSketch EMPTY = new RankSketch(0, 0, new double[PROJECTION_COUNT]);

  static RankSketch readFile(InputFile file) {
    long rowCount = 0;
    long idChecksum = 0;
    double[] projections = new double[PROJECTION_COUNT];
    try (BufferedReader reader = Files.newBufferedReader(Path.of(file.name()))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        int separator = line.lastIndexOf('\t');
        double rank = Double.parseDouble(line.substring(separator + 1));
        SplittableRandom random =
            new SplittableRandom(computeSeed(line.substring(0, separator))).split();
        rowCount++;
        idChecksum += random.nextLong();
        for (int index = 0; index < PROJECTION_COUNT; index++) {
          projections[index] += rank * random.nextGaussian() / random.nextGaussian();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new RankSketch(rowCount, idChecksum, projections);
  }

  private static long computeSeed(String id) {
    return INTEGER_ID.matcher(id).matches()
        ? new BigInteger(id).longValue()
        : UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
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
