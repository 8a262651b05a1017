package io.stagger.worker.export;

import io.stagger.api.result.ResultCodec;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.stage.StageBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The part file with {@code index} of each table: one of {@code chunkCount} row ranges of a block.
 *
 * @param candidates the workers that may run the task, of which the first is expected to
 */
record ExportTask(int index, BlockRef block, int chunk, int chunkCount, List<Integer> candidates) {
  private static final long MIN_CHUNK_BYTES = 512 * 1024;
  private static final long MAX_CHUNK_BYTES = 16 << 20;
  private static final int TARGET_CHUNK_COUNT = 128;

  /** The division ignores the workers, so that a restarted attempt writes the same files. */
  static List<ExportTask> listTasks(StageAssignment assignment, StageBlocks stageBlocks) {
    List<BlockRef> blocks =
        assignment.getSource().getEntriesList().stream()
            .filter(entry -> entry.getRole().equals(ResultCodec.ROLE))
            .map(ManifestEntry::getBlock)
            .toList();
    long totalBytes = blocks.stream().mapToLong(BlockRef::getLength).sum();
    long chunkBytes = Math.clamp(totalBytes / TARGET_CHUNK_COUNT, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    List<ExportTask> tasks = new ArrayList<>();
    for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
      BlockRef block = blocks.get(blockIndex);
      IntStream substitutes =
          IntStream.of(blockIndex, blockIndex + 1)
              .map(index -> index % assignment.getMembersCount());
      List<Integer> candidates =
          IntStream.concat(IntStream.of(stageBlocks.listHolderWorkers(block)), substitutes)
              .distinct()
              .limit(2)
              .boxed()
              .toList();
      int chunkCount = (int) Math.ceilDiv(block.getLength(), chunkBytes);
      for (int chunk = 0; chunk < chunkCount; chunk++) {
        tasks.add(new ExportTask(tasks.size(), block, chunk, chunkCount, candidates));
      }
    }
    return tasks;
  }
}
