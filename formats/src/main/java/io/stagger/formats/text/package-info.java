/** Delimited text as a format of edges and points. Uses the file, edge and point packages. */
package io.stagger.formats.text;
