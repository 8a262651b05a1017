package io.stagger.worker.exact.commit;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.result.ResultCodec;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.exact.proto.RoundMetadata;
import io.stagger.worker.exact.state.RoundState;
import java.util.List;

/**
 * The manifest of a committed round. Its sequence is the round, so workers that commit at the same
 * time need no coordination. A checkpoint's last entry is the encoded model.
 */
public final class RoundManifest {
  private static final int FORMAT_VERSION = 1;
  private static final String MODEL_ROLE = "model";

  private RoundManifest() {}

  static Manifest createResult(RoundState<?> state, List<BlockRef> resultBlocks) {
    RoundMetadata metadata =
        RoundMetadata.newBuilder().setFormatVersion(FORMAT_VERSION).setRound(state.round()).build();
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setSequence(state.round())
            .setMetadata(metadata.toByteString())
            .setSummary(state.createSummary());
    for (BlockRef block : resultBlocks) {
      manifest.addEntriesBuilder().setBlock(block).setRole(ResultCodec.ROLE);
    }
    return manifest.build();
  }

  static Manifest createCheckpoint(RoundState<?> state, BlockRef resultBlock, BlockRef modelBlock) {
    Manifest.Builder manifest = createResult(state, List.of(resultBlock)).toBuilder();
    manifest.addEntriesBuilder().setBlock(modelBlock).setRole(MODEL_ROLE);
    return manifest.build();
  }

  public static BlockRef getModelBlock(Manifest checkpoint) {
    return checkpoint.getEntriesList().getLast().getBlock();
  }

  public static int parseRound(Manifest checkpoint) throws InvalidProtocolBufferException {
    RoundMetadata metadata = RoundMetadata.parseFrom(checkpoint.getMetadata());
    if (metadata.getFormatVersion() != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "the checkpoint has format version %d, but this worker reads version %d"
              .formatted(metadata.getFormatVersion(), FORMAT_VERSION));
    }
    return metadata.getRound();
  }
}
