package io.stagger.api.fixedpoint;

/**
 * What a job has proved about a snapshot.
 *
 * @param errorBound an upper bound on the distance from the scaled snapshot to the fixed point
 * @param resultScale the factor by which export multiplies every FLOAT64 value
 */
public record Certificate(double errorBound, double resultScale) {}
