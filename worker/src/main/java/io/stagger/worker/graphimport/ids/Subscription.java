package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.graphimport.exchange.Lane;
import io.stagger.worker.graphimport.exchange.Packet;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Links the sorted keys that a lane uses to the lanes that own them. Both sides know the order of
 * the keys, so later exchanges carry values alone. Pulls and pushes are collective operations.
 */
public final class Subscription {
  private final Lane lane;

  /** For each owner, the first of this lane's keys that it owns, followed by the key count. */
  private final int[] runStarts;

  /** For each subscriber, the indexes of its keys among the keys that this lane owns. */
  private final int[][] subscribedIndexes;

  private final int ownedCount;

  Subscription(Lane lane, int[] runStarts, int[][] subscribedIndexes, int ownedCount) {
    this.lane = lane;
    this.runStarts = runStarts;
    this.subscribedIndexes = subscribedIndexes;
    this.ownedCount = ownedCount;
  }

  /**
   * Subscribes to global indexes, and replaces each of {@code keys} with its position in the result
   * of {@link #pullValues}. This is a collective operation.
   *
   * @param firstIndexes the first global index of each lane, followed by the index count
   */
  public static CompletableFuture<Subscription> subscribe(
      Lane lane, int[] firstIndexes, int[] keys) {
    int laneCount = firstIndexes.length - 1;
    int ownedCount = firstIndexes[lane.getIndex() + 1] - firstIndexes[lane.getIndex()];
    Subscription subscription =
        new Subscription(lane, new int[laneCount + 1], new int[laneCount][0], ownedCount);
    return lane.computeAllToAll("subscribe", () -> subscription.encodeKeys(firstIndexes, keys))
        .thenCompose(
            packets -> lane.compute("add subscribers", () -> subscription.addSubscribers(packets)));
  }

  private List<Packet> encodeKeys(int[] firstIndexes, int[] keys) {
    NumericDictionary dictionary = new NumericDictionary();
    dictionary.addIdsInPlace(keys, firstIndexes[firstIndexes.length - 1]);
    long[] distinctKeys = dictionary.sortIds().values();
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
    return encodeValues(ownerIndexes);
  }

  private Subscription addSubscribers(List<Packet> packets) {
    for (Packet packet : packets) {
      subscribedIndexes[packet.lane()] = new ColumnReader(packet.content()).readInts();
    }
    return this;
  }

  /** Returns the number of keys that this lane uses. */
  public int getKeyCount() {
    return runStarts[runStarts.length - 1];
  }

  /**
   * Returns the owner's value for each key of this lane.
   *
   * @param ownedValues runs on a compute thread, and gives a value for each owned key
   */
  public CompletableFuture<int[]> pullValues(Supplier<int[]> ownedValues) {
    return lane.computeAllToAll("publish values", () -> encodeOwnedValues(ownedValues.get()))
        .thenCompose(packets -> lane.compute("receive values", () -> decodeValues(packets)));
  }

  /**
   * Returns for each owned key the sum of its subscribers' values.
   *
   * @param values a value for each key of this lane
   */
  public CompletableFuture<int[]> pushSums(int[] values) {
    return lane.computeAllToAll("push values", () -> encodeValues(values))
        .thenCompose(packets -> lane.compute("sum values", () -> sumValues(packets)));
  }

  private List<Packet> encodeOwnedValues(int[] ownedValues) {
    List<Packet> packets = new ArrayList<>();
    int[] values = IntArrays.EMPTY_ARRAY;
    for (int subscriber = 0; subscriber < subscribedIndexes.length; subscriber++) {
      int[] indexes = subscribedIndexes[subscriber];
      if (indexes.length > 0) {
        values = IntArrays.grow(values, indexes.length, 0);
        IndexArrays.gatherValues(ownedValues, indexes, values);
        packets.add(encodeRun(subscriber, values, 0, indexes.length));
      }
    }
    return packets;
  }

  private int[] decodeValues(List<Packet> packets) {
    int[] values = new int[getKeyCount()];
    for (Packet packet : packets) {
      new ColumnReader(packet.content()).readInts(values, runStarts[packet.lane()]);
    }
    return values;
  }

  private List<Packet> encodeValues(int[] values) {
    List<Packet> packets = new ArrayList<>();
    for (int owner = 0; owner < subscribedIndexes.length; owner++) {
      if (runStarts[owner] < runStarts[owner + 1]) {
        packets.add(encodeRun(owner, values, runStarts[owner], runStarts[owner + 1]));
      }
    }
    return packets;
  }

  private int[] sumValues(List<Packet> packets) {
    int[] sums = new int[ownedCount];
    for (Packet packet : packets) {
      int[] values = new ColumnReader(packet.content()).readInts();
      IndexArrays.addValues(values, subscribedIndexes[packet.lane()], sums);
    }
    return sums;
  }

  private static Packet encodeRun(int target, int[] values, int from, int to) {
    return new Packet(target, new ColumnWriter().writeInts(values, from, to).toBuffer());
  }
}
