package io.stagger.formats.s3;

import io.stagger.api.StaggerException;
import java.util.List;

/** A bucket and a key without a trailing slash. The key is empty for the whole bucket. */
public record S3Location(String bucket, String key) {
  public static final String SCHEME = "s3://";

  public static S3Location parse(String uri) {
    List<String> names =
        List.of(uri.substring(SCHEME.length()).replaceFirst("/+$", "").split("/", -1));
    // Some servers resolve these components, which would leave an allowed root.
    if (names.contains(".") || names.contains("..") || (names.size() > 1 && names.contains(""))) {
      throw StaggerException.invalidInput(uri + " has an empty, '.' or '..' component");
    }
    return new S3Location(names.getFirst(), String.join("/", names.subList(1, names.size())));
  }

  /** Returns the prefix of the keys below this location. */
  String getPrefix() {
    return key.isEmpty() ? "" : key + "/";
  }

  /** A directory bucket lists only prefixes that end with a slash. */
  boolean isInDirectoryBucket() {
    return bucket.endsWith("--x-s3");
  }

  S3Location resolveName(String name) {
    return new S3Location(bucket, getPrefix() + name);
  }

  /** The location with an empty bucket contains every location. */
  public boolean containsLocation(S3Location other) {
    return bucket.isEmpty()
        || (bucket.equals(other.bucket) && other.getPrefix().startsWith(getPrefix()));
  }

  @Override
  public String toString() {
    return SCHEME + bucket + "/" + key;
  }
}
