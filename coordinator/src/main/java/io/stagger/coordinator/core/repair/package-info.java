/** The copies of blocks, and the disk space for them. Uses {@code membership}. */
package io.stagger.coordinator.core.repair;
