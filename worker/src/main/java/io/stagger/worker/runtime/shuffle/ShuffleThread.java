package io.stagger.worker.runtime.shuffle;

import io.stagger.transport.proto.StageProgress;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.StageControl;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One participant of a data-parallel program. A worker has one instance for each compute thread, so
 * single-threaded kernels use all threads. A few threads of a worker are <em>siblings</em>, which
 * share one table of ids.
 *
 * <p>All threads must start the same collective operations in the same order. Call every method on
 * the event loop, where the futures also complete.
 */
public final class ShuffleThread {
  public static final int MAX_SIBLING_COUNT = Siblings.MAX_THREAD_COUNT;

  /** The operations of this thread that share one exchange. */
  private static final class Batch {
    final Exchange exchange;
    final int operationCount;
    int startedCount;
    int sentCount;

    Batch(Exchange exchange, int operationCount) {
      this.exchange = exchange;
      this.operationCount = operationCount;
    }
  }

  private record Operation(Batch batch, int index) {}

  private final StageControl control;
  private final TaskExecutor executor;
  private final Shuffle shuffle;
  private final int index;
  private final Siblings siblings;
  private CompletableFuture<Void> speedsShared = CompletableFuture.completedFuture(null);
  private @Nullable Batch openBatch;
  private long computeNanos;
  private int exchangeNumber;
  private int siblingOperationNumber;

  ShuffleThread(
      StageControl control, TaskExecutor executor, Shuffle shuffle, Siblings siblings, int index) {
    this.executor = executor;
    this.siblings = siblings;
    this.control = control;
    this.shuffle = shuffle;
    this.index = index;
  }

  public int getIndex() {
    return index;
  }

  /** Returns the position of this thread among its siblings. */
  public int getSiblingIndex() {
    return index - siblings.getFirstThread();
  }

  public Shuffle getShuffle() {
    return shuffle;
  }

  /** Returns the total duration of the tasks of this thread that have ended. */
  public long getComputeNanos() {
    return computeNanos;
  }

  /** Fails the job if {@code future} fails. */
  public void failJobOnError(CompletableFuture<?> future) {
    var _ =
        future.exceptionally(error -> {
          Throwable cause = error instanceof CompletionException ? error.getCause() : null;
          control.failJob(cause == null ? error : cause);
          return null;
        });
  }

  /** Publishes the completed {@code fraction} of the stage as this worker's progress. */
  public void reportProgress(double fraction) {
    control.reportProgress(StageProgress.newBuilder().setFraction(fraction).build());
  }

  /** Contributes this thread's throughput to {@link Shuffle#getThreadSpeed}. Collective. */
  public void shareSpeed(long itemCount, long nanos) {
    shareSpeed(itemCount, CompletableFuture.completedFuture(nanos));
  }

  /** A duration of zero keeps the thread's earlier speed. */
  public void shareSpeed(long itemCount, CompletableFuture<Long> nanos) {
    speedsShared =
        allGather(nanos.thenApply(duration -> WorkerSpeeds.encodeMeasurement(itemCount, duration)))
            .thenAccept(shuffle::updateSpeeds);
  }

  /**
   * Returns a future that completes once {@link Shuffle#getThreadSpeed} has the last shared values.
   */
  public CompletableFuture<Void> awaitSpeeds() {
    return speedsShared;
  }

  /** Runs {@code task} on a compute thread, as the trace span {@code name}. */
  public <T> CompletableFuture<T> compute(String name, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    executor.submitTimedTask(
        TaskExecutor.Priority.NORMAL,
        name,
        task,
        (value, nanos) -> {
          computeNanos += nanos;
          result.complete(value);
        });
    return result;
  }

  /** Runs {@code task} on a compute thread once {@code input} is complete. */
  public <T, R> CompletableFuture<R> computeAfter(
      CompletableFuture<T> input, String name, Function<T, R> task) {
    return input.thenCompose(value -> compute(name, () -> task.apply(value)));
  }

  /**
   * Waits for the {@code value} of every sibling, and gives them all the same result of {@code
   * combiner}, which runs on the event loop. This is a collective operation.
   */
  public <T, R> CompletableFuture<R> combineWithSiblings(
      CompletableFuture<T> value, Function<List<T>, R> combiner) {
    int number = siblingOperationNumber++;
    return value.thenCompose(result -> siblings.addValue(number, index, result, combiner));
  }

  /** Like {@link #computeAfter}, but the first sibling computes the result of all. Collective. */
  public <T, R> CompletableFuture<R> computeOnce(
      CompletableFuture<T> input, String name, Function<T, R> task) {
    CompletableFuture<List<R>> result =
        getSiblingIndex() == 0
            ? computeAfter(input, name, task).thenApply(List::of)
            : CompletableFuture.completedFuture(List.of());
    return combineWithSiblings(result, results -> results.getFirst().getFirst());
  }

