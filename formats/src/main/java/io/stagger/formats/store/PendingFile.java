package io.stagger.formats.store;

import java.io.IOException;
import java.nio.file.Path;

/** A local temporary file that appears at its final location whole, and only when committed. */
public interface PendingFile {
  Path getTemporaryPath();

  /** Makes the content durable and replaces any file at the final location. */
  void commit() throws IOException;
}
