package io.stagger.formats.point;

import org.jspecify.annotations.Nullable;

/** Finds the points that {@link io.stagger.formats.ReadOptions#rejectsZeroVectors} rejects. */
public final class ZeroVectors {
  private ZeroVectors() {}

  public static boolean isZeroVector(float[] values, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      if (values[index] != 0) {
        return false;
      }
    }
    return true;
  }

  /** {@code id} is null without an id column. */
  public static String describeProblem(@Nullable String id) {
    return "the point %sis a zero vector, which has no direction for metric cosine"
        .formatted(id == null ? "" : "with the id '%.100s' ".formatted(id));
  }
}
