/**
 * Reads edge lists, vertex lists and {@code id value} files as batches of primitive arrays. Knows
 * no format.
 */
package io.stagger.formats.edge;
