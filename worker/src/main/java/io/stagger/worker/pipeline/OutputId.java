package io.stagger.worker.pipeline;

/** What all tasks of the phase named {@code phase} wrote to {@code output}. */
public record OutputId(String phase, int output) {}
