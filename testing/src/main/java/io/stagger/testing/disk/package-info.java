/** The disk of the simulator, with its faults. Uses {@code storage.disk}. */
package io.stagger.testing.disk;
