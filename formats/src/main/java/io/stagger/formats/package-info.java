/**
 * Readers of input files and writers of results. This package has the options that all readers
 * share. Uses only the {@code api} and {@code files} modules.
 */
package io.stagger.formats;
