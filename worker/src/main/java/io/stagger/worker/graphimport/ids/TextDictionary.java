package io.stagger.worker.graphimport.ids;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Indexes string ids in the order of their UTF-8 bytes, which keeps the URLs of a host together.
 * Ids are compared in full, so equal hash codes never merge two of them.
 */
final class TextDictionary extends IdDictionary {
  private static final int MAX_TEXT_BYTES = Integer.MAX_VALUE - 8;

  private static final int BATCH_ID_COUNT = 256;

  private final int[] prefetchedBytes = new int[BATCH_ID_COUNT];
  private final CRC32C checksum = new CRC32C();
  private final List<int[]> columns = new ArrayList<>();
  private byte[] utf8 = new byte[1024];
  private int[] offsets = new int[64];
  private int distinctCount;

  /** Open addressing. A slot holds a hash code and the id's insertion number plus one, or zero. */
  private long[] slots = new long[64];

  @Override
  public int[] addIds(VertexIds ids, int count) {
    VertexIds.Text text = (VertexIds.Text) ids;
    int[] numbers = new int[count];
    for (int from = 0; from < count; from += BATCH_ID_COUNT) {
      addBatch(text.utf8(), text.offsets(), from, Math.min(count, from + BATCH_ID_COUNT), numbers);
    }
    columns.add(numbers);
    return numbers;
  }

  /** A lookup has three dependent cache misses. Those of a batch overlap in a branch-free loop. */
  private void addBatch(byte[] bytes, int[] starts, int from, int to, int[] numbers) {
    for (int i = from; i < to; i++) {
      checksum.reset();
      checksum.update(bytes, starts[i], starts[i + 1] - starts[i]);
      numbers[i] = (int) checksum.getValue();
    }
    for (int i = from; i < to; i++) {
      int end = offsets[(int) slots[numbers[i] & (slots.length - 1)]];
      int start = end - (starts[i + 1] - starts[i]);
      prefetchedBytes[i - from] = utf8[Math.max(0, start)] + utf8[Math.max(0, end - 1)];
    }
    for (int i = from; i < to; i++) {
      numbers[i] = addId(bytes, starts[i], starts[i + 1], numbers[i]);
    }
  }

  private int addId(byte[] bytes, int from, int to, int hash) {
    int slot = hash & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int number = (int) slots[slot] - 1;
      if ((int) (slots[slot] >>> Integer.SIZE) == hash
          && Arrays.equals(utf8, offsets[number], offsets[number + 1], bytes, from, to)) {
        return number;
      }
    }
    appendId(bytes, from, to);
    slots[slot] = ((long) hash << Integer.SIZE) | distinctCount;
    if (distinctCount > slots.length / 2) {
      growSlots();
    }
    return distinctCount - 1;
  }

  private void appendId(byte[] bytes, int from, int to) {
    long end = (long) offsets[distinctCount] + to - from;
    if (end > MAX_TEXT_BYTES) {
      throw new StaggerException(
          ErrorCode.REFUSED,
          "the distinct string ids of one worker thread exceed %d bytes; add workers"
              .formatted(MAX_TEXT_BYTES));
    }
    if (end > utf8.length) {
      utf8 = Arrays.copyOf(utf8, (int) Math.min(2 * end, MAX_TEXT_BYTES));
    }
    System.arraycopy(bytes, from, utf8, offsets[distinctCount], to - from);
    offsets = IntArrays.grow(offsets, distinctCount + 2);
    offsets[++distinctCount] = (int) end;
  }

  private void growSlots() {
    long[] previousSlots = slots;
    slots = new long[2 * previousSlots.length];
    for (long entry : previousSlots) {
      if (entry != 0) {
        int slot = (int) (entry >>> Integer.SIZE) & (slots.length - 1);
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = entry;
      }
    }
  }

  /** Each part's own ids form its segment, so the table repeats an id that several parts have. */
  @Override
  Indexer createIndexer(List<IdDictionary> parts) {
    int[][] orders = new int[parts.size()][];
    return new Indexer() {
      @Override
      public void scanColumns(int part) {
        orders[part] = getPart(part).computeOrder();
      }

      @Override
      public VertexIds listSegment(int part) {
        return getPart(part).getIds().selectIds(orders[part]);
      }

      @Override
      public void storeIndexes(int part, int[] segmentStarts) {
        getPart(part).renumberColumns(orders[part], segmentStarts[part]);
      }

      private TextDictionary getPart(int part) {
        return (TextDictionary) parts.get(part);
      }
    };
  }

  private VertexIds.Text getIds() {
    return new VertexIds.Text(utf8, offsets);
  }

  private int[] computeOrder() {
    return TextSorter.computeOrder(getIds(), distinctCount);
  }

  private void renumberColumns(int[] order, int firstIndex) {
    int[] indexes = new int[distinctCount];
    for (int index = 0; index < distinctCount; index++) {
      indexes[order[index]] = firstIndex + index;
    }
    for (int[] column : columns) {
      IndexArrays.gatherValues(indexes, column, column);
    }
  }
}
