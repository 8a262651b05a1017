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
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this worker the second holder of the outputs of tasks. Most are small, so it fetches them
 * in batches: a round trip for each would not repair one loss before the next.
 */
final class OutputCopier {
  private static final Logger LOG = LoggerFactory.getLogger(OutputCopier.class);

  private static final long MAX_BATCH_BYTES = 4 << 20;

  private record Copy(TaskKey key, CopyOrder order, List<InputRange> ranges) {}

  private final TaskExecutor executor;
  private final StepChain chain;
  private final OutputStore store;
  private final InputFetcher fetcher;
  private final Consumer<TaskReport> onCopied;
  private final Consumer<TaskKey> onDropped;
  private final Map<TaskKey, CopyOrder> orders = new LinkedHashMap<>();

  /** The copies that {@link #batch} fetches. */
  private final Map<TaskKey, Copy> fetchedCopies = new LinkedHashMap<>();

  private @Nullable InputBatch batch;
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
    cancelCopies(message.getCancelledCopiesList().stream().map(TaskKey::of).toList());
    message.getCopiesList().forEach(order -> orders.put(TaskKey.of(order.getReport()), order));
  }

  void cancelCopies() {
    orders.clear();
    cancelCopies(List.copyOf(fetchedCopies.keySet()));
  }

  void advanceCopies() {
    if (batch == null && !isWriting) {
      startBatch();
    }
    InputBatch fetched = batch;
    if (fetched != null && fetched.isComplete()) {
      List<Copy> copies = List.copyOf(fetchedCopies.values());
      fetcher.removeBatch(fetched);
      fetchedCopies.clear();
      batch = null;
      isWriting = true;
      executor.runBlocking(
          () ->
              copies.stream()
                  .collect(Collectors.partitioningBy(copy -> tryWriteCopy(copy, fetched))),
          copiesBySuccess -> {
            isWriting = false;
            copiesBySuccess
                .getOrDefault(true, List.of())
                .forEach(copy -> onCopied.accept(copy.order.getReport()));
            copiesBySuccess
                .getOrDefault(false, List.of())
                .forEach(copy -> onDropped.accept(copy.key));
            advanceCopies();
          });
    }
  }

  private void startBatch() {
    long byteCount = 0;
    for (CopyOrder order : orders.values()) {
      TaskKey key = TaskKey.of(order.getReport());
      byteCount +=
          order.getReport().getOutputsList().stream().mapToLong(PhaseOutputs::sumBytes).sum();
      if (key.phase() >= chain.getStepCount()
          || (byteCount > MAX_BATCH_BYTES && !fetchedCopies.isEmpty())) {
        break;
      }
      String phase = chain.getPhase(key.phase()).getName();
      List<InputRange> ranges =
          order.getOutputsList().stream()
              .map(output -> InputRange.ofTask(phase, output, key.task()))
              .toList();
      fetchedCopies.put(key, new Copy(key, order, ranges));
    }
    if (!fetchedCopies.isEmpty()) {
      fetchedCopies.keySet().forEach(orders::remove);
      batch = new InputBatch(streamFetchedRanges().toList(), chain);
      fetcher.addBatch(batch);
    }
  }

  private void cancelCopies(List<TaskKey> keys) {
    keys.forEach(orders::remove);
    keys.forEach(fetchedCopies::remove);
    if (batch != null && !keys.isEmpty()) {
      batch.retainRanges(streamFetchedRanges());
    }
  }

  private Stream<InputRange> streamFetchedRanges() {
    return fetchedCopies.values().stream().flatMap(copy -> copy.ranges.stream());
  }

  /** A copy only saves time, so it is dropped if it fails or might fill the disk. */
  private boolean tryWriteCopy(Copy copy, InputBatch fetched) {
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
        for (Piece piece : fetched.collectPieces(range, store)) {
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
