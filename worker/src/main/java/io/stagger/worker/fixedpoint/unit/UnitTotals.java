package io.stagger.worker.fixedpoint.unit;

/**
 * The totals of one or more units.
 *
 * @param residual the exact residual of a global round, or a task's estimate of it
 * @param aggregates the reduction of the programs' aggregates
 * @param depth the most calls of {@code combine} or {@code reduceLocal} that a term has passed
 *     through
 */
public record UnitTotals(double residual, double[] aggregates, int depth) {}
