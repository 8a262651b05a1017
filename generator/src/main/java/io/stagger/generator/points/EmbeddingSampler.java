package io.stagger.generator.points;

import static io.stagger.generator.points.RandomStreams.sampleZipf;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The rows of {@link PointShape#EMBEDDINGS}. Thread-safe.
 *
 * <p>A row is built in the basis of the principal axes, whose variances decay. It is the sum of its
 * document's subject, a second subject, its document's offset and noise. A subject is a theme, one
 * of its topics and one of that topic's subtopics. Each topic stretches the noise along some axes,
 * so neighbourhoods have a low dimension. The sum is rotated, moved by a common vector with a few
 * large coordinates, normalized and rounded to float16.
 *
 * <p>The constants are calibrated together at 768 dimensions: see journal/point-instrument.md.
 */
final class EmbeddingSampler {
  private static final int THEME_COUNT = 64;
  private static final int TOPIC_COUNT = 4096;
  private static final int SUBTOPICS_PER_TOPIC = 4096;

  /** A document is a run of 2^0 to 2^6 rows. */
  private static final int MAX_DOCUMENT_SHIFT = 6;

  private static final double SPECTRUM_OFFSET = 4;
  private static final double SPECTRUM_EXPONENT = 0.65;
  private static final double SPECTRUM_DECAY = 2.8;
  private static final double STRETCH_LOG_DEVIATION = 0.8;
  private static final double THEME_NORM = 0.3;
  private static final double TOPIC_NORM = 0.35;
  private static final double SUBTOPIC_NORM = 0.3;
  private static final double DOCUMENT_NORM = 0.25;
  private static final double MIN_NOISE_NORM = 0.5;
  private static final double MAX_NOISE_NORM = 0.9;
  private static final double MAX_SECOND_SUBJECT_WEIGHT = 1;
  private static final double COMMON_NORM = 1.6;
  private static final double COMMON_LOG_DEVIATION = 1;
  private static final double DUPLICATE_PROBABILITY = 0.1;
  private static final double MAX_DUPLICATE_NOISE_NORM = 0.4;

  private enum Stream {
    ROTATION,
    COMMON,
    THEME,
    TOPIC,
    STRETCH,
    SUBTOPIC,
    DOCUMENT_LENGTH,
    DOCUMENT,
    ROW
  }

  private final RandomStreams streams;
  private final RandomRotation rotation;

  /** The standard deviation along each principal axis. Its norm is 1, also when stretched. */
  private final float[] deviations;

  private final float[][] stretchedDeviations = new float[TOPIC_COUNT][];
  private final float[][] topics = new float[TOPIC_COUNT][];
  private final float[] commonVector;

  EmbeddingSampler(int dimensionCount, long seed) {
    streams = new RandomStreams(seed);
    rotation = new RandomRotation(dimensionCount, streams.createRandom(Stream.ROTATION, 0));
    deviations = new float[dimensionCount];
    commonVector = new float[dimensionCount];
    SplittableRandom commonRandom = streams.createRandom(Stream.COMMON, 0);
    for (int axis = 0; axis < dimensionCount; axis++) {
      double variance =
          StrictMath.pow(axis + SPECTRUM_OFFSET, -SPECTRUM_EXPONENT)
              * StrictMath.exp(-SPECTRUM_DECAY * axis / dimensionCount);
      deviations[axis] = (float) Math.sqrt(variance);
      commonVector[axis] =
          sampleLogNormal(COMMON_LOG_DEVIATION, commonRandom)
              * (commonRandom.nextBoolean() ? 1 : -1);
    }
    scaleToNorm(deviations, 1);
    scaleToNorm(commonVector, COMMON_NORM);
    Arrays.setAll(topics, this::sampleTopic);
    Arrays.setAll(stretchedDeviations, this::stretchDeviations);
  }

  float[] sampleRow(long row) {
    float[] values = rotation.rotateVector(sampleCoordinates(row));
    for (int dimension = 0; dimension < values.length; dimension++) {
      values[dimension] += commonVector[dimension];
    }
    scaleToNorm(values, 1);
    for (int dimension = 0; dimension < values.length; dimension++) {
      values[dimension] = Float.float16ToFloat(Float.floatToFloat16(values[dimension]));
    }
    return values;
  }

  private float[] sampleCoordinates(long row) {
    SplittableRandom random = streams.createRandom(Stream.ROW, row);
    if (row > 0 && random.nextDouble() < DUPLICATE_PROBABILITY) {
      // The source is an earlier row, so every prefix contains it. Low rows are copied most often.
      double fraction = random.nextDouble();
      float[] duplicate = sampleCoordinates((long) (row * fraction * fraction));
      addNoise(duplicate, random.nextDouble(MAX_DUPLICATE_NOISE_NORM), deviations, random);
      return duplicate;
    }
    int documentShift =
        streams
            .createRandom(Stream.DOCUMENT_LENGTH, row >> MAX_DOCUMENT_SHIFT)
            .nextInt(MAX_DOCUMENT_SHIFT + 1);
    SplittableRandom documentRandom =
        streams.createRandom(Stream.DOCUMENT, row >> documentShift << documentShift);
    float[] coordinates = new float[deviations.length];
    float[] localDeviations = stretchedDeviations[addSubject(coordinates, 1, documentRandom)];
    addSubject(coordinates, random.nextDouble(MAX_SECOND_SUBJECT_WEIGHT), random);
    addNoise(coordinates, DOCUMENT_NORM, localDeviations, documentRandom);
    addNoise(
        coordinates, random.nextDouble(MIN_NOISE_NORM, MAX_NOISE_NORM), localDeviations, random);
    return coordinates;
  }

  /** Adds a random topic and one of its subtopics to {@code coordinates}, and returns the topic. */
  private int addSubject(float[] coordinates, double weight, SplittableRandom random) {
    int topic = sampleZipf(TOPIC_COUNT, random);
    for (int axis = 0; axis < coordinates.length; axis++) {
      coordinates[axis] += (float) weight * topics[topic][axis];
    }
    long subtopic = (long) topic * SUBTOPICS_PER_TOPIC + sampleZipf(SUBTOPICS_PER_TOPIC, random);
    addNoise(
        coordinates,
        weight * SUBTOPIC_NORM,
        stretchedDeviations[topic],
        streams.createRandom(Stream.SUBTOPIC, subtopic));
    return topic;
  }

  private float[] sampleTopic(int topic) {
    float[] center = new float[deviations.length];
    addNoise(
        center, THEME_NORM, deviations, streams.createRandom(Stream.THEME, topic % THEME_COUNT));
    addNoise(center, TOPIC_NORM, deviations, streams.createRandom(Stream.TOPIC, topic));
    return center;
  }

  private float[] stretchDeviations(int topic) {
    SplittableRandom random = streams.createRandom(Stream.STRETCH, topic);
    float[] stretched = new float[deviations.length];
    for (int axis = 0; axis < stretched.length; axis++) {
      stretched[axis] = deviations[axis] * sampleLogNormal(STRETCH_LOG_DEVIATION, random);
    }
    scaleToNorm(stretched, 1);
    return stretched;
  }

  private static float sampleLogNormal(double logDeviation, SplittableRandom random) {
    return (float) StrictMath.exp(logDeviation * random.nextGaussian());
  }

  /** Adds noise whose root mean square norm is {@code norm}. */
  private static void addNoise(
      float[] coordinates, double norm, float[] axisDeviations, SplittableRandom random) {
    // The sum of two uniform signed bytes, plus 1, has mean 0 and this variance. It is cheaper
    // than a Gaussian, and each coordinate sums several such values.
    float scale = (float) (norm / Math.sqrt((256 * 256 - 1) / 6.0));
    long bits = 0;
    for (int axis = 0; axis < coordinates.length; axis++) {
      bits = axis % 4 == 0 ? random.nextLong() : bits >> 16;
      coordinates[axis] += scale * axisDeviations[axis] * ((byte) bits + (byte) (bits >> 8) + 1);
    }
  }

  private static void scaleToNorm(float[] vector, double norm) {
    double squaredNorm = Double.MIN_NORMAL;
    for (float value : vector) {
      squaredNorm += value * value;
    }
    double scale = norm / Math.sqrt(squaredNorm);
    for (int dimension = 0; dimension < vector.length; dimension++) {
      vector[dimension] = (float) (vector[dimension] * scale);
    }
  }
}
