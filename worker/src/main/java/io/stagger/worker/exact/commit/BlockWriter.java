package io.stagger.worker.exact.commit;

import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.stage.StageBlocks;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Encodes blocks off the event loop and stores them here and on a healthy member. */
public final class BlockWriter {
  private static final int REPLICA_CANDIDATE_COUNT = 8;

  /**
   * A member's results can exceed the limit of one block, and each block is encoded on the heap.
   */
  private static final long MAX_RESULT_BLOCK_BYTES = 64 << 20;

  private final StageServices services;

  public BlockWriter(StageServices services) {
    this.services = services;
  }

  /** Writes a block for the commit with the given {@code sequence}. */
  void writeBlock(long sequence, Callable<MemorySegment> encoder, Consumer<BlockRef> onDurable) {
    StageBlocks blocks = services.context().getBlocks();
    services
        .context()
        .runBlocking(
            encoder,
            content ->
                blocks.write(blocks.createBlockId(sequence), content, chooseHolders(), onDurable));
  }

  /** Writes {@code parts} as result blocks, one at a time. Without parts, calls back at once. */
  public void writeResultBlocks(
      long sequence, List<ResultPart> parts, Consumer<List<BlockRef>> onDurable) {
    if (parts.isEmpty()) {
      onDurable.accept(List.of());
      return;
    }
    int partCount = countPartsOfFirstBlock(parts);
    writeBlock(
        sequence,
        () -> ResultCodec.encode(parts.subList(0, partCount)),
        first ->
            writeResultBlocks(
                sequence,
                parts.subList(partCount, parts.size()),
                rest -> onDurable.accept(Stream.concat(Stream.of(first), rest.stream()).toList())));
  }

  private static int countPartsOfFirstBlock(List<ResultPart> parts) {
    long byteCount = 0;
    for (int index = 0; index < parts.size(); index++) {
      byteCount += parts.get(index).values().content().byteSize();
      if (index > 0 && byteCount > MAX_RESULT_BLOCK_BYTES) {
        return index;
      }
    }
    return parts.size();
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
