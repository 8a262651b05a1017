/**
 * Maps ids to dense indexes in ascending order: within one thread, and across all threads. Also
 * carries values to and from the owners of those indexes.
 */
package io.stagger.worker.graphimport.ids;
