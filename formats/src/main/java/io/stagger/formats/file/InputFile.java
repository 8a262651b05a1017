package io.stagger.formats.file;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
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

  /** Returns the error that users see when {@code cause} prevents reading {@code location}. */
  public static StaggerException createReadError(String location, Exception cause) {
    return new StaggerException(
        ErrorCode.INVALID_INPUT,
        "cannot read %s: %s (%s)"
            .formatted(location, cause.getMessage(), cause.getClass().getSimpleName()),
        cause);
  }
}
