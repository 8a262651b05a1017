/**
 * Collective operations among all compute threads of a stage: all-to-all and all-gather, routed
 * over a grid of workers. Knows nothing of graphs.
 */
package io.stagger.worker.runtime.shuffle;
