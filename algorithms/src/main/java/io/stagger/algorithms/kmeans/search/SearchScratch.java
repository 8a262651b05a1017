package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.kernel.PanelEncoder;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;

/** The working memory of one thread's search. */
record SearchScratch(
    ScoreBatch batch, PanelEncoder encoder, NearestCentroids nearest, float[] point) {}
