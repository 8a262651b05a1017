package io.stagger.transport;

import io.stagger.transport.proto.AttachmentBlocks;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSpec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The blocks of the attachments of a job. */
public final class Attachments {
  /** An algorithm gets an attachment as one buffer. */
  public static final int MAX_BYTES = Integer.MAX_VALUE - 8;

  private Attachments() {}

  /** Adds the attachment {@code name}, which consists of one or more {@code blocks}. */
  public static void putBlocks(JobSpec.Builder spec, String name, List<BlockRef> blocks) {
    spec.putAttachments(name, blocks.getFirst());
    if (blocks.size() > 1) {
      spec.putAttachmentContinuations(
          name,
          AttachmentBlocks.newBuilder().addAllBlocks(blocks.subList(1, blocks.size())).build());
    }
  }

  /** Returns the consecutive blocks of each attachment, in name order. */
  public static Map<String, List<BlockRef>> listBlocks(JobSpec spec) {
    Map<String, List<BlockRef>> blocksByName = new TreeMap<>();
    spec.getAttachmentsMap()
        .forEach((name, first) -> {
          AttachmentBlocks rest =
              spec.getAttachmentContinuationsOrDefault(name, AttachmentBlocks.getDefaultInstance());
          blocksByName.put(
              name, Stream.concat(Stream.of(first), rest.getBlocksList().stream()).toList());
        });
    return blocksByName;
  }
}
