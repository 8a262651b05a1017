package io.stagger.reference.kmeans;

import java.util.List;

/**
 * What {@link LabelChecker} found in the files of one machine.
 *
 * @param settings equal in all reports that can be merged
 * @param sizeChecksums one for each {@code cluster-sizes} array on the machine
 */
public record LabelReport(Settings settings, List<Part> parts, List<Long> sizeChecksums) {
  /** Identifies the input, the samples and the centroids. */
  public record Settings(SamplePlan plan, long inputChecksum, long centroidChecksum) {}

  /**
   * The labels of the rows {@code [firstRow, endRow)}.
   *
   * @param invalidLabelCount the labels outside {@code [0, k)}
   * @param wrongRows the first few sampled rows whose label is not the nearest centroid
   * @param sizeChecksum the sum of the labels' hashes, modulo 2^64
   * @param inertia the sum of each row's squared distance to its label's centroid
   * @param memberRows for each sampled cluster, the rows that have its label
   */
  public record Part(
      long firstRow,
      long endRow,
      long invalidLabelCount,
      int sampledLabelCount,
      int wrongLabelCount,
      List<Long> wrongRows,
      long sizeChecksum,
      double inertia,
      List<List<Long>> memberRows) {}
}
