/** Readers of input files and writers of results. Uses only the API module. */
package io.stagger.formats;
