package io.stagger.algorithms.kmeans;

/** The searches of one thread, which share their buffers. */
record SearchScratch(RowSearch rowSearch, PanelSearch panelSearch) {
  static SearchScratch create(DistanceKernel kernel, int dimensionCount) {
    ScorerSelector selector = new ScorerSelector(kernel, dimensionCount);
    PointTile tile = new PointTile(dimensionCount);
    ScoreBatch batch = new ScoreBatch();
    return new SearchScratch(
        new RowSearch(selector, tile, batch), new PanelSearch(selector, tile, batch));
  }
}
