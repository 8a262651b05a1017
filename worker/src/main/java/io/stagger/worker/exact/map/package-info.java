/**
 * Which slices a member owns, and the order and tasks in which it maps them. Uses {@code member}
 * and {@code state}.
 */
package io.stagger.worker.exact.map;
