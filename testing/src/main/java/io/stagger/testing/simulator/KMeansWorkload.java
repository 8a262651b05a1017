package io.stagger.testing.simulator;

import static io.stagger.testing.simulator.LogInvariants.require;

import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.formats.npy.NpyArray;
import io.stagger.reference.kmeans.LloydReference;
import io.stagger.testing.simulator.SimulatedClient.Round;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.FloatBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** k-means on unstructured points, where any stale or repeated sum changes the centroids. */
final class KMeansWorkload implements Workload {
  private final Path file;
  private final float[][] points;
  private final float[][] initialCentroids;
  private final int maxRounds;

  KMeansWorkload(Path directory, RandomGenerator random) throws IOException {
    this(directory, random, false, 0);
  }

  /** Panel bounds need 64 dimensions and 256 centroids. */
  KMeansWorkload(
      Path directory, RandomGenerator random, boolean usesPanelBounds, int extraPointCount)
      throws IOException {
    points =
        usesPanelBounds
            ? new float[random.nextInt(1_500, 3_000)][random.nextInt(64, 70)]
            : new float[extraPointCount + random.nextInt(50, 800)][random.nextInt(1, 20)];
    for (float[] point : points) {
      for (int dimension = 0; dimension < point.length; dimension++) {
        // With equal variance in 64 dimensions, no bound would prune.
        double scale = usesPanelBounds && dimension >= 4 ? 0.01 : 1;
        point[dimension] = (float) (scale * random.nextGaussian());
      }
    }
    initialCentroids = Arrays.copyOf(points, random.nextInt(2, 20) + (usesPanelBounds ? 254 : 0));
    maxRounds = random.nextInt(1, 25);
    file = directory.resolve("points.npy");
    new NpyArray(new long[] {points.length, points[0].length}, ResultValues.of(flattenRows(points)))
        .write(file);
  }

  /** Returns the attachment {@code init}. */
  MemorySegment encodeInitialCentroids() {
    return MemorySegment.ofArray(
        MemorySegment.ofArray(flattenRows(initialCentroids)).toArray(ValueLayout.JAVA_BYTE));
  }

  @Override
  public JobSpec.Builder createSpec() {
    return JobSpec.newBuilder()
        .setAlgorithm("kmeans")
        .putParameters("k", Integer.toString(initialCentroids.length))
        .putParameters("max-rounds", Integer.toString(maxRounds))
        .setDatasetKind(DatasetKind.DATASET_KIND_POINTS)
        .setInput(InputSpec.newBuilder().setLocation(file.toString()));
  }

  @Override
  public void checkCommittedRound(Round round) {
    int roundCount = (int) round.manifest().getSummary().getRounds();
    checkCentroids(round, LloydReference.computeClustering(points, initialCentroids, roundCount));
  }

  @Override
  public void checkFinalResult(Round round) {
    LloydReference.Clustering expected =
        LloydReference.computeClustering(points, initialCentroids, maxRounds);
    checkCentroids(round, expected);
    int[] labels =
        listSlices(round, "assignments")
            .flatMapToInt(values -> Arrays.stream(values.toIntArray()))
            .toArray();
    require(
        Arrays.equals(labels, expected.labels()),
        "LabelsMatchReference",
        labels.length + " labels");
  }

  void checkFinalCentroids(Round round) {
    checkCentroids(round, LloydReference.computeClustering(points, initialCentroids, maxRounds));
  }

  void checkExportedResult(Path directory) throws IOException {
    LloydReference.Clustering expected =
        LloydReference.computeClustering(points, initialCentroids, maxRounds);
    int[] labels = NpyArray.read(directory.resolve("assignments.npy")).values().toIntArray();
    float[] centroids = NpyArray.read(directory.resolve("centroids.npy")).values().toFloatArray();
    require(
        Arrays.equals(labels, expected.labels())
            && Arrays.equals(centroids, flattenRows(expected.centroids())),
        "ExportMatchesReference",
        labels.length + " labels");
  }

  private static void checkCentroids(Round round, LloydReference.Clustering expected) {
    float[][] slices =
        listSlices(round, "centroids").map(ResultValues::toFloatArray).toArray(float[][]::new);
    require(
        Arrays.equals(flattenRows(slices), flattenRows(expected.centroids())),
        "CentroidsMatchReference",
        "round " + round.manifest().getSummary().getRounds());
  }

  private static Stream<ResultValues> listSlices(Round round, String name) {
    return round.parts().stream()
        .filter(part -> part.name().equals(name))
        .sorted(Comparator.comparingLong(part -> ((ResultPart.ArraySlice) part).firstRow()))
        .map(ResultPart::values);
  }

  private static float[] flattenRows(float[][] rows) {
    FloatBuffer values =
        FloatBuffer.allocate(Arrays.stream(rows).mapToInt(row -> row.length).sum());
    Arrays.stream(rows).forEach(values::put);
    return values.array();
  }
}