  /**
   * Lets the next {@code operationCount} collective operations share their messages. They complete
   * together, so none may wait for the result of another.
   */
  public void fuseNextOperations(int operationCount) {
    openBatch = new Batch(shuffle.getExchange(exchangeNumber++, false), operationCount);
  }

  /**
   * Sends {@code packets}, and returns the packets for this thread in the order of their sources.
   */
  public CompletableFuture<List<Packet>> allToAll(List<Packet> packets) {
    return exchangePackets(startOperation(), packets);
  }

  /** Sends {@code packets} once they are complete. */
  public CompletableFuture<List<Packet>> allToAll(CompletableFuture<List<Packet>> packets) {
    // The operation starts now, since tasks of concurrent operations can finish in any order.
    Operation operation = startOperation();
    return packets.thenCompose(result -> exchangePackets(operation, result));
  }

  /** Like {@link #allToAll}, but passes each packet to {@code consumer} as it arrives. */
  public void streamAllToAll(CompletableFuture<List<Packet>> packets, Consumer<Packet> consumer) {
    Operation operation = startOperation();
    operation.batch.exchange.getInbox().streamPackets(operation.index, index, consumer);
    failJobOnError(packets.thenCompose(result -> exchangePackets(operation, result)));
  }

  /**
   * Sends {@code content} to thread 0, which gets one packet from each thread. The others get none.
   */
  public CompletableFuture<List<Packet>> gather(ByteBuffer content) {
    Batch batch = new Batch(shuffle.getExchange(exchangeNumber++, true), 1);
    CompletableFuture<List<Packet>> packets =
        exchangePackets(new Operation(batch, 0), List.of(new Packet(0, content)));
    return index == 0 ? packets : CompletableFuture.completedFuture(List.of());
  }

  /** Runs {@code reducer} on thread 0 with the {@code content} of all, and gives all its result. */
  public CompletableFuture<ByteBuffer> allReduce(
      ByteBuffer content, String name, Function<List<Packet>, ByteBuffer> reducer) {
    CompletableFuture<List<Packet>> packets = gather(content);
    return allToAll(
            index == 0
                ? computeAfter(
                    packets,
                    name,
                    parts -> List.of(new Packet(Packet.ALL_THREADS, reducer.apply(parts))))
                : packets)
        .thenApply(results -> results.getFirst().content());
  }

  /** Creates packets on a compute thread, and passes them to {@link #allToAll}. */
  public CompletableFuture<List<Packet>> computeAllToAll(String name, Callable<List<Packet>> task) {
    return allToAll(compute(name, task));
  }

  private Operation startOperation() {
    if (openBatch == null) {
      fuseNextOperations(1);
    }
    Batch batch = Objects.requireNonNull(openBatch);
    Operation operation = new Operation(batch, batch.startedCount++);
    if (batch.startedCount == batch.operationCount) {
      openBatch = null;
    }
    return operation;
  }

  private CompletableFuture<List<Packet>> exchangePackets(
      Operation operation, List<Packet> packets) {
    Batch batch = operation.batch;
    batch.exchange.sendAllPackets(operation.index, index, packets);
    if (++batch.sentCount == batch.operationCount) {
      batch.exchange.closeThread();
    }
    return batch.exchange.getInbox().awaitPackets(operation.index, index);
  }

  /**
   * Returns for each thread the sum of the values of the threads before it, followed by the total.
   */
  public CompletableFuture<long[]> computePrefixSums(long value) {
    return allGather(ByteBuffer.allocate(Long.BYTES).putLong(0, value))
        .thenApply(packets -> {
          long[] sums = new long[packets.size() + 1];
          for (int thread = 0; thread < packets.size(); thread++) {
            sums[thread + 1] = sums[thread] + packets.get(thread).content().slice().getLong();
          }
          return sums;
        });
  }

  /** Sends {@code content} to all threads, and returns one packet from each, in thread order. */
  public CompletableFuture<List<Packet>> allGather(ByteBuffer content) {
    return allGather(CompletableFuture.completedFuture(content));
  }

  /** Sends {@code content} once it is complete. */
  public CompletableFuture<List<Packet>> allGather(CompletableFuture<ByteBuffer> content) {
    return allToAll(content.thenApply(bytes -> List.of(new Packet(Packet.ALL_THREADS, bytes))));
  }

  /**
   * Sends {@code packets} as a part of the next {@link #allToAll}, which must not be fused, and
   * whose own list must be empty.
   *
   * @return a future that completes when the links can take more
   */
  public CompletableFuture<Void> sendAhead(List<Packet> packets) {
    for (Packet packet : packets) {
      shuffle.getExchange(exchangeNumber, false).sendPacket(0, index, packet);
    }
    return awaitCapacity();
  }

  /** Returns a future that completes when no message of this worker waits for a link. */
  public CompletableFuture<Void> awaitCapacity() {
    return shuffle.getScheduler().awaitCapacity();
  }
}
