/** Benchmark commands that run on each machine of a real cluster. */
package io.stagger.benchmarks.machines;
