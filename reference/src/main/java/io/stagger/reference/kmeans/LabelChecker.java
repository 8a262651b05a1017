package io.stagger.reference.kmeans;

import static io.stagger.api.StaggerException.invalidInput;

import io.stagger.api.result.ElementType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks one machine's parts of a k-means result whose input rows can be recomputed. It holds the
 * centroids and one file of labels at a time. {@link LabelVerdict} merges the reports.
 */
public final class LabelChecker {
  private static final int MAX_WRONG_ROW_COUNT = 10;
  private static final int ROWS_PER_SEARCH = 4096;
  private static final int ROWS_PER_SUM = 256;

  private final LongFunction<float[]> inputRows;
  private final SamplePlan plan;
  private final float[][] centroids;
  private final int[] sampledClusters;

  /**
   * @param inputRows returns the input row at an index, and must be thread-safe
   * @param centroidFile the result's {@code centroids.npy}
   */
  public LabelChecker(LongFunction<float[]> inputRows, SamplePlan plan, Path centroidFile)
      throws IOException {
    this.inputRows = inputRows;
    this.plan = plan;
    this.centroids = KMeansVerifier.readMatrix(centroidFile);
    int dimensionCount = inputRows.apply(0).length;
    if (centroids.length == 0 || centroids[0].length != dimensionCount) {
      throw invalidInput(
          "%s must have at least one row of %d values, as the input has"
              .formatted(centroidFile, dimensionCount));
    }
    this.sampledClusters = plan.selectClusters(centroids.length);
  }

  /** Checks the labels and cluster sizes in {@code resultDirectory}, which may have none. */
  public LabelReport checkParts(Path resultDirectory) throws IOException {
    ExhaustiveSearch search = new ExhaustiveSearch(centroids);
    long[] sampledRows = plan.selectRows();
    List<LabelReport.Part> parts = new ArrayList<>();
    for (ArraySlices.Slice slice : ArraySlices.listSlices(resultDirectory, "assignments")) {
      int[] labels =
          KMeansVerifier.readArray(slice.file(), ElementType.INT32, 1).values().toIntArray();
      parts.add(checkPart(slice.firstRow(), labels, sampledRows, search));
    }
    List<Long> sizeChecksums = new ArrayList<>();
    for (ArraySlices.Slice slice : ArraySlices.listSlices(resultDirectory, "cluster-sizes")) {
      sizeChecksums.add(computeSizeChecksum(slice));
    }
    return new LabelReport(computeSettings(), parts, sizeChecksums);
  }

  LabelReport.Settings computeSettings() {
    long centroidChecksum = 0;
    for (float[] centroid : centroids) {
      centroidChecksum = computeHash(centroidChecksum + Arrays.hashCode(centroid));
    }
    return new LabelReport.Settings(
        plan, Arrays.hashCode(inputRows.apply(plan.rowCount() - 1)), centroidChecksum);
  }

  /**
   * Returns the sampled clusters whose row of {@code nextCentroidFile} is not the mean of their
   * members in {@code parts}.
   */
  int[] findWrongMeans(List<LabelReport.Part> parts, Path nextCentroidFile) throws IOException {
    float[][] nextCentroids = KMeansVerifier.readMatrix(nextCentroidFile);
    if (nextCentroids.length != centroids.length) {
      throw invalidInput(
          "%s has %d centroids, but the result has %d"
              .formatted(nextCentroidFile, nextCentroids.length, centroids.length));
    }
    return IntStream.range(0, sampledClusters.length)
        .parallel()
        .filter(sample -> {
          List<Long> rows =
              parts.stream().flatMap(part -> part.memberRows().get(sample).stream()).toList();
          int cluster = sampledClusters[sample];
          return !Arrays.equals(
              nextCentroids[cluster],
              LloydReference.computeCentroid(
                  rows.size(),
                  index -> computePoint(rows.get(index)),
                  centroids[cluster],
                  plan.metric()));
        })
        .map(sample -> sampledClusters[sample])
        .toArray();
  }

  int getSampledClusterCount() {
    return sampledClusters.length;
  }

  private LabelReport.Part checkPart(
      long firstRow, int[] labels, long[] allSampledRows, ExhaustiveSearch search) {
    long endRow = firstRow + labels.length;
    long[] sampledRows =
        Arrays.stream(allSampledRows).filter(row -> row >= firstRow && row < endRow).toArray();
    List<Long> wrongRows = new ArrayList<>();
    for (int start = 0; start < sampledRows.length; start += ROWS_PER_SEARCH) {
      long[] rows =
          Arrays.copyOfRange(
              sampledRows, start, Math.min(sampledRows.length, start + ROWS_PER_SEARCH));
      int[] expectedLabels =
          search.computeLabels(
              Arrays.stream(rows).parallel().mapToObj(this::computePoint).toArray(float[][]::new));
      for (int index = 0; index < rows.length; index++) {
        if (labels[(int) (rows[index] - firstRow)] != expectedLabels[index]) {
          wrongRows.add(rows[index]);
        }
      }
    }
    return new LabelReport.Part(
        firstRow,
        endRow,
        Arrays.stream(labels).filter(label -> !isValidLabel(label)).count(),
        sampledRows.length,
        wrongRows.size(),
        wrongRows.stream().limit(MAX_WRONG_ROW_COUNT).toList(),
        Arrays.stream(labels).mapToLong(LabelChecker::computeHash).sum(),
        computeInertia(firstRow, labels),
        listMemberRows(firstRow, labels));
  }

  /** Sums fixed ranges, so that copies of a part give the same bits for any thread count. */
  private double computeInertia(long firstRow, int[] labels) {
    double[] rangeSums = new double[Math.ceilDiv(labels.length, ROWS_PER_SUM)];
    Arrays.parallelSetAll(
        rangeSums,
        range ->
            IntStream.range(
                    range * ROWS_PER_SUM, Math.min(labels.length, (range + 1) * ROWS_PER_SUM))
                .filter(index -> isValidLabel(labels[index]))
                .mapToDouble(index ->
                    KMeansVerifier.computeSquaredDistance(
                        computePoint(firstRow + index), centroids[labels[index]]))
                .sum());
    return Arrays.stream(rangeSums).sum();
  }

  private List<List<Long>> listMemberRows(long firstRow, int[] labels) {
    List<List<Long>> memberRows =
        Stream.<List<Long>>generate(ArrayList::new).limit(sampledClusters.length).toList();
    for (int index = 0; index < labels.length; index++) {
      int sample = Arrays.binarySearch(sampledClusters, labels[index]);
      if (sample >= 0) {
        memberRows.get(sample).add(firstRow + index);
      }
    }
    return memberRows;
  }

  /** Equals the sum of all parts' checksums if each size is the count of its label. */
  private long computeSizeChecksum(ArraySlices.Slice slice) throws IOException {
    long[] sizes =
        KMeansVerifier.readArray(slice.file(), ElementType.INT64, 1).values().toLongArray();
    if (slice.firstRow() != 0 || sizes.length != centroids.length) {
      throw invalidInput(
          "%s must have all %d cluster sizes, but has %d from index %d"
              .formatted(slice.file(), centroids.length, sizes.length, slice.firstRow()));
    }
    return IntStream.range(0, sizes.length)
        .mapToLong(cluster -> sizes[cluster] * computeHash(cluster))
        .sum();
  }

  private boolean isValidLabel(int label) {
    return label >= 0 && label < centroids.length;
  }

  private float[] computePoint(long row) {
    return plan.metric().prepareRows(new float[][] {inputRows.apply(row)})[0];
  }

  private static long computeHash(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
