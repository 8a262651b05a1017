package io.stagger.formats.file;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.zip.CRC32C;

/**
 * A listed file.
 *
 * @param fingerprint a checksum of a sample of the content, which distinguishes equally named files
 */
public record InputFile(String name, long size, int fingerprint, Opener opener) {
  private static final int CHECKSUM_BUFFER_BYTES = 256 * 1024;

  /** Opens the stored bytes, without decompression. */
  @FunctionalInterface
  public interface Opener {
    ByteSource open() throws IOException;
  }

  /** Returns the CRC-32C of all stored bytes. */
  public int computeChecksum() {
    CRC32C checksum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(CHECKSUM_BUFFER_BYTES);
    try (ByteSource source = opener.open()) {
      for (long position = 0; position < size; position += buffer.capacity()) {
        source.read(position, buffer.clear());
        checksum.update(buffer.flip());
      }
    } catch (IOException e) {
      throw createReadError(name, e);
    }
    return (int) checksum.getValue();
  }

  /** Returns the error that users see when {@code cause} prevents reading {@code location}. */
  public static StaggerException createReadError(String location, Exception cause) {
    return new StaggerException(
        cause instanceof ThrottledException ? ErrorCode.JOB_FAILED : ErrorCode.INVALID_INPUT,
        "cannot read %s: %s (%s)"
            .formatted(location, cause.getMessage(), cause.getClass().getSimpleName()),
        cause);
  }

  /** Returns whether {@code error} is an I/O error, which is no evidence that a file is absent. */
  public static boolean isReadError(StaggerException error) {
    return error.getCause() instanceof IOException
        && !(error.getCause() instanceof NoSuchFileException);
  }
}
