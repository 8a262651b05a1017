package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import io.stagger.algorithms.kmeans.kernel.ScorerSelector;

/** The searches of one thread, which share one tile. */
public record SearchScratch(RowSearch rowSearch, PanelSearch panelSearch) {
  public static SearchScratch create(DistanceKernel kernel, int dimensionCount) {
    ScorerSelector selector = new ScorerSelector(kernel, dimensionCount);
    PointTile tile = new PointTile(dimensionCount);
    // A scorer reads past the selected rows, which are points in one search and centroids in the
    // other.
    return new SearchScratch(
        new RowSearch(selector, tile, new ScoreBatch()),
        new PanelSearch(selector, tile, new ScoreBatch()));
  }
}
