package io.stagger.worker.graphimport.phases;

import io.stagger.worker.dataset.PairSorter;
import io.stagger.worker.graphimport.pieces.EdgePage;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PageHeader;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.pipeline.Piece;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Gives ascending <em>numbers</em> to the integer ids of a range's sorted pages, in one pass and
 * without a hash table. The <em>interval</em> is the span of the sources and their near targets.
 * Each of its ids has a number, whether it occurs or not, so near edges are valid for numbers too.
 * Only far targets are sorted. One thread reuses an instance for many ranges.
 *
 * <p>The sources are divided into <em>windows</em> of about a unit's size, for {@link
 * RemoteRowEstimator}.
 */
final class IdNumbering {
  static final int MAX_WINDOW_COUNT = Byte.SIZE;

  private static final int MAX_NEAR_DISTANCE = -Short.MIN_VALUE;

  /** The number of each far edge's target, in the order of the pages. */
  int[] farNumbers = IntArrays.EMPTY_ARRAY;

  /** The first far edge of each page, followed by their count. */
  final IntArrayList pageFarOffsets = new IntArrayList();

  /** For each number, a bit for each window that links to it. */
  byte[] windowMasks = ByteArrays.EMPTY_ARRAY;

  private final EdgePage page = new EdgePage();
  private final PairSorter sorter = new PairSorter();
  private long firstSource;
  private int sourceSpan;
  private int windowCount;

  /** From the first source: 1 plus the out-degree, or 0 if the id is no source. */
  private int[] sourceSizes = IntArrays.EMPTY_ARRAY;

  /** Like {@link #windowMasks}, from {@link #MAX_NEAR_DISTANCE} before the first source. */
  private byte[] nearMasks = ByteArrays.EMPTY_ARRAY;

  private long[] farTargets = LongArrays.EMPTY_ARRAY;
  private int[] farOrder = IntArrays.EMPTY_ARRAY;

  /** Pairs of a window's bit and the end of consecutive far edges from that window. */
  private final IntArrayList farWindows = new IntArrayList();

  private long firstIntervalId;
  private int intervalLength;
  private int firstIntervalNumber;
  private int numberCount;

  /**
   * Returns whether {@code pages} are sorted, with a span of sources that is no larger than they.
   */
  static boolean isDense(List<Piece> pages) {
    List<PageHeader> headers = pages.stream().map(PageHeader::readHeader).toList();
    if (headers.isEmpty() || !headers.stream().allMatch(PageHeader::isSorted)) {
      return false;
    }
    long first = headers.stream().mapToLong(PageHeader::firstSource).min().orElseThrow();
    long last = headers.stream().mapToLong(PageHeader::lastSource).max().orElseThrow();
    long size = headers.stream().mapToLong(page -> (long) page.edgeCount() + page.runCount()).sum();
    return first > Long.MIN_VALUE + MAX_NEAR_DISTANCE
        && last < Long.MAX_VALUE - MAX_NEAR_DISTANCE
        && Long.compareUnsigned(last - first, size) < 0;
  }

  /** Numbers the ids of {@code pages}, which are sorted and have a small span of sources. */
  void numberIds(List<Piece> pages, boolean weighted, int newWindowCount) {
    scanPages(
        pages,
        weighted,
        newWindowCount,
        (reader, farOffset) -> {
          farTargets = LongArrays.grow(farTargets, farOffset + page.getFarCount());
          page.readFarTargets(reader, farTargets, farOffset);
        });
    numberFarTargets();
    mergeWindowMasks();
  }

  /** As {@link #numberIds}, for {@code pages} whose ids are the numbers below {@code idCount}. */
  void adoptNumbers(List<Piece> pages, boolean weighted, int newWindowCount, int idCount) {
    scanPages(
        pages,
        weighted,
        newWindowCount,
        (reader, farOffset) -> {
          farTargets = LongArrays.grow(farTargets, page.getFarCount(), 0);
          page.readFarTargets(reader, farTargets, 0);
          farNumbers = IntArrays.grow(farNumbers, farOffset + page.getFarCount());
          for (int edge = 0; edge < page.getFarCount(); edge++) {
            farNumbers[farOffset + edge] = (int) farTargets[edge];
          }
        });
    firstIntervalNumber = (int) firstIntervalId;
    numberCount = idCount;
    mergeWindowMasks();
  }

