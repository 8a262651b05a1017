package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private int ownedCount;

  /** The packet of each subscriber in {@link #pushCounts}. */
  private final Map<Integer, ByteBuffer> pushedValues = new HashMap<>();

  Subscription(ShuffleThread thread, IdSegment segment, int[] runStarts) {
    this.thread = thread;
    segmentStart = segment.start();
    keyCount = segment.tableSize();
    this.runStarts = runStarts;
    subscribedIndexes = new int[runStarts.length - 1][0];
  }

  /** Sets the owner's side, which every exchange needs. */
  Subscription setSubscribers(int[][] indexesBySubscriber, int ownedKeyCount) {
    System.arraycopy(indexesBySubscriber, 0, subscribedIndexes, 0, subscribedIndexes.length);
    ownedCount = ownedKeyCount;
    return this;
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
    CompletableFuture<IdSegment> sorted = dictionary.sortSharedIds(thread);
    int[] runStarts = new int[firstIndexes.length];
    int ownedCount = firstIndexes[thread.getIndex() + 1] - firstIndexes[thread.getIndex()];
    return thread.computeAfter(
        thread.allToAll(
            thread.computeAfter(
                sorted,
                "subscribe",
                segment ->
                    encodeKeys(
                        firstIndexes, ((VertexIds.Numeric) segment.ids()).values(), runStarts))),
        "add subscribers",
        packets ->
            new Subscription(thread, sorted.join(), runStarts)
                .setSubscribers(decodeKeys(packets, runStarts.length - 1), ownedCount));
  }

  private static List<Packet> encodeKeys(int[] firstIndexes, long[] distinctKeys, int[] runStarts) {
    int[] keys = IndexArrays.copyLowHalves(distinctKeys, distinctKeys.length);
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    for (int owner = 0; owner < runStarts.length - 1; owner++) {
      int end = Arrays.binarySearch(keys, firstIndexes[owner + 1]);
      runStarts[owner + 1] = end >= 0 ? end : -end - 1;
      if (runStarts[owner] < runStarts[owner + 1]) {
        IndexArrays.addOffset(keys, runStarts[owner], runStarts[owner + 1], -firstIndexes[owner]);
        packets.add(encodeRun(writer, owner, keys, runStarts[owner], runStarts[owner + 1]));
      }
    }
    return packets;
  }

  private static int[][] decodeKeys(List<Packet> packets, int threadCount) {
    int[][] subscribedIndexes = new int[threadCount][0];
    for (Packet packet : packets) {
      subscribedIndexes[packet.thread()] = new ColumnReader(packet.content()).readPackedInts();
    }
    return subscribedIndexes;
  }

  /** Returns the first key of this thread's segment that {@code owner} or a later thread owns. */
  public int getFirstKey(int owner) {
    return segmentStart + runStarts[owner];
  }

  /**
   * Returns an array with each owned key as many times as {@code subscriber} gave as its value in
   * {@link #pushCounts}.
   */
  public int[] expandPushedCounts(int subscriber) {
    ByteBuffer content = pushedValues.remove(subscriber);
    int[] counts =
        content == null ? IntArrays.EMPTY_ARRAY : new ColumnReader(content).readPackedInts();
    int totalCount = 0;
    for (int count : counts) {
      totalCount += count;
    }
    int[] indexes = subscribedIndexes[subscriber];
    int[] keys = new int[totalCount];
    // The keys ascend, so a running maximum repeats them without a branch on each count.
    for (int i = 0, position = 0; position < totalCount; position += counts[i++]) {
      keys[position] = indexes[i];
    }
    for (int i = 0, key = 0; i < totalCount; i++) {
      key = Math.max(key, keys[i]);
      keys[i] = key;
    }
    return keys;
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
        thread.computeAllToAll("publish values", () -> encodeOwnedValues(ownedValues.get())),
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

  private CompletableFuture<int[]> receiveValues(
      CompletableFuture<List<Packet>> received, IntUnaryOperator offsetByOwner) {
    CompletableFuture<int[]> decoded =
        thread.computeAfter(
            thread.computeOnce(received, "receive values", _ -> new int[keyCount]),
            "receive values",
            values -> decodeValues(received.join(), offsetByOwner, values));
    return thread.combineWithSiblings(decoded, List::getFirst);
  }

  /**
   * Returns for each owned key the sum of its subscribers' values.
   *
   * @param values this thread's value for each key
   */
  public CompletableFuture<int[]> pushSums(int[] values) {
    return thread.computeAfter(
        thread.allToAll(preparePush(CompletableFuture.completedFuture(values))),
        "sum values",
        this::sumValues);
  }

  /** Like {@link #pushSums}, and keeps the counts for {@link #expandPushedCounts}. */
  public CompletableFuture<int[]> pushCounts(CompletableFuture<List<Packet>> preparedCounts) {
    return thread.computeAfter(
        thread.allToAll(preparedCounts),
        "sum values",
        packets -> {
          packets.forEach(packet -> pushedValues.put(packet.thread(), packet.content()));
          return sumValues(packets);
        });
  }

  /** Encodes this thread's value for each key, which does not need the owner's side. */
  public CompletableFuture<List<Packet>> preparePush(CompletableFuture<int[]> values) {
    return thread.computeAfter(
        thread.combineWithSiblings(values, Function.identity()), "push values", this::encodeSums);
  }

  private List<Packet> encodeOwnedValues(int[] ownedValues) {
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    int[] values = IntArrays.EMPTY_ARRAY;
    for (int subscriber = 0; subscriber < subscribedIndexes.length; subscriber++) {
      int[] indexes = subscribedIndexes[subscriber];
      if (indexes.length > 0) {
        values = IntArrays.grow(values, indexes.length, 0);
        IndexArrays.gatherValues(ownedValues, indexes, values);
        packets.add(encodeRun(writer, subscriber, values, 0, indexes.length));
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
