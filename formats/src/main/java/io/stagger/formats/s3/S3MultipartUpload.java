package io.stagger.formats.s3;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Response;

/** Writes an object of {@code size} bytes in parts. AWS limits a single upload or copy to 5 GB. */
record S3MultipartUpload(S3Client client, S3Location target, long size) {
  static final int PART_BYTES = 32 << 20;

  private interface PartWriter {
    /** Returns the entity tag of the part. */
    String writePart(String uploadId, int partNumber, long start, int length) throws IOException;
  }

  S3Response uploadFile(Path file) throws IOException {
    try (InputStream content = Files.newInputStream(file)) {
      return writeParts((uploadId, partNumber, _, length) ->
          client
              .uploadPart(
                  request ->
                      request
                          .bucket(target.bucket())
                          .key(target.key())
                          .uploadId(uploadId)
                          .partNumber(partNumber),
                  RequestBody.fromBytes(content.readNBytes(length)))
              .eTag());
    }
  }

  S3Response copyObject(S3Location source) throws IOException {
    return writeParts((uploadId, partNumber, start, length) ->
        client
            .uploadPartCopy(request ->
                request
                    .sourceBucket(source.bucket())
                    .sourceKey(source.key())
                    .copySourceRange("bytes=" + start + "-" + (start + length - 1))
                    .destinationBucket(target.bucket())
                    .destinationKey(target.key())
                    .uploadId(uploadId)
                    .partNumber(partNumber))
            .copyPartResult()
            .eTag());
  }

  private S3Response writeParts(PartWriter writer) throws IOException {
    String uploadId =
        client
            .createMultipartUpload(request -> request.bucket(target.bucket()).key(target.key()))
            .uploadId();
    try {
      List<CompletedPart> parts = new ArrayList<>();
      for (long start = 0; start < size; start += PART_BYTES) {
        int partNumber = parts.size() + 1;
        String entityTag =
            writer.writePart(uploadId, partNumber, start, (int) Math.min(PART_BYTES, size - start));
        parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
      }
      return client.completeMultipartUpload(request ->
          request
              .bucket(target.bucket())
              .key(target.key())
              .uploadId(uploadId)
              .multipartUpload(upload -> upload.parts(parts)));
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
}
