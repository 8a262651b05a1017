/** Deterministic stand-ins for time, threads and the network. Uses only {@code transport}. */
package io.stagger.simulation;
