/**
 * The encodings and in-memory tables that the tasks of a graph import share. Knows nothing of
 * phases. The encodings exist only during one import, and are no stored format.
 */
package io.stagger.worker.graphimport.pieces;
