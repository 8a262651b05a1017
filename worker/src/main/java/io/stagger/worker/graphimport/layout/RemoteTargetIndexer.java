package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.rows.RowChunk;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the distinct remote targets of a partition with a radix sort, whose cost does not depend on
 * the size of the graph. Local and remote targets alternate at random, so no loop branches on that.
 */
final class RemoteTargetIndexer {
  private static final int MAX_DIGIT_BITS = 12;
  private static final int BATCH_SIZE = 4096;

  private final int passCount;
  private final int digitBits;

  /** For each remote edge, its target in the high half and its ordinal in the low half. */
  private long[] keys = LongArrays.EMPTY_ARRAY;

  private long[] spareKeys = LongArrays.EMPTY_ARRAY;
  private int[] rowsByOrdinal = IntArrays.EMPTY_ARRAY;
  private int[] distinctTargets = IntArrays.EMPTY_ARRAY;
  private int firstVertex;
  private int vertexCount;

  RemoteTargetIndexer(int graphVertexCount) {
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(graphVertexCount);
    passCount = Math.ceilDiv(bitCount, MAX_DIGIT_BITS);
    digitBits = Math.ceilDiv(bitCount, passCount);
  }

  /** Replaces each target of {@code edges} with its row, and returns the remote targets. */
  int[] replaceTargetsWithRows(List<RowChunk> edges, int firstVertex, int vertexCount) {
    this.firstVertex = firstVertex;
    this.vertexCount = vertexCount;
    int keyCount = 0;
    for (RowChunk chunk : edges) {
      int[] targets = chunk.targets();
      for (int from = 0; from < targets.length; from += BATCH_SIZE) {
        keys = LongArrays.grow(keys, keyCount + BATCH_SIZE, keyCount);
        keyCount = addKeys(targets, from, Math.min(targets.length, from + BATCH_SIZE), keyCount);
      }
    }
    for (int pass = 0; pass < passCount; pass++) {
      sortByDigit(keyCount, Integer.SIZE + pass * digitBits);
    }
    rowsByOrdinal = IntArrays.grow(rowsByOrdinal, keyCount + 1, 0);
    distinctTargets = IntArrays.grow(distinctTargets, keyCount, 0);
    int distinctCount = assignRows(keyCount);
    int ordinal = 0;
    for (RowChunk chunk : edges) {
      ordinal = storeRows(chunk.targets(), ordinal);
    }
    return Arrays.copyOf(distinctTargets, distinctCount);
  }

  /** Returns -1 if {@code target} is remote, and 0 if it is local. */
  private int getRemoteMask(int target) {
    return ((target - firstVertex) | (firstVertex + vertexCount - 1 - target)) >> 31;
  }

  private int addKeys(int[] targets, int from, int to, int firstOrdinal) {
    int ordinal = firstOrdinal;
    for (int i = from; i < to; i++) {
      keys[ordinal] = ((long) targets[i] << Integer.SIZE) | ordinal;
      ordinal -= getRemoteMask(targets[i]);
    }
    return ordinal;
  }

  private void sortByDigit(int keyCount, int shift) {
    long[] sortedKeys = LongArrays.grow(spareKeys, keyCount, 0);
    int[] offsets = new int[1 << digitBits];
    countDigits(keyCount, shift, offsets);
    IndexArrays.convertCountsToOffsets(offsets);
    scatterKeys(keyCount, shift, offsets, sortedKeys);
    spareKeys = keys;
    keys = sortedKeys;
  }

  private void countDigits(int keyCount, int shift, int[] counts) {
    for (int i = 0; i < keyCount; i++) {
      counts[(int) (keys[i] >>> shift) & (counts.length - 1)]++;
    }
  }

  private void scatterKeys(int keyCount, int shift, int[] offsets, long[] sortedKeys) {
    for (int i = 0; i < keyCount; i++) {
      sortedKeys[offsets[(int) (keys[i] >>> shift) & (offsets.length - 1)]++] = keys[i];
    }
  }

  private int assignRows(int keyCount) {
    int remoteIndex = -1;
    int previousTarget = -1;
    for (int i = 0; i < keyCount; i++) {
      int target = (int) (keys[i] >>> Integer.SIZE);
      remoteIndex += (previousTarget - target) >>> 31;
      previousTarget = target;
      distinctTargets[remoteIndex] = target;
      rowsByOrdinal[(int) keys[i]] = vertexCount + remoteIndex;
    }
    return remoteIndex + 1;
  }

  private int storeRows(int[] targets, int firstOrdinal) {
    int ordinal = firstOrdinal;
    for (int i = 0; i < targets.length; i++) {
      int remoteMask = getRemoteMask(targets[i]);
      int localRow = targets[i] - firstVertex;
      targets[i] = (rowsByOrdinal[ordinal] & remoteMask) | (localRow & ~remoteMask);
      ordinal -= remoteMask;
    }
    return ordinal;
  }
}
