package io.stagger.formats.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.AbortMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.AbortMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;
import software.amazon.awssdk.services.s3.model.UploadPartCopyResponse;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

class S3MultipartUploadTest {
  @TempDir Path directory;
  private final FakeClient client = new FakeClient();

  @Test
  void uploadsALargeFileWithoutCopyingItToTheHeap() throws IOException {
    int size = S3MultipartUpload.PART_BYTES + 7;
    Path file = Files.write(directory.resolve("large"), new byte[size]);
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getTotalThreadAllocatedBytes();

    uploadFile(file);

    assertThat(threads.getTotalThreadAllocatedBytes() - startBytes).isLessThan(size);
    assertThat(client.receivedBytes).isEqualTo(size);
  }

  @Test
  void acceptsNoSuchUploadOnlyIfTheObjectIsThatOfTheUpload() throws IOException {
    Path file = Files.writeString(directory.resolve("small"), "1");
    client.hasForgottenUpload = true;
    uploadFile(file);

    client.storesMetadata = false;
    assertThatThrownBy(() -> uploadFile(file)).isInstanceOf(NoSuchUploadException.class);
  }

  @Test
  void copiesATerabyteInAtMostTenThousandOrderedParts() throws IOException {
    long size = (1L << 40) + 7;
    var location = new S3Location("bucket", "key");

    new S3MultipartUpload(client, location, size).copyObject(location);

    assertThat(client.completedParts).hasSize(10_000);
    long position = 0;
    for (int index = 0; index < client.completedParts.size(); index++) {
      CompletedPart part = client.completedParts.get(index);
      assertThat(part.partNumber()).isEqualTo(index + 1);
      assertThat(part.eTag()).startsWith("bytes=" + position + "-");
      position = Long.parseLong(part.eTag().substring(part.eTag().indexOf('-') + 1)) + 1;
    }
    assertThat(position).isEqualTo(size);
  }

  private void uploadFile(Path file) throws IOException {
    new S3MultipartUpload(client, new S3Location("bucket", "key"), Files.size(file))
        .uploadFile(file);
  }

  private static final class FakeClient implements S3Client {
    long receivedBytes;
    List<CompletedPart> completedParts = List.of();
    boolean hasForgottenUpload;
    boolean storesMetadata = true;
    private Map<String, String> metadata = Map.of();

    @Override
    public CreateMultipartUploadResponse createMultipartUpload(
        CreateMultipartUploadRequest request) {
      if (storesMetadata) {
        metadata = request.metadata();
      }
      return CreateMultipartUploadResponse.builder().uploadId("id").build();
    }

    @Override
    public synchronized UploadPartResponse uploadPart(UploadPartRequest request, RequestBody body) {
      try (var content = body.contentStreamProvider().newStream()) {
        receivedBytes += content.transferTo(OutputStream.nullOutputStream());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return UploadPartResponse.builder().eTag("tag").build();
    }

    @Override
    public UploadPartCopyResponse uploadPartCopy(UploadPartCopyRequest request) {
      return UploadPartCopyResponse.builder()
          .copyPartResult(result -> result.eTag(request.copySourceRange()))
          .build();
    }

    @Override
    public CompleteMultipartUploadResponse completeMultipartUpload(
        CompleteMultipartUploadRequest request) {
      if (hasForgottenUpload) {
        throw NoSuchUploadException.builder().statusCode(404).build();
      }
      completedParts = request.multipartUpload().parts();
      return CompleteMultipartUploadResponse.builder().build();
    }

    @Override
    public AbortMultipartUploadResponse abortMultipartUpload(AbortMultipartUploadRequest request) {
      return AbortMultipartUploadResponse.builder().build();
    }

    @Override
    public HeadObjectResponse headObject(HeadObjectRequest request) {
      return HeadObjectResponse.builder().metadata(metadata).build();
    }

    @Override
    public String serviceName() {
      return SERVICE_NAME;
    }

    @Override
    public void close() {}
  }
}
