package io.stagger.algorithms.kmeans.centroids;

import java.util.stream.IntStream;

/**
 * Upper bounds on the scaled distance that centroids moved between two models.
 *
 * @param byGroup the maximum over each group's centroids
 */
public record CentroidDrift(float[] byCentroid, float[] byGroup) {
  public static CentroidDrift measure(
      Centroids source, Centroids target, CentroidGroups groups, float scale) {
    double[] squaredDrifts = target.getSquaredDrifts(source);
    float[] byCentroid = new float[source.getCount()];
    float[] byGroup = new float[groups.getCount()];
    for (int centroid = 0; centroid < byCentroid.length; centroid++) {
      double distance = Math.sqrt(squaredDrifts[centroid]) * scale;
      byCentroid[centroid] = distance == 0 ? 0 : Math.nextUp((float) distance);
      if (source.isDuplicate(centroid) && !target.isDuplicate(centroid)) {
        // No bound has covered this centroid so far.
        byCentroid[centroid] = Float.POSITIVE_INFINITY;
      }
      int group = groups.getGroup(groups.getColumn(centroid));
      byGroup[group] = Math.max(byGroup[group], byCentroid[centroid]);
    }
    return new CentroidDrift(byCentroid, byGroup);
  }

  public double computeGroupMean() {
    return IntStream.range(0, byGroup.length).mapToDouble(group -> byGroup[group]).sum()
        / byGroup.length;
  }
}
