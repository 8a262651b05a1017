package io.stagger.formats.point;

import io.stagger.api.StaggerException;

/** What the points of all files of one input must agree on, once their columns are matched. */
public record PointSchema(int dimensionCount) {
  /** The schema before any row has been read. */
  public static final PointSchema EMPTY = new PointSchema(0);

  /**
   * Throws unless the rows of {@code fileName}, with this schema, can follow those of another file.
   */
  public void checkCompatible(String fileName, PointSchema other, String otherFileName) {
    if (dimensionCount != other.dimensionCount) {
      throw StaggerException.invalidInput(
          "%s has points of %d dimensions, but %s has points of %d"
              .formatted(fileName, dimensionCount, otherFileName, other.dimensionCount));
    }
  }
}
