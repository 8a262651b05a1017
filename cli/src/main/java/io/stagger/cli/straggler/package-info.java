/** Slows workers from outside their processes, for the demo and the benchmarks. */
package io.stagger.cli.straggler;
