package io.stagger.generator.points;

import java.util.SplittableRandom;

/** Derives an independent random generator from a seed, a stream name and an index. */
final class RandomStreams {
  private final long mixedSeed;

  RandomStreams(long seed) {
    mixedSeed = new SplittableRandom(seed).nextLong();
  }

  SplittableRandom createRandom(Enum<?> stream, long index) {
    long streamSeed = mixedSeed + ((long) stream.name().hashCode() << 40) + index;
    return new SplittableRandom(new SplittableRandom(streamSeed).nextLong());
  }

  /** Returns a rank below {@code count}, with a probability close to proportional to 1 / rank. */
  static int sampleZipf(int count, SplittableRandom random) {
    return Math.min(count, (int) StrictMath.pow(count + 1.0, random.nextDouble())) - 1;
  }
}