  /** Finds the interval. {@code onFarTargets} gets a page's reader, and its first far edge. */
  private void scanPages(
      List<Piece> pages,
      boolean weighted,
      int newWindowCount,
      ObjIntConsumer<PieceReader> onFarTargets) {
    List<PageHeader> headers = pages.stream().map(PageHeader::readHeader).toList();
    firstSource = headers.stream().mapToLong(PageHeader::firstSource).min().orElse(0);
    long lastSource = headers.stream().mapToLong(PageHeader::lastSource).max().orElse(-1);
    sourceSpan = Math.toIntExact(lastSource + 1 - firstSource);
    windowCount = newWindowCount;
    sourceSizes = IntArrays.grow(sourceSizes, sourceSpan, 0);
    Arrays.fill(sourceSizes, 0, sourceSpan, 0);
    int paddedSpan = Math.addExact(sourceSpan, 2 * MAX_NEAR_DISTANCE);
    nearMasks = ByteArrays.grow(nearMasks, paddedSpan, 0);
    Arrays.fill(nearMasks, 0, paddedSpan, (byte) 0);
    pageFarOffsets.clear();
    pageFarOffsets.add(0);
    farWindows.clear();
    for (Piece piece : pages) {
      PieceReader reader = PageCodec.openPage(piece, weighted, page);
      int farOffset = pageFarOffsets.topInt();
      pageFarOffsets.add(Math.addExact(farOffset, page.getFarCount()));
      onFarTargets.accept(reader, farOffset);
      scanPage(farOffset);
    }
    int from = 0;
    while (from < MAX_NEAR_DISTANCE && nearMasks[from] == 0) {
      from++;
    }
    int to = paddedSpan;
    while (to > MAX_NEAR_DISTANCE + sourceSpan && nearMasks[to - 1] == 0) {
      to--;
    }
    firstIntervalId = firstSource - MAX_NEAR_DISTANCE + from;
    intervalLength = to - from;
  }

  private void mergeWindowMasks() {
    int from = (int) (firstIntervalId - firstSource) + MAX_NEAR_DISTANCE;
    windowMasks = ByteArrays.grow(windowMasks, numberCount, 0);
    Arrays.fill(windowMasks, 0, numberCount, (byte) 0);
    System.arraycopy(nearMasks, from, windowMasks, firstIntervalNumber, intervalLength);
    for (int index = 0, edge = 0; index < farWindows.size(); index += 2) {
      markFarTargets(edge, farWindows.getInt(index + 1), farWindows.getInt(index));
      edge = farWindows.getInt(index + 1);
    }
  }

  int getNumberCount() {
    return numberCount;
  }

  int getWindowCount() {
    return windowCount;
  }

  /** Returns the id minus the number of all ids in the interval. */
  long getIntervalOffset() {
    return firstIntervalId - firstIntervalNumber;
  }

  int getFirstSourceNumber() {
    return (int) (firstSource - getIntervalOffset());
  }

  /** Returns 1 plus the out-degree of each number from the first source, or 0 for other ids. */
  int[] listSourceSizes() {
    return Arrays.copyOf(sourceSizes, sourceSpan);
  }

  /** Returns the numbers of the ids that occur, ascending. */
  int[] listUsedNumbers() {
    int[] numbers = new int[numberCount];
    int firstSourceNumber = getFirstSourceNumber();
    int count = 0;
    for (int number = 0; number < numberCount; number++) {
      int offset = number - firstSourceNumber;
      int size = Integer.compareUnsigned(offset, sourceSpan) < 0 ? sourceSizes[offset] : 0;
      numbers[count] = number;
      count += -(size | (windowMasks[number] & 0xFF)) >>> 31;
    }
    return count == numberCount ? numbers : Arrays.copyOf(numbers, count);
  }

