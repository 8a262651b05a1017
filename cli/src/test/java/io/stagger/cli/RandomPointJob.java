package io.stagger.cli;

import static io.stagger.cli.RandomJob.chooseOne;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.result.ElementType;
import io.stagger.formats.npy.NpyArray;
import io.stagger.formats.npy.NpyHeader;
import io.stagger.reference.kmeans.LloydReference;
import io.stagger.reference.kmeans.ReferenceMetric;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A job of {@code kmeans} or {@code assign}, whose memory is mostly its model, its points or both.
 */
final class RandomPointJob implements RandomJob {
  /** The reference multiplies about this many values in each round. */
  private static final double MAX_PRODUCT_COUNT = 1e10;

  private static final int CHECKED_LABEL_COUNT = 300;
  private static final String INIT_OPTION = " --init @centroids.npy";

  private enum Shape {
    GAUSSIAN,
    /** Half of the rows have -9999 in one column. */
    NO_DATA_VALUE,
    /** The norms span many powers of two, so the sums have several limbs. */
    HEAVY_TAILED,
    REPEATED_ROWS
  }

  private final boolean isAssignment;
  private final RandomGenerator random;
  private final Shape shape;
  private final int dimensionCount;
  private final int clusterCount;
  private final int pointCount;
  private final ReferenceMetric metric;
  private final String options;
  private float[] points = new float[0];
  private float[] centroids = new float[0];

  RandomPointJob(boolean isAssignment, RandomGenerator random, double scale) {
    this.isAssignment = isAssignment;
    this.random = random;
    shape = chooseOne(random, List.of(Shape.values()));
    dimensionCount = chooseOne(random, List.of(2, 16, 200, 768));
    boolean hasLargeModel = dimensionCount > 16 || random.nextBoolean();
    double modelBytes = scale * random.nextDouble(50e6, 110e6);
    double maxProductCount = (isAssignment ? 4 : 1) * scale * scale * MAX_PRODUCT_COUNT;
    clusterCount =
        hasLargeModel
            ? (int)
                Math.min(
                    modelBytes / (1500 + 50 * dimensionCount),
                    Math.sqrt(maxProductCount / dimensionCount))
            : random.nextInt(2, 100);
    pointCount =
        (int)
            Math.max(
                clusterCount,
                Math.min(
                    scale * random.nextDouble(3e6, 5e6),
                    maxProductCount / clusterCount / dimensionCount));
    metric = chooseOne(random, List.of(ReferenceMetric.values()));
    boolean isSampled = !isAssignment && random.nextInt(3) == 0;
    options =
        (metric == ReferenceMetric.COSINE ? " --metric cosine" : "")
            + (random.nextBoolean() ? " --distances" : "")
            + (isSampled
                ? " --sample-per-cluster " + Math.max(1, pointCount / clusterCount * 9 / 10)
                : "")
            + (!isAssignment && random.nextBoolean() ? INIT_OPTION : "");
  }

  @Override
  public String writeInputs(Path directory) throws IOException {
    points = writeRows(directory.resolve("points.npy"), pointCount);
    centroids = writeRows(directory.resolve("centroids.npy"), clusterCount);
    return (isAssignment
            ? "assign --centroids @centroids.npy"
            : "kmeans --max-rounds 3 --k " + clusterCount)
        + " --input @points.npy"
        + options;
  }

  @Override
  public void verifyResult(Path directory) throws IOException {
    if (!isAssignment) {
      CommandResult.runCommand(
              directory,
              "verify kmeans --input @points.npy --result @result"
                  + (options.contains(INIT_OPTION) ? INIT_OPTION : ""))
          .requireSuccess();
      return;
    }
    int[] labels = NpyArray.read(directory.resolve("result/assignments.npy")).values().toIntArray();
    int[] rows = random.ints(CHECKED_LABEL_COUNT, 0, pointCount).toArray();
    float[][] model = new float[clusterCount][];
    Arrays.setAll(model, row -> copyRow(centroids, row));
    float[][] checked =
        Arrays.stream(rows).mapToObj(row -> copyRow(points, row)).toArray(float[][]::new);
    assertThat(labels.length).isEqualTo(pointCount);
    assertThat(Arrays.stream(rows).map(row -> labels[row]).toArray())
        .isEqualTo(
            LloydReference.computeClustering(
                    metric.prepareRows(checked), metric.prepareRows(model), 0)
                .labels());
  }

  @Override
  public String toString() {
    return "%s on %d x %d points (%s) with k = %d%s"
        .formatted(
            isAssignment ? "assign" : "kmeans",
            pointCount,
            dimensionCount,
            shape,
            clusterCount,
            options);
  }

  private float[] copyRow(float[] values, int row) {
    return Arrays.copyOfRange(values, row * dimensionCount, (row + 1) * dimensionCount);
  }

  private float[] writeRows(Path file, int rowCount) throws IOException {
    float[] values = new float[rowCount * dimensionCount];
    for (int offset = 0; offset < values.length; offset += dimensionCount) {
      double norm = shape == Shape.HEAVY_TAILED ? Math.exp(4 * random.nextGaussian()) : 1;
      for (int index = offset; index < offset + dimensionCount; index++) {
        values[index] = (float) (norm * random.nextGaussian());
      }
      if (shape == Shape.NO_DATA_VALUE && random.nextBoolean()) {
        values[offset] = -9999;
      } else if (shape == Shape.REPEATED_ROWS && random.nextInt(3) > 0) {
        System.arraycopy(values, 0, values, offset, dimensionCount);
      }
    }
    ByteBuffer content = ByteBuffer.allocate(NpyHeader.ENCODED_BYTES + values.length * Float.BYTES);
    content.put(NpyHeader.encode(ElementType.FLOAT32, rowCount, dimensionCount));
    content.order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().put(values);
    Files.write(file, content.array());
    return values;
  }
}
