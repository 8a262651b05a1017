/**
 * Moves slices from slow or silent members to other holders of their points. Uses {@code map} and
 * {@code member}.
 */
package io.stagger.worker.exact.reassignment;
