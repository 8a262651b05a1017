/**
 * The protocol of fixed-point jobs: epochs, the exchange over the grid, scheduling, moves and
 * recovery. Uses the runtime, and the unit package for all arithmetic. See
 * docs/internals/fixed-point-runtime.md.
 */
package io.stagger.worker.fixedpoint;
