/** Reads edge lists, vertex lists and {@code id value} files as batches of primitive arrays. */
package io.stagger.formats.edge;
