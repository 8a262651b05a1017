package io.stagger.reference.kmeans;

import static io.stagger.api.StaggerException.invalidInput;

import io.stagger.api.graph.VertexIds;
import io.stagger.api.points.PointDataset;
import io.stagger.api.result.ElementType;
import io.stagger.formats.IdSigns;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.npy.NpyArray;
import io.stagger.formats.point.FileOrder;
import io.stagger.formats.point.PointReader;
import io.stagger.formats.point.PointSchema;
import java.io.IOException;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares an exported k-means result with {@link LloydReference}, bit for bit. */
public final class KMeansVerifier {
  /**
   * The differences between a result and the reference.
   *
   * @param foreignSeedCount the distinct initial centroids of a seeded run that are no input point
   * @param wrongSizeCount the elements of {@code cluster-sizes.npy} that differ
   * @param inertia that of the reference
   */
  public record Report(
      int pointCount,
      int clusterCount,
      int roundCount,
      long wrongLabelCount,
      long wrongCentroidCount,
      int foreignSeedCount,
      long wrongSizeCount,
      double inertia) {
    public boolean isMatch() {
      return wrongLabelCount == 0
          && wrongCentroidCount == 0
          && foreignSeedCount == 0
          && wrongSizeCount == 0;
    }

    /** The engine sums the distances exactly, and the reference with compensation. */
    public boolean matchesInertia(double reportedInertia) {
      return Math.abs(reportedInertia - inertia) <= 1e-9 * inertia;
    }
  }

  private KMeansVerifier() {}

  /** Loads all rows of {@code files} into the heap. */
  public static float[][] readPoints(List<InputFile> files, ReadOptions options) {
    return readPoints(files, options, new ArrayList<>());
  }

  /** Also appends each row's id to {@code ids}, if {@code options} name an id column. */
  public static float[][] readPoints(List<InputFile> files, ReadOptions options, List<String> ids) {
    List<float[]> points = new ArrayList<>();
    ReadOptions resolved = options.withSchema(PointReader.resolveSchema(files, options));
    PointSchema schema = PointSchema.EMPTY;
    float[] batch = new float[4 * PointDataset.MAX_DIMENSION_COUNT];
    for (InputFile file : FileOrder.sortFiles(files, options)) {
      try (PointReader reader = PointReader.open(FileSplit.of(file), resolved)) {
        int length = Math.max(1, reader.getDimensionCount());
        int rowCount;
        while ((rowCount = reader.readRows(batch, batch.length / length)) > 0) {
          reader.getSchema().checkCompatible(file.name(), schema, "an earlier file");
          schema = reader.getSchema().isMoreSpecificThan(schema) ? reader.getSchema() : schema;
          points.addAll(Arrays.asList(splitRows(batch, rowCount, length)));
          if (options.idColumn() != null) {
            VertexIds batchIds =
                reader.getIds().withSignedness(reader.getIdSigns() == IdSigns.UNSIGNED);
            IntStream.range(0, rowCount).mapToObj(batchIds::formatId).forEach(ids::add);
          }
        }
      }
    }
    return points.toArray(float[][]::new);
  }

  /** Verifies a result of Euclidean k-means. */
  public static Report verifyResult(
      float[][] points, float @Nullable [][] initialCentroids, int maxRounds, Path directory)
      throws IOException {
    return verifyResult(points, initialCentroids, maxRounds, ReferenceMetric.EUCLIDEAN, directory);
  }

  /**
   * Verifies the {@code .npy} files in {@code resultDirectory}.
   *
   * @param initialCentroids null for a seeded run, whose result includes them
   */
  public static Report verifyResult(
      float[][] inputRows,
      float @Nullable [][] initialCentroids,
      int maxRounds,
      ReferenceMetric metric,
      Path resultDirectory)
      throws IOException {
    return verifyResult(inputRows, List.of(), initialCentroids, maxRounds, metric, resultDirectory);
  }

  /** Matches labels to points by {@code ids}, or by row if that list is empty. */
  public static Report verifyResult(
      float[][] inputRows,
      List<String> ids,
      float @Nullable [][] initialCentroids,
      int maxRounds,
      ReferenceMetric metric,
      Path resultDirectory)
      throws IOException {
    float[][] points = metric.prepareRows(inputRows);
    return verifyResult(
        points,
        ids,
        initialCentroids,
        initial ->
            LloydReference.computeClustering(
                points, metric.prepareRows(initial), maxRounds, metric),
        resultDirectory);
  }

