package io.stagger.worker.exact.commit;

import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.stage.StageBlocks;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Encodes blocks off the event loop and stores them here and on a healthy member. */
public final class BlockWriter {
  private static final int REPLICA_CANDIDATE_COUNT = 8;

  private final StageServices services;

  public BlockWriter(StageServices services) {
    this.services = services;
  }

  /** Writes a block for the commit with the given {@code sequence}. */
  public void writeBlock(
      long sequence, Callable<MemorySegment> encoder, Consumer<BlockRef> onDurable) {
    StageBlocks blocks = services.context().getBlocks();
    services
        .context()
        .runBlocking(
            encoder,
            content ->
                blocks.write(blocks.createBlockId(sequence), content, chooseHolders(), onDurable));
  }

  private int[] chooseHolders() {
    StageBlocks blocks = services.context().getBlocks();
    int self = services.context().getMemberIndex();
    int replica =
        IntStream.range(0, REPLICA_CANDIDATE_COUNT)
            .map(ordinal -> blocks.chooseReplicaMember(self, ordinal))
            .filter(services.router()::isHealthy)
            .findFirst()
            .orElseGet(() -> blocks.chooseReplicaMember(self, 0));
    return IntStream.of(self, replica).distinct().toArray();
  }
}
