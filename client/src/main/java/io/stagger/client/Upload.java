package io.stagger.client;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.JobSubmission;
import io.stagger.client.model.JobSubmission.UploadedFile;
import io.stagger.client.model.UploadLease;
import io.stagger.client.model.UploadedBlock;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The blocks that one submission stores in the cluster. The first of them opens the lease. */
final class Upload implements AutoCloseable {
  private static final int FILE_BLOCK_BYTES = 8 << 20;

  /** Every worker reads every block, so small ones spread that load over more holders. */
  private static final int ATTACHMENT_BLOCK_BYTES = 4 << 20;

  private static final int MIN_FILE_ENTRY_BYTES = "{'name':'','blocks':[]},".length();

  /** A handle has at least the ids of its block and of two holders, and a checksum, in Base64. */
  private static final int MIN_HANDLE_BYTES = 48;

  private static final Pattern LEASE_EXPIRY =
      Pattern.compile("^lease \\S+ is closed|its lease may have expired$");

  private record FileBlock(InputFile file, long offset) {}

  private final LeaderConnection leader;
  private @Nullable String leaseId;

  Upload(LeaderConnection leader) {
    this.leader = leader;
  }

  /** Returns the handles of the blocks of {@code content}, separated by commas. */
  String uploadAttachment(byte[] content) {
    if (content.length <= UploadedBlock.MAX_BYTES) {
      return uploadBlock(content);
    }
    var _ = getLeaseId();
    List<Integer> indexes =
        IntStream.range(0, Math.ceilDiv(content.length, ATTACHMENT_BLOCK_BYTES)).boxed().toList();
    return String.join(
        ",",
        ParallelTransfer.transferAll(
            indexes,
            index -> {
              int from = index * ATTACHMENT_BLOCK_BYTES;
              return uploadBlock(
                  Arrays.copyOfRange(
                      content,
                      from,
                      from + Math.min(ATTACHMENT_BLOCK_BYTES, content.length - from)));
            }));
  }

  /** The submission names every file and block, so its size limits their number. */
  private static void checkSubmissionFits(List<InputFile> files) {
    long byteCount =
        files.stream()
            .mapToLong(file ->
                file.name().length()
                    + MIN_FILE_ENTRY_BYTES
                    + Math.ceilDiv(file.size(), FILE_BLOCK_BYTES) * MIN_HANDLE_BYTES)
            .sum();
    if (byteCount > JobSubmission.MAX_BYTES) {
      throw StaggerException.invalidInput(
          "an upload of %d files needs a submission of over %d bytes, and the limit is %d; merge the files, or put them where the workers can read them"
              .formatted(files.size(), byteCount, JobSubmission.MAX_BYTES));
    }
  }

  /** A client that pauses for long loses its blocks, so no job has been accepted with them. */
  static StaggerException translateExpiry(StaggerException error) {
    return error.getCode() == ErrorCode.NOT_FOUND
            && LEASE_EXPIRY.matcher(String.valueOf(error.getMessage())).find()
        ? new StaggerException(
            ErrorCode.REFUSED, error.getMessage() + "; repeat the submission", error)
        : error;
  }

  List<UploadedFile> uploadFiles(List<InputFile> files) {
    checkSubmissionFits(files);
    List<FileBlock> blocks = new ArrayList<>();
    for (InputFile file : files) {
      for (long offset = 0; offset < file.size(); offset += FILE_BLOCK_BYTES) {
        blocks.add(new FileBlock(file, offset));
      }
    }
    if (!blocks.isEmpty()) {
      // Otherwise each transfer thread would wait for its own refusal, one after another.
      var _ = getLeaseId();
    }
    List<String> handles =
        ParallelTransfer.transferAll(blocks, block -> uploadBlock(readBlock(block)));
    List<UploadedFile> uploaded = new ArrayList<>();
    int firstBlock = 0;
    for (InputFile file : files) {
      int blockCount = (int) Math.ceilDiv(file.size(), FILE_BLOCK_BYTES);
      uploaded.add(
          new UploadedFile(file.name(), handles.subList(firstBlock, firstBlock + blockCount)));
      firstBlock += blockCount;
    }
    return uploaded;
  }

  /** Frees the blocks that no job names. A lease that stays open expires. */
  @Override
  public synchronized void close() {
    if (leaseId != null) {
      leader.trySendRequest(ApiRequest.of("DELETE", "/v1/leases/%s", leaseId));
    }
  }

  private String uploadBlock(byte[] content) {
    ApiRequest request = ApiRequest.of("POST", "/v1/leases/%s/blocks", getLeaseId());
    return leader
        .sendRequest(request.withBody(content).asBlockTransfer(), UploadedBlock.class)
        .handle();
  }

  private synchronized String getLeaseId() {
    if (leaseId == null) {
      leaseId =
          leader.sendRequest(ApiRequest.of("POST", "/v1/uploads"), UploadLease.class).leaseId();
    }
    return leaseId;
  }

  private static byte[] readBlock(FileBlock block) {
    byte[] content =
        new byte[(int) Math.min(FILE_BLOCK_BYTES, block.file().size() - block.offset())];
    try (ByteSource source = block.file().opener().open()) {
      source.read(block.offset(), ByteBuffer.wrap(content));
    } catch (IOException e) {
      throw InputFile.createReadError(block.file().name(), e);
    }
    return content;
  }
}
