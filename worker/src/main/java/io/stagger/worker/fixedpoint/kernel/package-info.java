/** A partition's values and the loops over its edges. Uses only the public API. */
package io.stagger.worker.fixedpoint.kernel;
