package io.stagger.worker.stage;

import io.stagger.transport.proto.UnpublishedAttempt;
import java.io.IOException;

/**
 * The attempts of exports whose staging directory this worker has created and not published. An
 * attempt is removed before the worker reports its publication, so an entry proves that it was
 * never confirmed, even to coordinators whose backup lacks it. Both methods block.
 */
public interface UnpublishedAttempts {
  /** A failure is only logged, because an export must work while the data directory is full. */
  void addAttempt(UnpublishedAttempt attempt);

  /** Returns once the removal is durable. */
  void removeAttempt(UnpublishedAttempt attempt) throws IOException;
}
