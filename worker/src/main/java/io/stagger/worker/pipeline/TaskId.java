package io.stagger.worker.pipeline;

/** One task of the phase named {@code phase}. */
public record TaskId(String phase, int task) {}
