package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * Links the keys that a thread and its siblings use to the threads that own them. Each sibling
 * exchanges the values of one segment of their key table. Both sides know the order of the keys, so
 * later exchanges carry values alone. Pulls and pushes are collective operations.
 */
public final class Subscription {
  private interface RunEncoder {
    void writeRun(int[] values, int count, ColumnWriter writer);
  }

  private final ShuffleThread thread;

  private final int segmentStart;
  private final int keyCount;

  /**
   * For each owner, the first key of this thread's segment that it owns, followed by the segment
   * size.
   */
  private final int[] runStarts;

  /** For each subscriber, the indexes of its keys among the keys that this thread owns. */
  private final int[][] subscribedIndexes;

  private final int ownedCount;

  /** The state of {@link #pullChanges}: the last values of the owned keys and of the used keys. */
  private int[] publishedValues = IntArrays.EMPTY_ARRAY;

  private CompletableFuture<int[]> mirroredValues = new CompletableFuture<>();

  Subscription(
      ShuffleThread thread,
      IdSegment segment,
      int[] runStarts,
      int[][] subscribedIndexes,
      int ownedCount) {
    this.thread = thread;
    segmentStart = segment.start();
    keyCount = segment.tableSize();
    this.runStarts = runStarts;
    this.subscribedIndexes = subscribedIndexes;
    this.ownedCount = ownedCount;
  }

  /**
   * Subscribes to global indexes, and replaces each of {@code keys} with its position in the result
   * of {@link #pullValues}. This is a collective operation.
   *
   * @param firstIndexes the first global index of each thread, followed by the index count
   */
  public static CompletableFuture<Subscription> subscribe(
      ShuffleThread thread, int[] firstIndexes, int[] keys) {
    NumericDictionary dictionary = new NumericDictionary();
    dictionary.addIdsInPlace(keys, firstIndexes[firstIndexes.length - 1]);
    return dictionary
        .sortSharedIds(thread)
        .thenCompose(segment -> subscribeSegment(thread, firstIndexes, segment));
  }

  private static CompletableFuture<Subscription> subscribeSegment(
      ShuffleThread thread, int[] firstIndexes, IdSegment segment) {
    int threadCount = firstIndexes.length - 1;
    int ownedCount = firstIndexes[thread.getIndex() + 1] - firstIndexes[thread.getIndex()];
    long[] keys = ((VertexIds.Numeric) segment.ids()).values();
    Subscription subscription =
        new Subscription(
            thread, segment, new int[threadCount + 1], new int[threadCount][0], ownedCount);
    subscription.mirroredValues =
        thread.computeAfter(
            subscription.allocateSharedValues(),
            "subscribe",
            values -> {
              subscription.publishedValues =
                  IndexArrays.fillAscending(new int[ownedCount], firstIndexes[thread.getIndex()]);
              for (int i = 0; i < keys.length; i++) {
                values[segment.start() + i] = (int) keys[i];
              }
              return values;
            });
    return thread
        .computeAfter(
            thread.computeAllToAll("subscribe", () -> subscription.encodeKeys(firstIndexes, keys)),
            "add subscribers",
            subscription::addSubscribers)
        .thenCombine(subscription.mirroredValues, (result, _) -> result);
  }

  private List<Packet> encodeKeys(int[] firstIndexes, long[] distinctKeys) {
    int[] ownerIndexes = new int[distinctKeys.length];
    int position = 0;
    for (int owner = 0; owner < subscribedIndexes.length; owner++) {
      for (;
          position < distinctKeys.length && distinctKeys[position] < firstIndexes[owner + 1];
          position++) {
        ownerIndexes[position] = (int) distinctKeys[position] - firstIndexes[owner];
      }
      runStarts[owner + 1] = position;
    }
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    for (int owner = 0; owner < subscribedIndexes.length; owner++) {
      if (runStarts[owner] < runStarts[owner + 1]) {
        packets.add(encodeRun(writer, owner, ownerIndexes, runStarts[owner], runStarts[owner + 1]));
      }
    }
    return packets;
  }

  private Subscription addSubscribers(List<Packet> packets) {
    for (Packet packet : packets) {
      subscribedIndexes[packet.thread()] = new ColumnReader(packet.content()).readPackedInts();
    }
    return this;
  }

  /** Returns the number of keys that this thread and its siblings use. */
  public int getKeyCount() {
    return keyCount;
  }

  /**
   * Returns the owner's value for each key, in an array that the siblings share and must not
   * modify.
   *
   * @param ownedValues runs on a compute thread, and gives a value for each owned key
   */
  public CompletableFuture<int[]> pullValues(Supplier<int[]> ownedValues) {
    return receiveValues(
        thread.computeAllToAll(
            "publish values",
            () ->
                encodeOwnedValues(
                    ownedValues.get(),
                    (values, count, writer) -> writer.writePackedInts(values, 0, count))),
        _ -> 0);
  }

  /**
   * Like {@link #pullValues} for the keys' global indexes. The owners send their local indexes, so
   * the operation need not wait for {@code firstIndexes}, the first global index of each thread.
   */
  public CompletableFuture<int[]> pullIndexes(CompletableFuture<int[]> firstIndexes) {
    return receiveValues(
        thread
            .computeAllToAll("publish values", this::encodeSubscribedIndexes)
            .thenCombine(firstIndexes, (packets, _) -> packets),
        owner -> firstIndexes.join()[owner]);
  }

