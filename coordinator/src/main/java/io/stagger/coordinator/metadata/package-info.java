/** The replicated state and its deterministic transitions. Uses no clock, network or disk. */
package io.stagger.coordinator.metadata;
