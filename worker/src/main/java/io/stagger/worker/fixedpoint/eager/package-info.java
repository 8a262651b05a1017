/**
 * The protocol of fixed-point jobs: epochs, the exchange over the grid, scheduling, moves and
 * recovery. Uses the runtime, and the unit package for all arithmetic.
 */
package io.stagger.worker.fixedpoint.eager;
