package io.stagger.worker.fixedpoint;

import io.stagger.api.result.ResultCodec;
import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.StageBlocks;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Reads the values of units from a checkpoint. Its blocks also have the ids, and one from another
 * worker is on the heap, so the reads in progress have a limit in bytes.
 */
final class CheckpointReader {
  private record Read(HeldUnit unit, ManifestEntry entry) {}

  private final UnitJob job;
  private final StageBlocks blocks;
  private final TaskExecutor executor;
  private final long maxPendingBytes;
  private final Runnable onEvent;
  private final Queue<Read> queuedReads = new ArrayDeque<>();
  private long pendingBytes;

  CheckpointReader(
      UnitJob job,
      StageBlocks blocks,
      TaskExecutor executor,
      long maxPendingBytes,
      Runnable onEvent) {
    this.job = job;
    this.blocks = blocks;
    this.executor = executor;
    this.maxPendingBytes = maxPendingBytes;
    this.onEvent = onEvent;
  }

  /** Gives {@code unit} a restorer with its values in {@code entry}, unless it gets later ones. */
  void queueRead(HeldUnit unit, ManifestEntry entry) {
    queuedReads.add(new Read(unit, entry));
    startReads();
  }

  private void startReads() {
    while (!queuedReads.isEmpty() && pendingBytes < maxPendingBytes) {
      Read read = queuedReads.remove();
      if (read.unit.isOwned() && lacksValues(read.unit)) {
        startRead(read.unit, read.entry);
      } else {
        // A later commit may have released the block.
        read.unit.hasRequestedCheckpoint = false;
      }
    }
  }

  private static boolean lacksValues(HeldUnit unit) {
    return !unit.hasValues && unit.restorer == null;
  }

  private void startRead(HeldUnit unit, ManifestEntry entry) {
    pendingBytes += entry.getBlock().getLength();
    Consumer<BlockContent> onContent = content -> decodeValues(unit, entry, content);
    if (job.getJob().getFixedRoundCount() > 0) {
      blocks.mapBlock(entry.getBlock(), onContent);
      return;
    }
    // A job with a tolerance converges from any values, so only this unit starts again.
    blocks.mapBlock(
        entry.getBlock(),
        onContent,
        () -> {
          unit.hasValues = true;
          finishRead(entry);
        });
  }

  private void decodeValues(HeldUnit unit, ManifestEntry entry, BlockContent content) {
    int position = entry.getPartitionsList().indexOf(unit.index);
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "restore",
        () ->
            content.decodeVerified(block ->
                job.getJob()
                    .decodeResult(ResultCodec.decode(block).get(position).values())
                    .clone()),
        values -> {
          if (lacksValues(unit)) {
            unit.restorer = opened -> opened.setValues(values);
          }
          finishRead(entry);
        });
  }

  private void finishRead(ManifestEntry entry) {
    pendingBytes -= entry.getBlock().getLength();
    startReads();
    onEvent.run();
  }
}
