package io.stagger.storage.local;

import java.io.IOException;

/** A block file is truncated or does not match its checksum. */
final class CorruptBlockException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptBlockException(String fileName, String defect) {
    super("Block file " + fileName + " is corrupt: " + defect);
  }
}