  /**
   * Like {@link #pullValues} after {@link #subscribe}, but sends only the changes since the last
   * call, and updates the array that it returned then. A key's first value is its global index.
   */
  public CompletableFuture<int[]> pullChanges(Supplier<int[]> ownedValues) {
    CompletableFuture<List<Packet>> received =
        thread.computeAllToAll("publish changes", () -> encodeChanges(ownedValues.get()));
    CompletableFuture<int[]> applied =
        mirroredValues.thenCompose(values ->
            thread.computeAfter(
                received, "apply changes", packets -> applyChanges(packets, values)));
    return thread.combineWithSiblings(applied, List::getFirst);
  }

  private List<Packet> encodeChanges(int[] ownedValues) {
    int[] changes = publishedValues;
    for (int i = 0; i < changes.length; i++) {
      changes[i] ^= ownedValues[i];
    }
    publishedValues = ownedValues.clone();
    return encodeOwnedValues(changes, SparseRunCodec::writeChanges);
  }

  private int[] applyChanges(List<Packet> packets, int[] values) {
    for (Packet packet : packets) {
      SparseRunCodec.applyChanges(
          new ColumnReader(packet.content()), values, segmentStart + runStarts[packet.thread()]);
    }
    return values;
  }

  private CompletableFuture<int[]> allocateSharedValues() {
    return thread.combineWithSiblings(
        thread.compute(
            "receive values", () -> new int[thread.getSiblingIndex() == 0 ? keyCount : 0]),
        List::getFirst);
  }

  private CompletableFuture<int[]> receiveValues(
      CompletableFuture<List<Packet>> received, IntUnaryOperator offsetByOwner) {
    CompletableFuture<int[]> decoded =
        allocateSharedValues()
            .thenCompose(values ->
                thread.computeAfter(
                    received,
                    "receive values",
                    packets -> decodeValues(packets, offsetByOwner, values)));
    return thread.combineWithSiblings(decoded, List::getFirst);
  }

  /**
   * Returns for each owned key the sum of its subscribers' values.
   *
   * @param values this thread's value for each key
   */
  public CompletableFuture<int[]> pushSums(int[] values) {
    CompletableFuture<List<int[]>> siblingValues =
        thread.combineWithSiblings(CompletableFuture.completedFuture(values), Function.identity());
    return thread.computeAfter(
        thread.allToAll(thread.computeAfter(siblingValues, "push values", this::encodeSums)),
        "sum values",
        this::sumValues);
  }

  private List<Packet> encodeOwnedValues(int[] ownedValues, RunEncoder encoder) {
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    int[] values = IntArrays.EMPTY_ARRAY;
    for (int subscriber = 0; subscriber < subscribedIndexes.length; subscriber++) {
      int[] indexes = subscribedIndexes[subscriber];
      if (indexes.length > 0) {
        values = IntArrays.grow(values, indexes.length, 0);
        IndexArrays.gatherValues(ownedValues, indexes, values);
        encoder.writeRun(values, indexes.length, writer);
        packets.add(new Packet(subscriber, writer.drainBuffer()));
      }
    }
    return packets;
  }

  private List<Packet> encodeSubscribedIndexes() {
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    for (int subscriber = 0; subscriber < subscribedIndexes.length; subscriber++) {
      int[] indexes = subscribedIndexes[subscriber];
      if (indexes.length > 0) {
        packets.add(encodeRun(writer, subscriber, indexes, 0, indexes.length));
      }
    }
    return packets;
  }

  private int[] decodeValues(List<Packet> packets, IntUnaryOperator offsetByOwner, int[] values) {
    for (Packet packet : packets) {
      int owner = packet.thread();
      int from = segmentStart + runStarts[owner];
      new ColumnReader(packet.content()).readPackedInts(values, from);
      IndexArrays.addOffset(
          values, from, segmentStart + runStarts[owner + 1], offsetByOwner.applyAsInt(owner));
    }
    return values;
  }

  private List<Packet> encodeSums(List<int[]> siblingValues) {
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    for (int owner = 0; owner < subscribedIndexes.length; owner++) {
      int[] sums = new int[runStarts[owner + 1] - runStarts[owner]];
      int usedBits = 0;
      for (int[] values : siblingValues) {
        usedBits |= addRange(values, segmentStart + runStarts[owner], sums);
      }
      // With sorted input, a thread has no out-edge of the vertices of most owners.
      if (usedBits != 0) {
        packets.add(encodeRun(writer, owner, sums, 0, sums.length));
      }
    }
    return packets;
  }

  /** Adds the values from index {@code from} to {@code sums}, and returns their bitwise OR. */
  private static int addRange(int[] values, int from, int[] sums) {
    int usedBits = 0;
    for (int i = 0; i < sums.length; i++) {
      int value = values[from + i];
      sums[i] += value;
      usedBits |= value;
    }
    return usedBits;
  }

  private int[] sumValues(List<Packet> packets) {
    int[] sums = new int[ownedCount];
    for (Packet packet : packets) {
      int[] values = new ColumnReader(packet.content()).readPackedInts();
      IndexArrays.addValues(values, subscribedIndexes[packet.thread()], sums);
    }
    return sums;
  }

  private static Packet encodeRun(ColumnWriter writer, int target, int[] values, int from, int to) {
    return new Packet(target, writer.writePackedInts(values, from, to).drainBuffer());
  }
}
