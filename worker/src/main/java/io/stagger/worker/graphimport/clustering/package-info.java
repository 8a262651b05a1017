/** Orders the vertices so that ranges of the order cut few edges, when their ids do not. */
package io.stagger.worker.graphimport.clustering;
