/** The all-reduce, which covers every slice exactly once. Uses {@code state}. */
package io.stagger.worker.exact.reduce;
