/** A worker's slices, and the order and tasks in which it maps them. Uses {@code state}. */
package io.stagger.worker.exact.map;
