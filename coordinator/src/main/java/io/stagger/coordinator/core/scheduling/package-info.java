/**
 * Admission, the states of jobs and stages, their grids, and their commits. Uses {@code repair}.
 */
package io.stagger.coordinator.core.scheduling;
