package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares every stored bound of every panel with float64 distances. */
class PanelScreenTest {
  private static final int GROUP_ROW_COUNT = 128;

  private enum Values {
    GAUSSIAN,
    /** Cauchy-Schwarz is tight for the trailing halves and for the tails. */
    PARALLEL_TAILS,
    /** A rotation spreads one coordinate evenly, so that all digits are extreme. */
    SATURATED_DIGITS,
    TIES,
    HEAVY_TAILED_NORMS,
    TINY,
    HUGE
  }

  @BeforeEach
  void requireHalfKernels() {
    assumeTrue(Int8SelfTest.MAX_ROW_DIGIT > 0 && VectorShapes.LANES >= 8 && !OneDnn.USES_TILES);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("kmeans.seedCount", 21));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void boundsAndCandidatesHoldWhileCentroidsMoveAtPoints(int seed) {
    Random random = new Random(seed);
    Values values = Values.values()[seed % Values.values().length];
    int prefixLength = 64 * random.nextInt(1, 6);
    Block block =
        new Block(
            values,
            prefixLength,
            Panel.MAX_WIDTH * random.nextInt(1, 8),
            random.nextInt(2, 2 * BoundTile.MAX_LENGTH + 100),
            random);

    for (int round = 0; round < 7; round++) {
      block.searchModel();
      block.assertBoundsHold();
      if (random.nextBoolean()) {
        block.renewBounds();
        block.assertBoundsHold();
      }
      block.moveCentroids(Math.pow(0.3, random.nextInt(5)), random);
    }
  }

  @Test
  void centroidThatMovesAtOnePanelIsNotMultipliedByTheOthers() {
    Random random = new Random(1);
    Block block = new Block(Values.GAUSSIAN, 128, GROUP_ROW_COUNT, 1000, random);
    block.searchModel();
    block.searchModel();
    block.moveCentroids(0.03, random);

    int panelCount = block.searchModel();

    int groupCount = 0;
    for (int index = 0; index < 1000 / Byte.SIZE; index++) {
      int mask = 0;
      for (byte[] masks : block.bounds.getFirst().renewedMasks) {
        mask |= Byte.toUnsignedInt(masks[index]);
      }
      groupCount += Integer.bitCount(mask);
    }
    assertThat(panelCount).isPositive().isLessThan(groupCount * 2 / 3);
  }

  /** Points that are searched as one block, and the current centroids. */
  private static final class Block {
    final List<PanelBounds> bounds = new ArrayList<>();

    private final int dimensionCount;
    private final int centroidCount;
    private final float[] points;
    private final Panel[] panels;
    private final int[] labels;
    private final Multiplier multiplier;
    private final Projection projection;
    private final PanelEncoder encoder;
    private final GroupScreen screen;

    /** By model, point and centroid. */
    private final List<double[][]> distances = new ArrayList<>();

    private float[] centroids;
    private float[] searchedCentroids = new float[0];
    private @Nullable NetDrifts drifts;

    Block(Values values, int prefixLength, int rowCount, int centroidCount, Random random) {
      dimensionCount = prefixLength + random.nextInt(1, 20);
      this.centroidCount = centroidCount;
      points = sampleRows(values, rowCount, prefixLength / 2, random);
      centroids = sampleRows(values, centroidCount, prefixLength / 2, random);
      labels = new int[rowCount];
      multiplier = new VectorInt8Multiplier(dimensionCount, Int8SelfTest.MAX_ROW_DIGIT, true);
      float[][] axes = new float[prefixLength - 1][dimensionCount];
      IntStream.range(0, axes.length).forEach(axis -> axes[axis][axis] = 1);
      projection = new Projection(axes, multiplier);
      encoder = new PanelEncoder(1, new float[dimensionCount]);
      panels = new Panel[rowCount / WIDTH];
      for (int index = 0; index < panels.length; index++) {
        panels[index] = new Panel(multiplier, false, projection);
        encoder.setColumns(points, index * WIDTH, WIDTH);
        encoder.encodePanel(multiplier, false, panels[index]);
      }
      screen = new GroupScreen(centroidCount, dimensionCount);
      screen.createPanelScreen();
      for (int first = 0; first < rowCount; first += GROUP_ROW_COUNT) {
        int count = Math.min(GROUP_ROW_COUNT, rowCount - first);
        bounds.add(new PanelBounds(new GroupBounds(centroidCount, count, true), count));
      }
    }

    /** Checks the candidates, and returns the mean number of centroids that a panel multiplied. */
    int searchModel() {
      int modelId = distances.size();
      drifts =
          drifts == null
              ? new NetDrifts(
                  modelId,
                  centroidCount,
                  new DistanceEstimator(dimensionCount, 1),
                  new float[dimensionCount])
              : new NetDrifts(modelId, drifts);
      drifts.computeRange(centroids, searchedCentroids, 0, centroidCount);
      searchedCentroids = centroids;
      distances.add(computeDistances());
      EncodedCentroids encoding = loadBlock();
      for (PanelBounds group : bounds) {
        group.group.chooseRangeIfEmpty(screen.getMaxNorm() * screen.getMaxNorm());
      }
      int count = screen.getPanelScreen().screenFailures(encoding, drifts, bounds);
      int[] candidates = new int[centroidCount];
      for (int row = 0; row < labels.length; row++) {
        ScoreBatch batch = screen.getBatch(row / WIDTH);
        batch.findAmbiguousColumns(panels[row / WIDTH], encoding);
        double[] rowDistances = distances.getLast()[row];
        double minDistance = Arrays.stream(rowDistances).min().orElseThrow();
        int[] nearest =
            IntStream.range(0, centroidCount).filter(c -> rowDistances[c] == minDistance).toArray();
        assertThat(Arrays.copyOf(candidates, batch.listCandidates(row % WIDTH, candidates)))
            .doesNotHaveDuplicates()
            .contains(nearest);
        labels[row] = nearest[0];
      }
      return count;
    }

