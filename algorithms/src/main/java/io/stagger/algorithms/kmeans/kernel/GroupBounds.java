package io.stagger.algorithms.kmeans.kernel;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A lower bound for each centroid over one group of points, and the model that it was computed for.
 *
 * <p>Let D be a scaled squared distance. Each <em>slot</em> names a model s, and has a
 * <em>reference</em> R(x) for each point: at most its threshold in that model, plus |x|^2. A
 * centroid's entry has a slot and a <em>level</em> L, with D(x, c_s) - R(x) >= L for every point.
 * None of this depends on the origin, the multiplier or the CPU, so another worker can use it.
 *
 * <p>For the current centroid c, D(x, c) - D(x, c_s) = |c|^2 - |c_s|^2 - 2 x.(c - c_s). With the
 * gain and the drift of {@link NetDrifts}, and the group's largest norm X, that is at least gain -
 * X drift. The slot's <em>growth</em> G is the largest T(x) - R(x), where T is the current
 * threshold plus |x|^2. So D(x, c) - T(x) >= L + gain - X drift - G. If that is positive, c is
 * nearest to no point. Each term has a spare relative margin of 2^-20, which covers the roundings
 * of this sum.
 *
 * <p>A search takes over the oldest slot. The bounds of that slot that hold are <em>rebased</em>:
 * their sum becomes their level.
 */
public final class GroupBounds {
  static final int SLOT_BITS = 2;
  static final int SLOT_COUNT = 1 << SLOT_BITS;
  static final int NO_SLOT = -1;

  /** A level is a float32 with 5 bits of exponent and 9 of mantissa. Level 0 always fails. */
  static final int DROPPED_BIT_COUNT = 14;

  static final int MAX_LEVEL = (1 << (Short.SIZE - SLOT_BITS)) - 1;

  /** The lowest level is this many powers of two below a typical score. */
  private static final int LOWER_EXPONENT_COUNT = 24;

  private static final int LEVELS_PER_DOUBLING = 1 << (Float.PRECISION - 1 - DROPPED_BIT_COUNT);
  private static final int LEVEL_SAMPLE_SIZE = 31;

  private static final int CACHE_LINE_BYTES = 64;
  private static final short[] NO_MASKS = {};

  /** The level, then the slot. Padded to whole vectors of any CPU. */
  final short[] entries;

  /**
   * For each vector of centroids, a bit for each that the last search has multiplied. Empty if no
   * renewal is expected.
   */
  final short[] renewedMasks;

  final long[] modelIds = new long[SLOT_COUNT];

  /** Those of all rows for slot 0, then for slot 1, and so on. */
  final float[] references;

  /** The float32 bits of level 0, or 0 before the first search. */
  int baseBits;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing prefetches.
  private int checksum;

  /** Creates bounds that all fail. */
  public GroupBounds(int centroidCount, int rowCount, boolean expectsRenewals) {
    entries = new short[getPaddedCount(centroidCount)];
    renewedMasks = expectsRenewals ? new short[entries.length / VectorShapes.LANES] : NO_MASKS;
    references = new float[SLOT_COUNT * rowCount];
    clear();
  }

  /** Makes all bounds fail, for other rows. */
  public void clear() {
    Arrays.fill(modelIds, NetDrifts.NO_MODEL);
    baseBits = 0;
  }

  /** Returns whether no search has stored bounds since {@link #clear}. */
  boolean isEmpty() {
    return Arrays.stream(modelIds).allMatch(id -> id == NetDrifts.NO_MODEL);
  }

  /** Sets the range of the levels, unless a search has done so since {@link #clear}. */
  public void chooseRangeIfEmpty(float typicalScore) {
    if (baseBits == 0) {
      baseBits =
          Float.floatToRawIntBits(
              Math.max(Float.MIN_NORMAL, Math.scalb(typicalScore, -LOWER_EXPONENT_COUNT)));
    }
  }

  public static int computeEncodedBytes(int centroidCount, int rowCount) {
    return computeMemoryBytes(centroidCount, rowCount)
        - getPaddedCount(centroidCount)
        + Integer.BYTES;
  }

  public static int computeMemoryBytes(int centroidCount, int rowCount) {
    return Integer.BYTES
        + getPaddedCount(centroidCount) * Short.BYTES
        + SLOT_COUNT * (Long.BYTES + rowCount * Float.BYTES);
  }

  static int getPaddedCount(int centroidCount) {
    return Math.ceilDiv(centroidCount, Panel.MAX_WIDTH) * Panel.MAX_WIDTH;
  }

  /** Lowers the written levels to a range around the median, which keeps them valid. */
  public void writeTo(ByteBuffer target) {
    int minLevel =
        Math.max(0, estimateMedianLevel() + LEVELS_PER_DOUBLING - VectorLevels.LEVEL_RANGE);
    short[] words = new short[entries.length / 2];
    VectorLevels.encodeEntries(entries, minLevel, words);
    target.putInt(baseBits).putInt(minLevel).asShortBuffer().put(words);
    target.position(target.position() + words.length * Short.BYTES).asFloatBuffer().put(references);
    target.position(target.position() + references.length * Float.BYTES);
    Arrays.stream(modelIds).forEach(target::putLong);
  }

  public void readFrom(ByteBuffer source) {
    baseBits = source.getInt();
    int minLevel = source.getInt();
    short[] words = new short[entries.length / 2];
    source.asShortBuffer().get(words);
    VectorLevels.decodeEntries(words, minLevel, entries);
    source.position(source.position() + words.length * Short.BYTES).asFloatBuffer().get(references);
    source.position(source.position() + references.length * Float.BYTES);
    Arrays.setAll(modelIds, _ -> source.getLong());
  }

  private int estimateMedianLevel() {
    int[] sample = new int[LEVEL_SAMPLE_SIZE];
    Arrays.setAll(
        sample,
        index ->
            Short.toUnsignedInt(entries[index * entries.length / LEVEL_SAMPLE_SIZE]) >> SLOT_BITS);
    Arrays.sort(sample);
    return sample[LEVEL_SAMPLE_SIZE / 2];
  }

  /** Returns the slot of {@code modelId}, or {@link #NO_SLOT}. */
  int findSlot(long modelId) {
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      if (modelIds[slot] == modelId) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  /** Returns a slot whose model is unknown, or else the oldest. */
  int chooseSlot(NetDrifts drifts) {
    int oldestSlot = 0;
    int maxAge = 0;
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      int age = drifts.findAge(modelIds[slot]);
      if (age < 0) {
        return slot;
      }
      if (age > maxAge) {
        maxAge = age;
        oldestSlot = slot;
      }
    }
    return oldestSlot;
  }

  /** Reads each cache line of the bounds, in a loop that keeps dozens of misses in flight. */
  void prefetchBounds() {
    int sum = 0;
    for (int index = 0; index < entries.length; index += CACHE_LINE_BYTES / Short.BYTES) {
      sum += entries[index];
    }
    for (int index = 0; index < references.length; index += CACHE_LINE_BYTES / Float.BYTES) {
      sum += Float.floatToRawIntBits(references[index]);
    }
    checksum = sum + (int) modelIds[0];
  }
}
