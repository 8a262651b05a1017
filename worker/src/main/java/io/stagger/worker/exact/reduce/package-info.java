/**
 * The reduce, which covers every slice exactly once, and the owners of its shards. Uses {@code
 * state}.
 */
package io.stagger.worker.exact.reduce;
