package io.stagger.reference.kmeans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.result.ResultValues;
import io.stagger.formats.npy.NpyArray;
import java.io.IOException;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Three machines hold a result of the reference, which each test perturbs before the export. */
@ParameterizedClass
@EnumSource
class LabelCheckerTest {
  private static final int ROW_COUNT = 900;
  private static final int ROWS_PER_PART = 300;
  private static final int DIMENSION_COUNT = 9;
  private static final int CLUSTER_COUNT = 20;

  @Parameter ReferenceMetric metric = ReferenceMetric.EUCLIDEAN;
  @TempDir Path directory;

  private SamplePlan plan;
  private float[][] points;
  private float[][] centroids;
  private float[][] nextCentroids;
  private int[] labels;
  private long[] sizes;
  private double inertia;

  @BeforeEach
  void computeResult() {
    plan = new SamplePlan(ROW_COUNT, metric, 50, 5, 1);
    points =
        metric.prepareRows(
            IntStream.range(0, ROW_COUNT).mapToObj(row -> computeRow(row)).toArray(float[][]::new));
    var result =
        LloydReference.computeClustering(points, Arrays.copyOf(points, CLUSTER_COUNT), 3, metric);
    centroids = result.centroids();
    labels = result.labels();
    nextCentroids = LloydReference.computeClustering(points, centroids, 1, metric).centroids();
    updateTotals();
  }

  @Test
  void acceptsCorrectResult() throws IOException {
    LabelVerdict verdict = mergeReports(checkMachines(0, 1, 2));

    assertThat(verdict.failures()).isEmpty();
    assertThat(verdict.rowCount()).isEqualTo(ROW_COUNT);
    assertThat(verdict.sampledLabelCount()).isEqualTo(50);
    assertThat(verdict.sampledMeanCount()).isEqualTo(5);
  }

  @Test
  void acceptsWholeArrays() throws IOException {
    Path result = createMachine();
    writeArray(result.resolve("assignments.npy"), ResultValues.of(labels), ROW_COUNT);
    writeArray(result.resolve("cluster-sizes.npy"), ResultValues.of(sizes), CLUSTER_COUNT);

    assertThat(mergeReports(List.of(checkMachine(result))).failures()).isEmpty();
  }

  @Test
  void countsEqualCopiesOnceAndRejectsDifferentCopies() throws IOException {
    List<LabelReport> reports = checkMachines(0, 1, 2, 1);
    assertThat(mergeReports(reports).failures()).isEmpty();

    changeLabel(ROWS_PER_PART);
    reports.addAll(checkMachines(1));
    assertThat(mergeReports(reports).failures())
        .containsExactly("the copies of the part from row 300 differ");
  }

  @Test
  void rejectsWrongSampledLabelThatAgreesWithTotals() throws IOException {
    int row = (int) plan.selectRows()[33];
    changeLabel(row);
    updateTotals();

    assertThat(listFailures())
        .contains(
            "1 sampled labels are not the nearest centroid, such as those of rows [%d]"
                .formatted(row));
  }

  @Test
  void rejectsAnyLabelThatChangedAfterTotals() throws IOException {
    plan = new SamplePlan(ROW_COUNT, metric, 1, 1, 1);
    changeLabel((int) (plan.selectRows()[0] + 1) % ROW_COUNT);

    assertThat(listFailures())
        .contains("the cluster sizes are not the counts of the labels")
        .anyMatch(failure -> failure.startsWith("the job's inertia"));
  }

  @Test
  void rejectsLabelsShiftedByOneRow() throws IOException {
    int[] original = labels.clone();
    Arrays.setAll(labels, row -> original[(row + 1) % ROW_COUNT]);

    assertThat(listFailures())
        .anyMatch(failure -> failure.contains("sampled labels are not"))
        .anyMatch(failure -> failure.contains("sampled centroids"))
        .anyMatch(failure -> failure.startsWith("the job's inertia"));
  }

  @Test
  void rejectsLabelsOutOfRange() throws IOException {
    labels[0] = -1;
    labels[ROW_COUNT - 1] = CLUSTER_COUNT;

    assertThat(listFailures()).contains("2 labels are no cluster index");
  }

  @Test
  void rejectsSampledMeanChangedByOneUlp() throws IOException {
    int cluster = plan.selectClusters(CLUSTER_COUNT)[3];
    nextCentroids[cluster][4] = Math.nextUp(nextCentroids[cluster][4]);

    assertThat(listFailures()).singleElement().asString().endsWith("of cluster " + cluster);
  }

  @Test
  void rejectsCentroidsThatDifferByOneUlpOnOneMachine() throws IOException {
    List<LabelReport> reports = checkMachines(0, 1);
    float original = centroids[7][4];
    centroids[7][4] = Math.nextUp(original);
    reports.addAll(checkMachines(2));
    centroids[7][4] = original;

    assertThatThrownBy(() -> mergeReports(reports)).hasMessageContaining("report at index 2");
  }

