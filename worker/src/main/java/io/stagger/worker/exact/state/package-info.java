/**
 * The immutable state of a round, and the encoding of its sums. Uses no other exact-round package.
 */
package io.stagger.worker.exact.state;
