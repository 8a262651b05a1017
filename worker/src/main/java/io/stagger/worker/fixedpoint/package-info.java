/**
 * Runs fixed-point jobs: rounds with bounded staleness, certified global rounds, reassignment and
 * confined recovery. Knows no algorithm. Uses its subpackages and the stage package.
 */
package io.stagger.worker.fixedpoint;
