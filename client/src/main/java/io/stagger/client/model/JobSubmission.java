package io.stagger.client.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/jobs}. Without {@code algorithm}, it imports {@code input} as {@code
 * dataset}.
 *
 * @param attachments the handles of each attachment's consecutive blocks, separated by commas
 * @param deadlineSeconds measured from submission; 0 means none
 * @param fingerprints any strings, which the job's status repeats
 */
public record JobSubmission(
    @Nullable String idempotencyKey,
    @Nullable String algorithm,
    @Nullable InputKind kind,
    @Nullable Input input,
    @Nullable String dataset,
    Map<String, String> parameters,
    Map<String, String> attachments,
    @Nullable Input vertexList,
    Map<String, Input> vertexValues,
    @Nullable Sync sync,
    Map<String, String> tuning,
    double deadlineSeconds,
    Map<String, String> fingerprints) {
  /** The size limit of this and every other JSON body. */
  public static final int MAX_BYTES = 8 << 20;

  /**
   * Files that workers read from {@code location}, unless {@code uploadedFiles} has any.
   *
   * @param uploadable the client uploads its copy if no worker sees one, so no absent host is
   *     awaited
   */
  public record Input(
      @Nullable String location,
      Map<String, String> options,
      List<UploadedFile> uploadedFiles,
      boolean uploadable) {}

  /** A file as the handles of its consecutive uploaded blocks. */
  public record UploadedFile(@Nullable String name, List<String> blocks) {}
}
