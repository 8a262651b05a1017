package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.exact.SequentialRunner;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.generator.points.PointSampler;
import io.stagger.generator.points.PointShape;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Points in memory, and the forms in which jobs take them. */
record KMeansFixture(float[][] points) {
  static KMeansFixture generate(PointShape shape, int pointCount, int dimensionCount) {
    PointSampler sampler = new PointSampler(shape, dimensionCount, 7);
    float[][] points = new float[pointCount][];
    Arrays.setAll(points, row -> sampler.sampleRows(row, 1));
    return new KMeansFixture(points);
  }

  PointDataset getDataset() {
    return new PointDataset(
        points.length,
        points[0].length,
        Arrays.stream(points)
            .map(point -> ExponentRange.of(point, 0, point.length))
            .reduce(ExponentRange.EMPTY, ExponentRange::union),
        Arrays.stream(points).allMatch(KMeansFixture::isFloat16));
  }

  private static boolean isFloat16(float[] point) {
    return IntStream.range(0, point.length)
        .allMatch(
            index -> Float.float16ToFloat(Float.floatToFloat16(point[index])) == point[index]);
  }

  List<PointPartition> splitPoints(int rowsPerPartition) {
    List<PointPartition> partitions = new ArrayList<>();
    for (int first = 0; first < points.length; first += rowsPerPartition) {
      float[][] rows =
          Arrays.copyOfRange(points, first, Math.min(points.length, first + rowsPerPartition));
      partitions.add(
          new PointPartition(
              first, rows.length, rows[0].length, MemorySegment.ofBuffer(toBytes(rows))));
    }
    return partitions;
  }

  SequentialRunner<?> createRunner(JobParameters parameters, int rowsPerPartition) {
    return new SequentialRunner<>(
        new KMeans().createJob(parameters, getDataset()), splitPoints(rowsPerPartition));
  }

  /** Runs one round with new mappers, and returns the next model. */
  KMeansModel runRound(KMeansJob job, KMeansModel model, int rowsPerPartition) {
    RowTable total = new RowTable();
    for (PointPartition partition : splitPoints(rowsPerPartition)) {
      PartitionMapper<KMeansModel> mapper = job.createMapper(partition);
      mapper.map(model);
      mapper.combine(total);
    }
    return job.reduceGlobal(model, total);
  }

  static JobParameters createSeededParameters(int clusterCount, int maxRounds, long seed) {
    return new JobParameters(
        Map.of("k", "" + clusterCount, "max-rounds", "" + maxRounds, "seed", "" + seed), Map.of());
  }

  static JobParameters createParameters(float[][] initialCentroids, int maxRounds) {
    return new JobParameters(
        Map.of("k", "" + initialCentroids.length, "max-rounds", "" + maxRounds),
        Map.of("init", toBytes(initialCentroids)));
  }

  static Centroids createCentroids(float[][] rows) {
    float[] values = new float[rows.length * rows[0].length];
    KMeansFixture.toBytes(rows).asFloatBuffer().get(values);
    return new Centroids(values, rows[0].length);
  }

  static ByteBuffer toBytes(float[][] rows) {
    ByteBuffer bytes = ByteBuffer.allocate(rows.length * rows[0].length * Float.BYTES);
    FloatBuffer floats = bytes.order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
    Arrays.stream(rows).forEach(floats::put);
    return bytes;
  }

  static float[][] getMatrix(List<ResultPart> parts, String name) {
    ResultPart.ArraySlice slice = (ResultPart.ArraySlice) getPart(parts, name);
    float[] values = slice.values().toFloatArray();
    int length = slice.columnCount();
    float[][] rows = new float[slice.getRowCount()][];
    Arrays.setAll(rows, row -> Arrays.copyOfRange(values, row * length, (row + 1) * length));
    return rows;
  }

  static ResultPart getPart(List<ResultPart> parts, String name) {
    return parts.stream().filter(part -> part.name().equals(name)).findFirst().orElseThrow();
  }

  static int[] getLabels(List<ResultPart> parts) {
    return parts.stream()
        .filter(part -> part.name().equals("assignments"))
        .map(ResultPart::values)
        .map(ResultValues::toIntArray)
        .flatMapToInt(Arrays::stream)
        .toArray();
  }
}
