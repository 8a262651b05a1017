package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.proto.CopyOrder;
import io.stagger.worker.pipeline.proto.Orders;
import io.stagger.worker.pipeline.proto.TaskReport;
import io.stagger.worker.pipeline.spill.OutputStore;
import io.stagger.worker.pipeline.spill.OutputWriter;
import io.stagger.worker.runtime.TaskExecutor;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes this worker the second holder of the outputs of tasks, one task at a time. */
final class OutputCopier {
  private static final Logger LOG = LoggerFactory.getLogger(OutputCopier.class);

  private record Copy(TaskKey key, CopyOrder order, List<InputRange> ranges, InputBatch batch) {}

  private final TaskExecutor executor;
  private final StepChain chain;
  private final OutputStore store;
  private final InputFetcher fetcher;
  private final Consumer<TaskReport> onCopied;
  private final Consumer<TaskKey> onDropped;
  private final SequencedMap<TaskKey, CopyOrder> orders = new LinkedHashMap<>();
  private @Nullable Copy fetching;
  private boolean isWriting;

  OutputCopier(
      TaskExecutor executor,
      StepChain chain,
      OutputStore store,
      InputFetcher fetcher,
      Consumer<TaskReport> onCopied,
      Consumer<TaskKey> onDropped) {
    this.executor = executor;
    this.chain = chain;
    this.store = store;
    this.fetcher = fetcher;
    this.onCopied = onCopied;
    this.onDropped = onDropped;
  }

  void applyOrders(Orders message) {
    message.getCancelledCopiesList().forEach(task -> cancelCopy(TaskKey.of(task)));
    message.getCopiesList().forEach(order -> orders.put(TaskKey.of(order.getReport()), order));
  }

  void cancelCopies() {
    orders.clear();
    if (fetching != null) {
      cancelCopy(fetching.key);
    }
  }

  void advanceCopies() {
    if (fetching == null
        && !isWriting
        && !orders.isEmpty()
        && orders.firstEntry().getKey().phase() < chain.getStepCount()) {
      var next = orders.pollFirstEntry();
      TaskKey key = next.getKey();
      List<InputRange> ranges =
          next.getValue().getOutputsList().stream()
              .map(output ->
                  InputRange.ofTask(chain.getPhase(key.phase()).getName(), output, key.task()))
              .toList();
      fetching = new Copy(key, next.getValue(), ranges, new InputBatch(ranges, chain));
      fetcher.addBatch(fetching.batch);
    }
    Copy copy = fetching;
    if (copy != null && copy.batch.isComplete()) {
      fetcher.removeBatch(copy.batch);
      fetching = null;
      isWriting = true;
      executor.runBlocking(
          () -> tryWriteCopy(copy),
          isWritten -> {
            isWriting = false;
            if (isWritten) {
              onCopied.accept(copy.order.getReport());
            } else {
              onDropped.accept(copy.key);
            }
            advanceCopies();
          });
    }
  }

  private void cancelCopy(TaskKey key) {
    orders.remove(key);
    if (fetching != null && fetching.key.equals(key)) {
      fetcher.removeBatch(fetching.batch);
      fetching = null;
    }
  }

  /** A copy only saves time, so it is dropped if it fails or might fill the disk. */
  private boolean tryWriteCopy(Copy copy) {
    try (OutputWriter writer = store.createWriter(copy.key.phase(), copy.key.task())) {
      if (!store.hasSpareSpace()) {
        return false;
      }
      for (var size : copy.order.getReport().getOutputsList()) {
        if (!copy.order.getOutputsList().contains(size.getOutput())) {
          writer.omitOutput(size.getOutput());
        }
      }
      for (InputRange range : copy.ranges) {
        for (Piece piece : copy.batch.collectPieces(range, store)) {
          writer.writePiece(
              range.output(), piece.partition(), piece.bytes(), piece.offset(), piece.length());
        }
      }
      writer.commitOutputs();
      return true;
    } catch (IOException | InputBatch.LostInputException e) {
      LOG.info("cannot copy the output of {}: {}", copy.key, e.toString());
      return false;
    }
  }
}
