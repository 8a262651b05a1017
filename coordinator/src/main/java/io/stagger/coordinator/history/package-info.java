/**
 * Turns workers' reports into a job's statistics, timeline and stragglers. Reads the replicated
 * metadata, and has no clock or output of its own.
 */
package io.stagger.coordinator.history;
