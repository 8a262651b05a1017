/** The in-memory form of a partition and the loops over it. Uses only the public API. */
package io.stagger.worker.fixedpoint.kernel;
