package io.stagger.algorithms.kmeans.centroids;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * This worker's recent centroids. Bounds refer to them by fingerprint, so that transferred bounds
 * need not include their own, and those of idle mappers do not keep older centroids in memory.
 */
public final class CentroidHistory {
  public static final int CAPACITY = 8;

  private static final int CHUNK_VALUE_COUNT = 4096;

  private final Deque<Version> newestFirst = new ArrayDeque<>();

  /** Equal centroids and groups have the same {@code fingerprint} on every worker. */
  public record Version(long fingerprint, Centroids centroids, CentroidGroups groups) {}

  /** Returns the fingerprint of the added version. */
  public synchronized long addVersion(Centroids centroids, CentroidGroups groups) {
    long fingerprint = computeFingerprint(centroids.getValues(), groups.getOrder());
    newestFirst.addFirst(new Version(fingerprint, centroids, groups));
    if (newestFirst.size() > CAPACITY) {
      newestFirst.removeLast();
    }
    return fingerprint;
  }

  public synchronized @Nullable Version findVersion(long fingerprint) {
    return newestFirst.stream()
        .filter(version -> version.fingerprint() == fingerprint)
        .findFirst()
        .orElse(null);
  }

  /**
   * The two polynomials are coprime, so the result is as strong as a 64-bit CRC. Unlike SHA-256,
   * both run at full speed before the JIT has compiled anything.
   */
  private static long computeFingerprint(float[] values, int[] order) {
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    int wordCount = Math.max(order.length, CHUNK_VALUE_COUNT);
    ByteBuffer chunk =
        ByteBuffer.allocate(wordCount * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    chunk.asIntBuffer().put(order);
    high.update(chunk.array());
    low.update(chunk.array());
    for (int offset = 0; offset < values.length; offset += wordCount) {
      int length = Math.min(wordCount, values.length - offset);
      chunk.asFloatBuffer().put(values, offset, length);
      high.update(chunk.array(), 0, length * Float.BYTES);
      low.update(chunk.array(), 0, length * Float.BYTES);
    }
    return (high.getValue() << Integer.SIZE) | low.getValue();
  }
}
