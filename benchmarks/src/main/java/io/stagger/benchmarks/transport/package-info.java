/** Measures the network and the block store alone, on loopback. Uses transport and storage. */
package io.stagger.benchmarks.transport;
