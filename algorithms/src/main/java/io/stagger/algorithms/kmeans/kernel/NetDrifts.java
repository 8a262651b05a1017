package io.stagger.algorithms.kmeans.kernel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How far each centroid of a model is from its position in each of the last few models. A centroid
 * mostly wanders, so this net drift is far less than the length of its path.
 *
 * <p>It keeps each <em>step</em> between two consecutive models in int8, with the norm of its
 * rounding error. A drift is at most the norm of the summed steps, plus those errors. Immutable
 * once {@link #computeRange} has covered all centroids.
 */
public final class NetDrifts {
  /** Steps take this many bytes for each centroid value, while a model is added. */
  public static final int MAX_STEP_COUNT = GroupBounds.SLOT_COUNT;

  static final long NO_MODEL = Long.MIN_VALUE;

  /** Times the norm of a step, covers its float32 roundings and those of its additions. */
  private static final float STEP_MARGIN = 0x1p-18f;

  private static final float SPARE_MARGIN = 0x1p-20f;
  private static final int LOW_HALF = 0xffff;

  /** The next model is expected to add this share of a centroid's last step to its drifts. */
  private static final float FORECAST_STEP_SHARE = 0.75f;

  private final long modelId;
  private final DistanceEstimator estimator;
  private final float[] origin;
  private final int wordsPerStep;

  /** Estimates of each centroid's scaled squared distance from the origin. */
  private final float[] squaredNorms;

  /** The newest first. */
  private final List<Step> steps = new ArrayList<>();

  /**
   * By age and centroid, two bfloat16 values: a lower bound on the <em>gain</em> of |c|^2, then an
   * upper bound on the <em>drift</em>, which is twice the distance. Age 0 is this model.
   */
  private final int[][] entries;

  private final Map<Integer, int[]> forecasts = new HashMap<>();

  /** The movement from the model {@code startId}, whose squared norms it has, to the next. */
  private record Step(
      long startId, float[] startSquaredNorms, int[] words, float[] units, float[] errors) {}

  /** Creates the drifts of a first model. Different centroids must have different ids. */
  public NetDrifts(long modelId, int centroidCount, DistanceEstimator estimator, float[] origin) {
    this(modelId, centroidCount, estimator, origin, 0);
  }

  /** Creates the drifts of the model after {@code previous}. */
  public NetDrifts(long modelId, NetDrifts previous) {
    this(
        modelId,
        previous.squaredNorms.length,
        previous.estimator,
        previous.origin,
        Math.min(MAX_STEP_COUNT, previous.entries.length));
    int count = squaredNorms.length;
    steps.add(
        new Step(
            previous.modelId,
            previous.squaredNorms,
            new int[count * wordsPerStep],
            new float[count],
            new float[count]));
    steps.addAll(previous.steps.subList(0, entries.length - 2));
  }

  private NetDrifts(
      long modelId, int centroidCount, DistanceEstimator estimator, float[] origin, int maxAge) {
    this.modelId = modelId;
    this.estimator = estimator;
    this.origin = origin;
    wordsPerStep = VectorShapes.padLength(Math.ceilDiv(origin.length, Integer.BYTES));
    squaredNorms = new float[centroidCount];
    entries = new int[maxAge + 1][GroupBounds.getPaddedCount(centroidCount)];
  }

  /**
   * Computes the drifts of a range of centroids. Threads may compute different ranges at once.
   *
   * @param previousValues the centroids of the previous model; unused for a first model
   */
  public void computeRange(float[] values, float[] previousValues, int fromIndex, int toIndex) {
    float[] sum = new float[wordsPerStep * Integer.BYTES];
    for (int centroid = fromIndex; centroid < toIndex; centroid++) {
      squaredNorms[centroid] = estimator.estimateDistance(values, centroid, origin, 0);
      if (!steps.isEmpty()) {
        computeCentroid(values, previousValues, centroid, sum);
      }
    }
  }

  long getModelId() {
    return modelId;
  }

  /** Returns how many models ago {@code id} was, or -1 if that is unknown. */
  int findAge(long id) {
    if (id == modelId) {
      return 0;
    }
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index).startId() == id) {
        return index + 1;
      }
    }
    return -1;
  }

  int[] getEntries(int age) {
    return entries[age];
  }

  /**
   * Returns a forecast of the entries in the next model, for the model that now has {@code age}. It
   * only chooses the bounds to renew early, so it may be wrong.
   */
  synchronized int[] forecastEntries(int age) {
    return forecasts.computeIfAbsent(age, this::addForecastStep);
  }

  private int[] addForecastStep(int age) {
    int[] lastSteps = entries[Math.min(1, entries.length - 1)];
    int[] forecast = entries[age].clone();
    for (int centroid = 0; centroid < forecast.length; centroid++) {
      float drift =
          Float.intBitsToFloat(forecast[centroid] << Short.SIZE)
              + FORECAST_STEP_SHARE * Float.intBitsToFloat(lastSteps[centroid] << Short.SIZE);
      forecast[centroid] =
          (forecast[centroid] & ~LOW_HALF) | (Float.floatToRawIntBits(drift) >>> Short.SIZE);
    }
    return forecast;
  }

  private void computeCentroid(float[] values, float[] previousValues, int centroid, float[] sum) {
    int wordOffset = centroid * wordsPerStep;
    float unit =
        VectorSteps.subtractRows(
                values,
                previousValues,
                centroid * origin.length,
                origin.length,
                estimator.scale(),
                sum)
            / Byte.MAX_VALUE;
    float norm =
        computeNorm(estimator.estimateDistance(values, centroid, previousValues, centroid));
    Step newest = steps.getFirst();
    newest.units()[centroid] = unit;
    newest.errors()[centroid] =
        computeNorm(VectorSteps.quantizeStep(sum, unit, newest.words(), wordOffset))
            + STEP_MARGIN * norm;
    entries[1][centroid] = encodeEntry(centroid, newest, norm);
    float error = STEP_MARGIN * norm;
    for (int age = 2; age < entries.length; age++) {
      Step step = steps.get(age - 1);
      error += step.errors()[centroid];
      float squaredNorm =
          VectorSteps.addStep(step.words(), wordOffset, step.units()[centroid], sum);
      entries[age][centroid] = encodeEntry(centroid, step, computeNorm(squaredNorm) + error);
    }
  }

  private float computeNorm(float sumOfSquares) {
    return (float) Math.sqrt(estimator.computeUpperBound(sumOfSquares));
  }

  private int encodeEntry(int centroid, Step step, float distance) {
    float gain =
        estimator.computeLowerBound(squaredNorms[centroid])
            - estimator.computeUpperBound(step.startSquaredNorms()[centroid]);
    int gainBits = Float.floatToRawIntBits(gain - 2 * SPARE_MARGIN * Math.abs(gain));
    int driftBits = Float.floatToRawIntBits(2 * distance * (1 + 4 * SPARE_MARGIN));
    return ((gainBits < 0 ? gainBits + LOW_HALF : gainBits) & ~LOW_HALF)
        | ((driftBits + LOW_HALF) >>> Short.SIZE);
  }
}
