package io.stagger.generator.points;

import static io.stagger.generator.points.RandomStreams.sampleZipf;

import java.util.SplittableRandom;

/**
 * The rows of the float32 shapes. Thread-safe.
 *
 * <p>Topics share a common direction and one of a few themes. A run of consecutive rows is one
 * site, with a main topic and an offset. Each row mixes in a second topic, varies along a few axes
 * of its main topic, and adds isotropic noise. No global rotation concentrates the variance.
 */
final class TopicSampler {
  private static final int THEME_COUNT = 32;
  private static final int TOPIC_COUNT = 4096;
  private static final int AXES_PER_TOPIC = 8;
  private static final int ROWS_PER_SITE = 16;
  private static final int REPEATED_ROW_COUNT = 10_000;
  private static final double MAIN_TOPIC_PROBABILITY = 0.8;
  private static final double MAX_SECOND_TOPIC_WEIGHT = 0.7;
  private static final double COMMON_NORM = 0.4;
  private static final double THEME_NORM = 0.3;
  private static final double TOPIC_NORM = 0.35;
  private static final double AXIS_NORM = 0.2;
  private static final double SITE_NORM = 0.2;
  private static final double NOISE_NORM = 0.8;
  private static final double MAX_TRANSLATION = 1000;

  private enum Stream {
    COMMON,
    THEME,
    TOPIC,
    AXIS,
    SITE,
    ROW,
    REPETITION,
    TRANSLATION
  }

  private final PointShape shape;
  private final int dimensionCount;
  private final RandomStreams streams;
  private final float[][] topics = new float[TOPIC_COUNT][];
  private final float[][] axes = new float[TOPIC_COUNT + AXES_PER_TOPIC][];
  private final double[] translation;

  TopicSampler(PointShape shape, int dimensionCount, long seed) {
    this.shape = shape;
    this.dimensionCount = dimensionCount;
    this.streams = new RandomStreams(seed);
    for (int topic = 0; topic < TOPIC_COUNT; topic++) {
      topics[topic] = new float[dimensionCount];
      addNoise(topics[topic], COMMON_NORM, streams.createRandom(Stream.COMMON, 0));
      addNoise(topics[topic], THEME_NORM, streams.createRandom(Stream.THEME, topic % THEME_COUNT));
      addNoise(topics[topic], TOPIC_NORM, streams.createRandom(Stream.TOPIC, topic));
    }
    for (int axis = 0; axis < axes.length; axis++) {
      axes[axis] = new float[dimensionCount];
      addNoise(axes[axis], AXIS_NORM, streams.createRandom(Stream.AXIS, axis));
    }
    translation =
        shape == PointShape.FAR_FROM_ORIGIN
            ? streams
                .createRandom(Stream.TRANSLATION, 0)
                .doubles(dimensionCount, -MAX_TRANSLATION, MAX_TRANSLATION)
                .toArray()
            : new double[dimensionCount];
  }

  float[] sampleRow(long row) {
    float[] values = sampleDirection(chooseSourceRow(row));
    double squaredNorm = Double.MIN_NORMAL;
    for (float value : values) {
      squaredNorm += value * value;
    }
    double scale = 1 / Math.sqrt(squaredNorm);
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      values[dimension] = (float) (values[dimension] * scale + translation[dimension]);
    }
    return values;
  }

  private long chooseSourceRow(long row) {
    SplittableRandom random = streams.createRandom(Stream.REPETITION, row);
    return shape == PointShape.DUPLICATES && random.nextBoolean()
        ? (long) sampleZipf(REPEATED_ROW_COUNT, random) * ROWS_PER_SITE
        : row;
  }

  private float[] sampleDirection(long row) {
    SplittableRandom random = streams.createRandom(Stream.ROW, row);
    float[] direction = new float[dimensionCount];
    addNoise(direction, NOISE_NORM, random);
    if (shape == PointShape.UNSTRUCTURED) {
      return direction;
    }
    SplittableRandom siteRandom = streams.createRandom(Stream.SITE, row / ROWS_PER_SITE);
    addNoise(direction, SITE_NORM, siteRandom);
    boolean hasSiteTopic = random.nextDouble() < MAIN_TOPIC_PROBABILITY;
    int mainTopic = sampleZipf(TOPIC_COUNT, hasSiteTopic ? siteRandom : random);
    addVector(direction, 1, topics[mainTopic]);
    addVector(
        direction,
        random.nextDouble(MAX_SECOND_TOPIC_WEIGHT),
        topics[sampleZipf(TOPIC_COUNT, random)]);
    for (int axis = 0; axis < AXES_PER_TOPIC; axis++) {
      addVector(direction, random.nextGaussian(), axes[mainTopic + axis]);
    }
    return direction;
  }

  private static void addVector(float[] sum, double weight, float[] vector) {
    for (int dimension = 0; dimension < sum.length; dimension++) {
      sum[dimension] += (float) weight * vector[dimension];
    }
  }

  private static void addNoise(float[] vector, double norm, SplittableRandom random) {
    double deviation = norm / Math.sqrt(vector.length);
    for (int dimension = 0; dimension < vector.length; dimension++) {
      vector[dimension] += (float) (deviation * random.nextGaussian());
    }
  }
}
