/**
 * Converts rows of typed values to edges and points, for formats without a decoder of their own.
 */
package io.stagger.formats.row;
