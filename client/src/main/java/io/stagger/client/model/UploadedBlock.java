package io.stagger.client.model;

/** A durable block, by the opaque {@code handle} with which a {@link JobSubmission} names it. */
public record UploadedBlock(String handle) {
  /** The size limit of one uploaded block. */
  public static final int MAX_BYTES = 64 << 20;
}