  @Test
  void rejectsReportOfAnotherSample() throws IOException {
    List<LabelReport> reports = checkMachines(0, 1, 2);
    plan = new SamplePlan(ROW_COUNT, metric, 50, 5, 2);

    assertThatThrownBy(() -> mergeReports(reports)).hasMessageContaining("report at index 0");
  }

  @Test
  void rejectsWrongSizesWithRightTotal() throws IOException {
    sizes[0]++;
    sizes[1]--;

    assertThat(listFailures())
        .containsExactly("the cluster sizes are not the counts of the labels");
  }

  @Test
  void rejectsEachMissingPart() throws IOException {
    assertThat(mergeReports(checkMachines(1, 2)).failures())
        .contains(
            "expected a part from row 0, but the next is from row 300",
            "no machine has the cluster sizes");
    assertThat(mergeReports(checkMachines(0, 2)).failures())
        .contains("expected a part from row 300, but the next is from row 600");
    assertThat(mergeReports(checkMachines(0, 1)).failures())
        .contains("the labels end at row 600, but the input has 900 rows");
  }

  @Test
  void breaksTiesByLowestIndexAndKeepsCentroidOfEmptyCluster() throws IOException {
    plan = new SamplePlan(ROW_COUNT, metric, ROW_COUNT, CLUSTER_COUNT, 1);
    centroids[1] = centroids[0];
    labels = LloydReference.computeClustering(points, centroids, 0, metric).labels();
    nextCentroids = LloydReference.computeClustering(points, centroids, 1, metric).centroids();
    updateTotals();
    assertThat(sizes[1]).isZero();
    assertThat(listFailures()).isEmpty();

    Arrays.setAll(labels, row -> labels[row] == 0 ? 1 : labels[row]);
    updateTotals();
    assertThat(listFailures())
        .anyMatch(failure -> failure.startsWith(sizes[1] + " sampled labels"));
  }

  private static float[] computeRow(long row) {
    SplittableRandom random = new SplittableRandom(row);
    float[] values = new float[DIMENSION_COUNT];
    for (int dimension = 0; dimension < DIMENSION_COUNT; dimension++) {
      values[dimension] = (float) random.nextGaussian();
    }
    return values;
  }

  private void changeLabel(int row) {
    labels[row] = (labels[row] + 1) % CLUSTER_COUNT;
  }

  private void updateTotals() {
    sizes = new long[CLUSTER_COUNT];
    Arrays.stream(labels).forEach(label -> sizes[label]++);
    inertia =
        IntStream.range(0, ROW_COUNT)
            .mapToDouble(
                row -> KMeansVerifier.computeSquaredDistance(points[row], centroids[labels[row]]))
            .sum();
  }

  private List<String> listFailures() throws IOException {
    return mergeReports(checkMachines(0, 1, 2)).failures();
  }

  /** Exports each part to a machine of its own. That of part 0 also gets the cluster sizes. */
  private List<LabelReport> checkMachines(int... partIndexes) throws IOException {
    List<LabelReport> reports = new ArrayList<>();
    for (int partIndex : partIndexes) {
      Path result = createMachine();
      int firstRow = partIndex * ROWS_PER_PART;
      writeArray(
          result.resolve("assignments/part-%012d.npy".formatted(firstRow)),
          ResultValues.of(Arrays.copyOfRange(labels, firstRow, firstRow + ROWS_PER_PART)),
          ROWS_PER_PART);
      if (partIndex == 0) {
        writeArray(
            result.resolve("cluster-sizes/part-000000000000.npy"),
            ResultValues.of(sizes),
            CLUSTER_COUNT);
      }
      reports.add(checkMachine(result));
    }
    return reports;
  }

  private LabelReport checkMachine(Path result) throws IOException {
    return createChecker(result).checkParts(result);
  }

  private LabelVerdict mergeReports(List<LabelReport> reports) throws IOException {
    Path nextFile = directory.resolve("next.npy");
    writeMatrix(nextFile, nextCentroids);
    return LabelVerdict.mergeReports(createChecker(createMachine()), reports, inertia, nextFile);
  }

  private LabelChecker createChecker(Path result) throws IOException {
    return new LabelChecker(LabelCheckerTest::computeRow, plan, result.resolve("centroids.npy"));
  }

  private Path createMachine() throws IOException {
    Path result = Files.createTempDirectory(directory, "machine");
    writeMatrix(result.resolve("centroids.npy"), centroids);
    return result;
  }

  private static void writeMatrix(Path file, float[][] rows) throws IOException {
    FloatBuffer values = FloatBuffer.allocate(rows.length * DIMENSION_COUNT);
    Arrays.stream(rows).forEach(values::put);
    writeArray(file, ResultValues.of(values.array()), rows.length, DIMENSION_COUNT);
  }

  private static void writeArray(Path file, ResultValues values, long... shape) throws IOException {
    Files.createDirectories(file.getParent());
    new NpyArray(shape, values).write(file);
  }
}