    void renewBounds() {
      assertThat(drifts).isNotNull();
      screen.getPanelScreen().renewExpiringBounds(loadBlock(), drifts, bounds);
    }

    void assertBoundsHold() {
      for (int row = 0; row < labels.length; row++) {
        PanelBounds refined = bounds.get(row / GROUP_ROW_COUNT);
        GroupBounds group = refined.group;
        int groupRow = row % GROUP_ROW_COUNT;
        int panel = groupRow / WIDTH;
        for (int centroid = 0; centroid < centroidCount; centroid++) {
          int slot = group.entries[centroid] & (GroupBounds.SLOT_COUNT - 1);
          int level = Short.toUnsignedInt(group.entries[centroid]) >> GroupBounds.SLOT_BITS;
          int wordIndex = PanelBounds.getWordOffset(panel) + centroid % BoundTile.MAX_LENGTH;
          int surplus =
              refined.getWords(centroid)[wordIndex] >>> PanelBounds.getShift(panel) & 0xff;
          double bound =
              Float.intBitsToFloat(group.baseBits + (level << GroupBounds.DROPPED_BIT_COUNT))
                  + (double) surplus * refined.getUnit();
          double gap =
              distances.get((int) group.modelIds[slot])[row][centroid]
                  - group.references[slot * refined.panelCount * WIDTH + groupRow];
          if (level + surplus > 0 && gap < bound) {
            assertThat(bound).as("row %d, centroid %d", row, centroid).isLessThanOrEqualTo(gap);
          }
        }
      }
    }

    /** Moves centroids at points or parallel to them, which uses up all that a drift allows. */
    void moveCentroids(double maxFraction, Random random) {
      centroids = centroids.clone();
      for (int centroid = 0; centroid < centroidCount; centroid += 1 + random.nextInt(3)) {
        int pointOffset = centroid % labels.length * dimensionCount;
        double fraction = random.nextDouble(-maxFraction / 4, maxFraction);
        int weight = random.nextInt(2);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
          int index = centroid * dimensionCount + dimension;
          centroids[index] +=
              (float) (fraction * (points[pointOffset + dimension] - weight * centroids[index]));
        }
      }
    }

    private EncodedCentroids loadBlock() {
      var encoding =
          new EncodedCentroids(
              new boolean[centroidCount], dimensionCount, multiplier, false, projection, null);
      encoding.encodeRange(centroids, 0, centroidCount, encoder);
      screen.reserveBatches(panels.length);
      for (int index = 0; index < panels.length; index++) {
        System.arraycopy(labels, index * WIDTH, screen.getBatch(index).labels, 0, WIDTH);
      }
      screen.loadGroup(panels, multiplier);
      screen.loadPrefixes(projection);
      return encoding;
    }

    private double[][] computeDistances() {
      double[][] result = new double[labels.length][centroidCount];
      for (int row = 0; row < labels.length; row++) {
        for (int centroid = 0; centroid < centroidCount; centroid++) {
          double sum = 0;
          for (int dimension = 0; dimension < dimensionCount; dimension++) {
            double difference =
                (double) points[row * dimensionCount + dimension]
                    - centroids[centroid * dimensionCount + dimension];
            sum += difference * difference;
          }
          result[row][centroid] = sum;
        }
      }
      return result;
    }

    private float[] sampleRows(Values values, int rowCount, int halfLength, Random random) {
      float[] rows = new float[rowCount * dimensionCount];
      for (int row = 0; row < rowCount; row++) {
        double rowFactor = random.nextGaussian();
        int extremeDimension = random.nextInt(4);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
          double gaussian = random.nextGaussian(0, dimension < halfLength ? 1 : 0.3);
          double value =
              switch (values) {
                case GAUSSIAN -> gaussian;
                case PARALLEL_TAILS ->
                    dimension < 8
                        ? gaussian
                        : dimension < halfLength ? 0 : 0.2 * Math.abs(rowFactor);
                case SATURATED_DIGITS -> dimension % halfLength == extremeDimension ? rowFactor : 0;
                case TIES -> dimension % 16 == 0 ? random.nextInt(-1, 2) : 0;
                case HEAVY_TAILED_NORMS -> Math.exp(3 * rowFactor) * gaussian;
                case TINY -> Math.scalb(gaussian, -48);
                case HUGE -> Math.scalb(gaussian, 47);
              };
          rows[row * dimensionCount + dimension] = (float) value;
        }
      }
      return rows;
    }
  }
}
