/**
 * The contract between a pipeline of deterministic, retryable tasks and the runtime that executes
 * it. Knows nothing of graphs, workers or messages.
 */
package io.stagger.worker.pipeline;
