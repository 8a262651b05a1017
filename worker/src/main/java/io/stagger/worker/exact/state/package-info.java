/** The states of the rounds, and the encoding of their sums. Uses no other exact-round package. */
package io.stagger.worker.exact.state;
