package io.stagger.formats.s3;

import io.stagger.formats.file.ThrottledException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The S3 operations that Stagger uses. */
final class S3Objects {
  /** An object. {@code fingerprint} changes with its content. */
  record Entry(S3Location location, long size, int fingerprint) {}

  private final S3Client client;

  S3Objects(Map<String, String> environment) {
    client = new S3Settings(environment).createClient();
  }

  /** Returns the object with exactly the key of {@code location}. */
  Optional<Entry> findObject(S3Location location) throws IOException {
    if (location.key().isEmpty()) {
      return Optional.empty();
    }
    return translateErrors(() -> {
      try {
        var object =
            client.headObject(request -> request.bucket(location.bucket()).key(location.key()));
        // Some servers answer for a directory, without an entity tag.
        return object.eTag() == null
            ? findListedObject(location)
            : Optional.of(
                new Entry(location, object.contentLength(), computeFingerprint(object.eTag())));
      } catch (S3Exception e) {
        return switch (e.statusCode()) {
          case HttpStatusCode.NOT_FOUND -> Optional.empty();
          // S3 also answers 403 for a missing object if a policy limits listing.
          case HttpStatusCode.FORBIDDEN -> findListedObject(location);
          default -> throw e;
        };
      }
    });
  }

  /**
   * Returns {@code object} with the size that a response with a body states. A HEAD response that
   * ends inside its Content-Length states too small a size, and nothing else shows that.
   */
  Entry confirmSize(Entry object) throws IOException {
    if (object.size() == 0) {
      return object;
    }
    String range = requestRange(object.location(), 0, 1).response().contentRange();
    return range == null || range.endsWith("/*")
        ? object
        : new Entry(
            object.location(),
            Long.parseLong(range.substring(range.indexOf('/') + 1)),
            object.fingerprint());
  }

  /** A policy that allows only the prefix {@code key/} hides whether {@code key} is an object. */
  private Optional<Entry> findListedObject(S3Location location) {
    if (location.isInDirectoryBucket()) {
      return Optional.empty();
    }
    try {
      return client
          .listObjectsV2Paginator(
              request -> request.bucket(location.bucket()).prefix(location.key()).maxKeys(1))
          .contents()
          .stream()
          .findFirst()
          .filter(object -> object.key().equals(location.key()))
          .map(object -> createEntry(location.bucket(), object));
    } catch (S3Exception e) {
      if (e.statusCode() != HttpStatusCode.FORBIDDEN) {
        throw e;
      }
      return Optional.empty();
    }
  }

  boolean hasObjectsBelow(S3Location directory) throws IOException {
    return translateErrors(() ->
        client
            .listObjectsV2Paginator(request ->
                request.bucket(directory.bucket()).prefix(directory.getPrefix()).maxKeys(1))
            .contents()
            .stream()
            .findAny()
            .isPresent());
  }

  /** Lists the objects at any depth, without the markers of directories. */
  List<Entry> listObjectsBelow(S3Location directory) throws IOException {
    return listObjectsBelow(directory, "");
  }

  /** Lists only the objects whose relative keys start with {@code namePrefix}. */
  List<Entry> listObjectsBelow(S3Location directory, String namePrefix) throws IOException {
    return translateErrors(() ->
        client
            .listObjectsV2Paginator(request ->
                request.bucket(directory.bucket()).prefix(directory.getPrefix() + namePrefix))
            .contents()
            .stream()
            .filter(object -> !object.key().endsWith("/"))
            .map(object -> createEntry(directory.bucket(), object))
            .toList());
  }

  private static Entry createEntry(String bucket, S3Object object) {
    return new Entry(
        new S3Location(bucket, object.key()), object.size(), computeFingerprint(object.eTag()));
  }

  private static int computeFingerprint(String entityTag) {
    return entityTag.replace("\"", "").hashCode();
  }

  /** Reads the non-empty range from {@code start} inclusive to {@code end} exclusive. */
  ByteBuffer readRange(Entry object, long start, long end) throws IOException {
    ResponseBytes<GetObjectResponse> response = requestRange(object.location(), start, end);
    if (computeFingerprint(response.response().eTag()) != object.fingerprint()
        || !hasObjectSize(response.response(), object.size())
        || response.asByteBuffer().remaining() != end - start) {
      throw new IOException("the object changed during the import");
    }
    return response.asByteBuffer();
  }

  private ResponseBytes<GetObjectResponse> requestRange(S3Location location, long start, long end)
      throws IOException {
    return translateErrors(() ->
        client.getObjectAsBytes(request ->
            request
                .bucket(location.bucket())
                .key(location.key())
                .range("bytes=" + start + "-" + (end - 1))));
  }

  private static boolean hasObjectSize(GetObjectResponse response, long size) {
    String range = response.contentRange();
    return range == null || range.endsWith("/" + size) || range.endsWith("/*");
  }

  void putObject(S3Location location, Path content) throws IOException {
    long size = Files.size(content);
    if (size > S3MultipartUpload.PART_BYTES) {
      translateErrors(() -> new S3MultipartUpload(client, location, size).uploadFile(content));
      return;
    }
    translateErrors(() ->
        client.putObject(
            request -> request.bucket(location.bucket()).key(location.key()), content));
  }

  interface ClientRequest<T> {
    T send(S3Client client) throws IOException;
  }

  /** Sends {@code request}, and converts the SDK's failures to {@link IOException}. */
  <T> T sendRequest(ClientRequest<T> request) throws IOException {
    return translateErrors(() -> request.send(client));
  }

  private interface Request<T> {
    T send() throws IOException;
  }

  private static <T> T translateErrors(Request<T> request) throws IOException {
    try {
      return request.send();
    } catch (SdkException e) {
      if (e instanceof S3Exception failure && failure.statusCode() == HttpStatusCode.FORBIDDEN) {
        throw (IOException) new AccessDeniedException(null, null, e.getMessage()).initCause(e);
      }
      throw S3Settings.isThrottling(e)
          ? new ThrottledException(e)
          : new IOException(e.getMessage(), e);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
