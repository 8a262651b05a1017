/** Reads the splits of the first phase, and makes the checks that need all of them. */
@NullMarked
package io.stagger.worker.graphimport.reading;

import org.jspecify.annotations.NullMarked;
