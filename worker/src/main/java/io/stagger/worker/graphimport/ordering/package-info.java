/**
 * The phases that find an order with locality for a graph whose ids have none: the order of a warm
 * start, or of clusters found by label propagation. They read the pages of each id range, look at a
 * sample of the edges, and end by moving each source with its edges to the range of its sort key.
 * No id is resolved before that move, when few distinct targets remain in a range.
 * journal/import-phases.md has the measurements.
 *
 * <p>A <em>node</em> is a vertex or a cluster, numbered within the range of its id. A <em>link</em>
 * is a sampled edge that both ranges list at the same position, so that after the first exchange
 * only labels travel.
 */
package io.stagger.worker.graphimport.ordering;