  long[] findIds(int[] numbers) {
    long[] ids = new long[numbers.length];
    for (int index = 0; index < numbers.length; index++) {
      int offset = numbers[index] - firstIntervalNumber;
      ids[index] =
          offset >= 0 && offset < intervalLength
              ? firstIntervalId + offset
              : farTargets[numbers[index] - (offset < 0 ? 0 : intervalLength)];
    }
    return ids;
  }

  /** Returns the offset from the first source at which {@code window} starts. */
  int computeWindowStart(int window) {
    return (int) Math.ceilDiv((long) window * sourceSpan, windowCount);
  }

  private void scanPage(int farOffset) {
    for (int fromRun = 0, toRun; fromRun < page.runCount; fromRun = toRun) {
      int window = (int) ((page.sources[fromRun] - firstSource) * windowCount / sourceSpan);
      long endSource = firstSource + computeWindowStart(window + 1);
      toRun = page.runCount;
      while (page.sources[toRun - 1] >= endSource) {
        toRun--;
      }
      scanRuns(fromRun, toRun, 1 << window);
      farWindows.add(1 << window);
      farWindows.add(farOffset + page.farOffsets[toRun]);
    }
  }

  private void scanRuns(int fromRun, int toRun, int windowBit) {
    byte[] masks = nearMasks;
    short[] differences = page.nearDifferences;
    int[] nearOffsets = page.nearOffsets;
    int[] farOffsets = page.farOffsets;
    for (int run = fromRun, edge = nearOffsets[run]; run < toRun; run++) {
      int offset = (int) (page.sources[run] - firstSource);
      int end = nearOffsets[run + 1];
      int degree = end - edge + farOffsets[run + 1] - farOffsets[run];
      sourceSizes[offset] = Math.max(1, sourceSizes[offset]) + degree;
      for (int base = offset + MAX_NEAR_DISTANCE; edge != end; edge++) {
        masks[base + differences[edge]] |= (byte) windowBit;
      }
    }
  }

  /** Also moves the distinct targets outside the interval to the start of {@link #farTargets}. */
  private void numberFarTargets() {
    int farCount = pageFarOffsets.topInt();
    farOrder = IntArrays.grow(farOrder, farCount, 0);
    farNumbers = IntArrays.grow(farNumbers, farCount, 0);
    for (int edge = 0; edge < farCount; edge++) {
      farOrder[edge] = edge;
    }
    sorter.sortPairs(farTargets, farOrder, farCount);
    int from = countSmallerTargets(firstIntervalId, farCount);
    int to = countSmallerTargets(firstIntervalId + intervalLength, farCount);
    firstIntervalNumber = numberDistinctTargets(0, from, 0, 0);
    for (int rank = from; rank < to; rank++) {
      farNumbers[farOrder[rank]] = (int) (farTargets[rank] - getIntervalOffset());
    }
    numberCount =
        Math.addExact(
            intervalLength,
            numberDistinctTargets(to, farCount, firstIntervalNumber, intervalLength));
  }

  private int countSmallerTargets(long id, int farCount) {
    int low = 0;
    for (int high = farCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (farTargets[middle] < id) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Moves the distinct sorted targets to {@code firstIndex}, and returns their end. The number of
   * each is its new index plus {@code numberOffset}.
   */
  private int numberDistinctTargets(int from, int to, int firstIndex, int numberOffset) {
    long[] targets = farTargets;
    int index = firstIndex - 1;
    long previous = from < to ? ~targets[from] : 0;
    for (int rank = from; rank < to; rank++) {
      long difference = targets[rank] ^ previous;
      previous = targets[rank];
      index += (int) ((difference | -difference) >>> 63);
      targets[index] = previous;
      farNumbers[farOrder[rank]] = index + numberOffset;
    }
    return index + 1;
  }

  private void markFarTargets(int fromEdge, int toEdge, int windowBit) {
    for (int edge = fromEdge; edge < toEdge; edge++) {
      windowMasks[farNumbers[edge]] |= (byte) windowBit;
    }
  }
}
