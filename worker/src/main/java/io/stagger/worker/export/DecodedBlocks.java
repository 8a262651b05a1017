package io.stagger.worker.export;

import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.StageBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads and decodes result blocks. Consecutive requests for one block share that work. */
final class DecodedBlocks {
  private static final class Entry {
    final BlockRef block;
    final List<Consumer<List<ResultPart>>> waiting = new ArrayList<>();
    @Nullable List<ResultPart> parts;

    Entry(BlockRef block) {
      this.block = block;
    }
  }

  private final StageBlocks blocks;
  private final TaskExecutor executor;
  private @Nullable Entry latest;

  DecodedBlocks(StageBlocks blocks, TaskExecutor executor) {
    this.blocks = blocks;
    this.executor = executor;
  }

  void readParts(BlockRef block, Consumer<List<ResultPart>> onParts) {
    if (latest == null || !latest.block.getId().equals(block.getId())) {
      latest = startRead(block);
    }
    if (latest.parts == null) {
      latest.waiting.add(onParts);
    } else {
      onParts.accept(latest.parts);
    }
  }

  private Entry startRead(BlockRef block) {
    Entry entry = new Entry(block);
    Consumer<List<ResultPart>> onDecoded =
        parts -> {
          entry.parts = parts;
          entry.waiting.forEach(consumer -> consumer.accept(parts));
        };
    blocks.read(
        block,
        content ->
            executor.submitTask(
                TaskExecutor.Priority.NORMAL,
                "decode result",
                () -> ResultCodec.decode(content),
                onDecoded));
    return entry;
  }
}
