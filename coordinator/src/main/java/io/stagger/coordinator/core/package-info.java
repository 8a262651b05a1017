/**
 * The leader, which connects the components in the subpackages, and serves clients. All are
 * deterministic protocol classes, and know neither Ratis nor HTTP.
 */
package io.stagger.coordinator.core;
