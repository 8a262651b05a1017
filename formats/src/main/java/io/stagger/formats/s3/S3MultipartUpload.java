package io.stagger.formats.s3;

import io.stagger.formats.store.StoreRequest;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.commons.compress.utils.BoundedSeekableByteChannelInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Response;

/**
 * Writes an object of {@code size} bytes in parts. AWS limits a single upload or copy to 5 GB.
 *
 * <p>An upload completes at most once, so no late duplicate of its requests writes the object
 * again.
 */
record S3MultipartUpload(S3Client client, S3Location target, long size) {
  static final int PART_BYTES = 32 << 20;

  /** The limit of AWS. Larger objects get larger parts. */
  private static final int MAX_PART_COUNT = 10_000;

  /** The metadata that tells which upload has written an object. */
  private static final String WRITE_ID_KEY = "stagger-write-id";

  private interface PartWriter {
    /** Returns the entity tag of the part. */
    String writePart(String uploadId, int partNumber, long start, int length) throws IOException;
  }

  /** Runs once the server lists the upload, and before it has a part. Throws to abort it. */
  interface StartCheck {
    void checkStart() throws IOException;
  }

  S3Response uploadFile(Path file) throws IOException {
    return uploadFile(file, () -> {});
  }

  S3Response uploadFile(Path file, StartCheck check) throws IOException {
    try (FileChannel content = FileChannel.open(file)) {
      return writeParts(
          check,
          (uploadId, partNumber, start, length) ->
              uploadPart(
                  uploadId,
                  partNumber,
                  RequestBody.fromContentProvider(
                      () ->
                          new BufferedInputStream(
                              new BoundedSeekableByteChannelInputStream(start, length, content)),
                      length,
                      "application/octet-stream")));
    }
  }

  /** {@code content} must fit in one part. */
  S3Response uploadBytes(byte[] content, StartCheck check) throws IOException {
    return writeParts(
        check,
        (uploadId, partNumber, _, _) ->
            uploadPart(uploadId, partNumber, RequestBody.fromBytes(content)));
  }

  private String uploadPart(String uploadId, int partNumber, RequestBody body) {
    return client
        .uploadPart(
            request ->
                request
                    .bucket(target.bucket())
                    .key(target.key())
                    .uploadId(uploadId)
                    .partNumber(partNumber),
            body)
        .eTag();
  }

  S3Response copyObject(S3Location source) throws IOException {
    return copyObject(source, () -> {});
  }

  S3Response copyObject(S3Location source, StartCheck check) throws IOException {
    return writeParts(
        check,
        (uploadId, partNumber, start, length) ->
            client
                .uploadPartCopy(request ->
                    request
                        .sourceBucket(source.bucket())
                        .sourceKey(source.key())
                        // AWS accepts a range only for a source above 5 MB.
                        .copySourceRange(
                            length == size ? null : "bytes=" + start + "-" + (start + length - 1))
                        .destinationBucket(target.bucket())
                        .destinationKey(target.key())
                        .uploadId(uploadId)
                        .partNumber(partNumber))
                .copyPartResult()
                .eTag());
  }

  private S3Response writeParts(StartCheck check, PartWriter writer) throws IOException {
    String writeId = UUID.randomUUID().toString();
    String uploadId =
        client
            .createMultipartUpload(request ->
                request
                    .bucket(target.bucket())
                    .key(target.key())
                    .metadata(Map.of(WRITE_ID_KEY, writeId)))
            .uploadId();
    try {
      check.checkStart();
      long partBytes = Math.max(PART_BYTES, Math.ceilDiv(size, MAX_PART_COUNT));
      // An empty object needs one empty part.
      var parts = new CompletedPart[(int) Math.ceilDiv(Math.max(size, 1), partBytes)];
      StoreRequest.sendConcurrently(
          IntStream.range(0, parts.length).boxed().toList(),
          index -> {
            long start = index * partBytes;
            int length = Math.toIntExact(Math.min(partBytes, size - start));
            String entityTag = writer.writePart(uploadId, index + 1, start, length);
            parts[index] = CompletedPart.builder().partNumber(index + 1).eTag(entityTag).build();
          });
      return completeUpload(uploadId, writeId, List.of(parts));
    } catch (IOException | SdkException e) {
      try {
        client.abortMultipartUpload(
            request -> request.bucket(target.bucket()).key(target.key()).uploadId(uploadId));
      } catch (SdkException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  /** If a response is lost, MinIO answers the repeated request with {@code NoSuchUpload}. */
  private S3Response completeUpload(String uploadId, String writeId, List<CompletedPart> parts) {
    try {
      return client.completeMultipartUpload(request ->
          request
              .bucket(target.bucket())
              .key(target.key())
              .uploadId(uploadId)
              .multipartUpload(upload -> upload.parts(parts)));
    } catch (S3Exception e) {
      if (e.statusCode() == HttpStatusCode.NOT_FOUND) {
        var object =
            client.headObject(request -> request.bucket(target.bucket()).key(target.key()));
        if (object.metadata().containsValue(writeId)) {
          return object;
        }
      }
      throw e;
    }
  }
}
