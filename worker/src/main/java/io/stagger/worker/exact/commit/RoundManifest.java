package io.stagger.worker.exact.commit;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.result.ResultCodec;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.exact.proto.RoundMetadata;
import io.stagger.worker.exact.proto.StoredPart;
import io.stagger.worker.exact.state.RoundState;
import java.util.List;
import java.util.stream.Stream;

/**
 * The manifest of a committed round. Its sequence is the round, so workers that commit at the same
 * time need no coordination. A checkpoint ends with the parts of the model, in order.
 */
public final class RoundManifest {
  /** In version 1, the model has one part. */
  private static final int FORMAT_VERSION = 2;

  private static final String MODEL_ROLE = "model";

  private RoundManifest() {}

  /** {@code sliceBlocks} are the results of the last round's slices, or empty in a checkpoint. */
  static Manifest createManifest(
      RoundState<?> state, List<StoredPart> parts, List<BlockRef> sliceBlocks) {
    RoundMetadata metadata =
        RoundMetadata.newBuilder().setFormatVersion(FORMAT_VERSION).setRound(state.round()).build();
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setSequence(state.round())
            .setMetadata(metadata.toByteString())
            .setSummary(state.createSummary());
    manifest.setModelResultCount((int) parts.stream().filter(StoredPart::hasResultBlock).count());
    Stream.concat(
            parts.stream().filter(StoredPart::hasResultBlock).map(StoredPart::getResultBlock),
            sliceBlocks.stream())
        .forEach(block -> manifest.addEntriesBuilder().setBlock(block).setRole(ResultCodec.ROLE));
    parts.stream()
        .filter(StoredPart::hasModelBlock)
        .forEach(part ->
            manifest.addEntriesBuilder().setBlock(part.getModelBlock()).setRole(MODEL_ROLE));
    return manifest.build();
  }

  public static List<BlockRef> listModelBlocks(Manifest checkpoint) {
    return checkpoint.getEntriesList().stream()
        .filter(entry -> entry.getRole().equals(MODEL_ROLE))
        .map(entry -> entry.getBlock())
        .toList();
  }

  public static int parseRound(Manifest checkpoint) {
    RoundMetadata metadata;
    try {
      metadata = RoundMetadata.parseFrom(checkpoint.getMetadata());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("the metadata of the checkpoint is malformed", e);
    }
    if (metadata.getFormatVersion() < 1 || metadata.getFormatVersion() > FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "the checkpoint has format version %d, but this worker reads versions 1 to %d"
              .formatted(metadata.getFormatVersion(), FORMAT_VERSION));
    }
    return metadata.getRound();
  }
}
