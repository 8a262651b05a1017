package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import io.stagger.algorithms.kmeans.kernel.ScorerSelector;

/** The searches of one thread, which share their buffers. */
public record SearchScratch(RowSearch rowSearch, PanelSearch panelSearch) {
  public static SearchScratch create(DistanceKernel kernel, int dimensionCount) {
    ScorerSelector selector = new ScorerSelector(kernel, dimensionCount);
    PointTile tile = new PointTile(dimensionCount);
    ScoreBatch batch = new ScoreBatch();
    return new SearchScratch(
        new RowSearch(selector, tile, batch), new PanelSearch(selector, tile, batch));
  }
}
