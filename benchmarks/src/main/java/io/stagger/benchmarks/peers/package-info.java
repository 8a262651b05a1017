/** Compares Stagger with other systems on the same inputs and cores. */
package io.stagger.benchmarks.peers;
