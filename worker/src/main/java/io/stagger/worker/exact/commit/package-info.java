/** Writes and commits checkpoints and the final result. Uses {@code state}. */
package io.stagger.worker.exact.commit;
