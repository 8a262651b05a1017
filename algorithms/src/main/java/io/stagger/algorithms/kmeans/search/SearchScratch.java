package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.PointRows;
import io.stagger.algorithms.kmeans.kernel.GroupScreen;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.kernel.Panel;
import io.stagger.algorithms.kmeans.kernel.PanelEncoder;

/** The working memory of one thread's search. */
record SearchScratch(
    GroupScreen screen, PanelEncoder encoder, NearestCentroids nearest, float[] point) {
  /** Encodes the rows {@code order[firstIndex...]} in {@code target}. */
  void encodePanel(
      PointRows rows, int[] order, int firstIndex, Multiplier multiplier, Panel target) {
    for (int column = 0; column < Panel.WIDTH; column++) {
      rows.copyRow(order[firstIndex + column], point, 0);
      encoder.setColumn(column, point, 0);
    }
    encoder.encodePanel(multiplier, false, target);
  }
}
