package io.stagger.benchmarks.page;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * Identifies a job's centroids. Checking their means takes a second job with one round fewer, so a
 * marker file beside the input records that they have passed.
 */
public record CentroidDigest(Path input, String hash) {
  public static CentroidDigest computeDigest(Path input, Path centroidFile) throws IOException {
    try (var stream =
        new DigestOutputStream(
            OutputStream.nullOutputStream(), MessageDigest.getInstance("SHA-256"))) {
      Files.copy(centroidFile, stream);
      return new CentroidDigest(
          input, HexFormat.of().formatHex(stream.getMessageDigest().digest(), 0, 16));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public boolean hasVerifiedMeans() {
    return Files.exists(getMarkerFile());
  }

  public void recordVerifiedMeans() throws IOException {
    Files.writeString(getMarkerFile(), "");
  }

  private Path getMarkerFile() {
    return Path.of(input + "-" + hash + ".verified");
  }
}
