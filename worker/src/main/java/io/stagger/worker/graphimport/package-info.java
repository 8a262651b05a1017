/**
 * The stages that turn edge files into graph partitions and join values to their vertices. They
 * compose the subpackages: {@code rows} parses, {@code ids} indexes, {@code clustering} orders the
 * vertices, {@code layout} moves edges and builds partitions, and {@code runtime.shuffle} carries
 * all their data.
 */
package io.stagger.worker.graphimport;
