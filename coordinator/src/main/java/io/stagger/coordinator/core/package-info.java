/** The leader's decisions, as deterministic protocol classes. Knows neither Ratis nor HTTP. */
package io.stagger.coordinator.core;
