/** The phases that join {@code id value} rows to the units of a graph, by a hash of the id. */
@NullMarked
package io.stagger.worker.graphimport.join;

import org.jspecify.annotations.NullMarked;
