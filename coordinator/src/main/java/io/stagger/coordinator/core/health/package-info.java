/**
 * Which workers delay the others, and when they may return. Uses {@code term} and {@code
 * scheduling}.
 */
package io.stagger.coordinator.core.health;