  /**
   * Lets the caller supply a clustering that it has already computed.
   *
   * @param points the result of {@link ReferenceMetric#prepareRows}
   * @param reference returns the expected clustering for the initial centroids
   */
  public static Report verifyResult(
      float[][] points,
      List<String> ids,
      float @Nullable [][] initialCentroids,
      Function<float[][], LloydReference.Clustering> reference,
      Path resultDirectory)
      throws IOException {
    float[][] centroids = readMatrix(resultDirectory.resolve("centroids.npy"));
    ToLongFunction<int[]> wrongLabelCounter =
        ids.isEmpty()
            ? readLabelArray(resultDirectory)
            : new AssignmentTable(
                    resultDirectory.resolve("assignments"), ids, AssignmentTable.LABEL_COLUMN)
                ::countWrongLabels;
    float[][] initial =
        initialCentroids == null
            ? readMatrix(resultDirectory.resolve("initial-centroids.npy"))
            : initialCentroids;
    if (points.length == 0 || initial.length == 0 || points[0].length != initial[0].length) {
      throw invalidInput(
          "the points and the initial centroids must be non-empty and have equal dimension counts");
    }
    LloydReference.Clustering expected = reference.apply(initial);
    long equalCentroidCount =
        IntStream.range(0, Math.min(initial.length, centroids.length))
            .filter(row -> Arrays.equals(centroids[row], expected.centroids()[row]))
            .count();
    return new Report(
        points.length,
        initial.length,
        expected.roundCount(),
        wrongLabelCounter.applyAsLong(expected.labels()),
        Math.max(initial.length, centroids.length) - equalCentroidCount,
        initialCentroids == null ? countForeignSeeds(initial, points) : 0,
        countWrongSizes(expected, resultDirectory.resolve("cluster-sizes.npy")),
        computeInertia(points, expected));
  }

  /** Counts the rows whose exported distance is not that to their centroid in {@code expected}. */
  public static long countWrongDistances(
      float[][] points, List<String> ids, LloydReference.Clustering expected, Path resultDirectory)
      throws IOException {
    double[] distances = new double[points.length];
    Arrays.setAll(
        distances,
        row ->
            (float)
                computeSquaredDistance(points[row], expected.centroids()[expected.labels()[row]]));
    if (!ids.isEmpty()) {
      return new AssignmentTable(
              resultDirectory.resolve("assignments"), ids, AssignmentTable.DISTANCE_COLUMN)
          .countWrongValues(distances);
    }
    Path file = resultDirectory.resolve("distances.npy");
    float[] actual = readArray(file, ElementType.FLOAT32, 1).values().toFloatArray();
    return Math.max(actual.length, distances.length)
        - IntStream.range(0, Math.min(actual.length, distances.length))
            .filter(row -> actual[row] == distances[row])
            .count();
  }

  private static long countWrongSizes(LloydReference.Clustering expected, Path file)
      throws IOException {
    long[] sizes = readArray(file, ElementType.INT64, 1).values().toLongArray();
    long[] differences = Arrays.copyOf(sizes, expected.centroids().length);
    Arrays.stream(expected.labels()).forEach(label -> differences[label]--);
    return Arrays.stream(differences).filter(difference -> difference != 0).count()
        + Math.max(0, sizes.length - differences.length);
  }

  private static double computeInertia(float[][] points, LloydReference.Clustering clustering) {
    return IntStream.range(0, points.length)
        .parallel()
        .mapToDouble(row ->
            computeSquaredDistance(points[row], clustering.centroids()[clustering.labels()[row]]))
        .sum();
  }

  static double computeSquaredDistance(float[] point, float[] centroid) {
    double sum = 0;
    for (int dimension = 0; dimension < point.length; dimension++) {
      double difference = (double) point[dimension] - centroid[dimension];
      sum += difference * difference;
    }
    return sum;
  }

  /** Returns a function that counts the differences from the expected labels. */
  private static ToLongFunction<int[]> readLabelArray(Path resultDirectory) throws IOException {
    Path file = resultDirectory.resolve("assignments.npy");
    if (!Files.exists(file)) {
      throw invalidInput(file + " does not exist; if the job had --id-column, pass it here too");
    }
    int[] labels = readArray(file, ElementType.INT32, 1).values().toIntArray();
    return expected ->
        Math.max(expected.length, labels.length)
            - IntStream.range(0, Math.min(expected.length, labels.length))
                .filter(row -> labels[row] == expected[row])
                .count();
  }

  private static int countForeignSeeds(float[][] seeds, float[][] points) {
    Set<FloatBuffer> unmatched = new HashSet<>();
    Arrays.stream(seeds).map(FloatBuffer::wrap).forEach(unmatched::add);
    Arrays.stream(points).map(FloatBuffer::wrap).forEach(unmatched::remove);
    return unmatched.size();
  }

  static float[][] readMatrix(Path file) throws IOException {
    NpyArray array = readArray(file, ElementType.FLOAT32, 2);
    return splitRows(array.values().toFloatArray(), (int) array.shape()[0], (int) array.shape()[1]);
  }

  static NpyArray readArray(Path file, ElementType type, int rank) throws IOException {
    NpyArray array = NpyArray.read(file);
    if (array.values().type() != type || array.shape().length != rank) {
      throw invalidInput(
          "%s must be a %d-D array of %s, but has shape %s and type %s"
              .formatted(file, rank, type, Arrays.toString(array.shape()), array.values().type()));
    }
    return array;
  }

  /** Returns the rows of a row-major matrix. */
  public static float[][] splitRows(float[] values, int rowCount, int rowLength) {
    float[][] rows = new float[rowCount][];
    Arrays.setAll(rows, row -> Arrays.copyOfRange(values, row * rowLength, (row + 1) * rowLength));
    return rows;
  }
}
