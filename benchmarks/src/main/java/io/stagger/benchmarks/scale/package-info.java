/** Measures how resource use grows with the worker count and over time. It reads Linux's /proc. */
package io.stagger.benchmarks.scale;
