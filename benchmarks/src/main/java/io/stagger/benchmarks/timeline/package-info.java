/** Draws job traces. */
package io.stagger.benchmarks.timeline;
