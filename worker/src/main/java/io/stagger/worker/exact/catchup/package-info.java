/** Gives the current model to a worker that missed rounds or has joined. Uses {@code state}. */
package io.stagger.worker.exact.catchup;
