package io.stagger.formats.file;

import java.io.IOException;

/**
 * A listed file.
 *
 * @param fingerprint a checksum of a sample of the content, which distinguishes equally named files
 */
public record InputFile(String name, long size, int fingerprint, Opener opener) {
  /** Opens the stored bytes, without decompression. */
  @FunctionalInterface
  public interface Opener {
    ByteSource open() throws IOException;
  }
}
