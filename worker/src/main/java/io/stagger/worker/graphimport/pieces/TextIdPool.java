package io.stagger.worker.graphimport.pieces;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;
import static io.stagger.worker.graphimport.pieces.PieceWriter.INT64;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Interns string ids. A handle is the number of distinct ids that were added earlier. Ids are
 * compared in full, so equal hashes never merge two of them.
 */
public final class TextIdPool implements IdPool {
  private static final int MAX_TEXT_BYTES = Integer.MAX_VALUE - 64;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private byte[] utf8;
  private int[] offsets = new int[64];
  private int idCount;

  /** Open addressing. A slot has 32 bits of the hash above the handle plus 1, or is 0. */
  private long[] slots = new long[64];

  /** The id that {@link #readIds} decodes. */
  private byte[] decodedId = new byte[128];

  public TextIdPool() {
    this(0);
  }

  /** Holds {@code expectedBytes} of ids, and a few more such as splitters, without a copy. */
  public TextIdPool(long expectedBytes) {
    utf8 = new byte[(int) Math.min(1024 + expectedBytes + expectedBytes / 16, MAX_TEXT_BYTES)];
  }

  /** Returns the handle of the id from {@code from} inclusive to {@code to} exclusive. */
  public int addId(byte[] bytes, int from, int to) {
    int hash = (int) hashBytes(bytes, from, to);
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (long entry; (entry = slots[slot]) != 0; slot = (slot + 1) & mask) {
      int id = (int) entry - 1;
      if ((int) (entry >>> Integer.SIZE) == hash && matchesBytes(id, bytes, from, to)) {
        return id;
      }
    }
    appendId(bytes, from, to);
    slots[slot] = (long) hash << Integer.SIZE | idCount;
    if (idCount > slots.length / 2) {
      growSlots();
    }
    return idCount - 1;
  }

  public boolean matchesBytes(int id, byte[] bytes, int from, int to) {
    return Arrays.equals(utf8, offsets[id], offsets[id + 1], bytes, from, to);
  }

  /** Returns the total length of the distinct ids. */
  public int getTextBytes() {
    return offsets[idCount];
  }

  public int getIdCount() {
    return idCount;
  }

  /** Invalidates all handles. */
  public void clearIds() {
    idCount = 0;
    Arrays.fill(slots, 0);
  }

  @Override
  public void writeIds(long[] ids, int from, int to, PieceWriter writer) {
    for (int index = from, previousStart = 0, previousEnd = 0; index < to; index++) {
      int start = offsets[(int) ids[index]];
      int end = offsets[(int) ids[index] + 1];
      int mismatch = Arrays.mismatch(utf8, previousStart, previousEnd, utf8, start, end);
      int prefixLength = mismatch < 0 ? end - start : mismatch;
      int suffixLength = end - start - prefixLength;
      writer
          .writeNumber(prefixLength)
          .writeNumber(suffixLength)
          .writeBytes(utf8, start + prefixLength, suffixLength);
      previousStart = start;
      previousEnd = end;
    }
  }

  @Override
  public void readIds(PieceReader reader, long[] ids, int from, int to) {
    for (int index = from; index < to; index++) {
      int prefixLength = reader.readInt();
      int length = prefixLength + reader.readInt();
      if (length > decodedId.length) {
        decodedId = Arrays.copyOf(decodedId, 2 * length);
      }
      reader.readBytes(decodedId, prefixLength, length - prefixLength);
      ids[index] = addId(decodedId, 0, length);
    }
  }

  @Override
  public int compareIds(long left, long right) {
    return Arrays.compareUnsigned(
        utf8,
        offsets[(int) left],
        offsets[(int) left + 1],
        utf8,
        offsets[(int) right],
        offsets[(int) right + 1]);
  }

  @Override
  public int[] computeOrder(long[] ids, int count) {
    return TextSorter.computeOrder(utf8, offsets, ids, count);
  }

  @Override
  public long hashId(long id) {
    return hashBytes(utf8, offsets[(int) id], offsets[(int) id + 1]);
  }

  @Override
  public int getTextLength(long id) {
    return offsets[(int) id + 1] - offsets[(int) id];
  }

  @Override
  public long copyId(IdPool other, long id) {
    TextIdPool text = (TextIdPool) other;
    return addId(text.utf8, text.offsets[(int) id], text.offsets[(int) id + 1]);
  }

  @Override
  public VertexIds toVertexIds(long[] ids, boolean isUnsigned) {
    int[] indexes = new int[ids.length];
    Arrays.setAll(indexes, index -> (int) ids[index]);
    return new VertexIds.Text(utf8, offsets).selectIds(indexes);
  }

  private static long hashBytes(byte[] bytes, int from, int to) {
    long hash = (long) to - from;
    long lastWord = 0;
    if (to - from >= Long.BYTES) {
      for (int offset = from; offset < to - Long.BYTES; offset += Long.BYTES) {
        hash = Long.rotateLeft((hash ^ (long) INT64.get(bytes, offset)) * MULTIPLIER, 29);
      }
      lastWord = (long) INT64.get(bytes, to - Long.BYTES);
    } else {
      for (int offset = from; offset < to; offset++) {
        lastWord = lastWord << Byte.SIZE | (bytes[offset] & 0xFF);
      }
    }
    return INTEGERS.hashId(hash * MULTIPLIER ^ lastWord);
  }

  private void appendId(byte[] bytes, int from, int to) {
    long end = (long) offsets[idCount] + to - from;
    if (end > MAX_TEXT_BYTES) {
      throw new StaggerException(
          ErrorCode.REFUSED,
          ("the distinct string ids of one import task exceed %d bytes; shorten the ids, or remove"
                  + " the vertices with the most out-edges")
              .formatted(MAX_TEXT_BYTES));
    }
    // TextSorter loads eight bytes at any offset of an id.
    if (end + Long.BYTES > utf8.length) {
      utf8 = Arrays.copyOf(utf8, (int) Math.min(end + end / 2, MAX_TEXT_BYTES) + Long.BYTES);
    }
    System.arraycopy(bytes, from, utf8, offsets[idCount], to - from);
    offsets = IntArrays.grow(offsets, idCount + 2);
    offsets[++idCount] = (int) end;
  }

  private void growSlots() {
    long[] previousSlots = slots;
    slots = new long[2 * previousSlots.length];
    int mask = slots.length - 1;
    for (long entry : previousSlots) {
      if (entry != 0) {
        int slot = (int) (entry >>> Integer.SIZE) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
      }
    }
  }
}
