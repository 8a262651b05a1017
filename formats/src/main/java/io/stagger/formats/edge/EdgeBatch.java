package io.stagger.formats.edge;

import io.stagger.formats.IdSigns;
import io.stagger.formats.IdSink;
import io.stagger.formats.UnmatchedIdException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable buffer of rows, small enough to stay in the CPU cache. */
public final class EdgeBatch implements IdSink {
  public static final int CAPACITY = 2048;

  private static final int TARGET_TEXT_BYTES = 256 * 1024;

  /** The number of valid rows. */
  public int count;

  /** The first id of each row, if ids are integers. */
  public final long[] sources = new long[CAPACITY];

  /** The second id of each row, if ids are integers and rows are edges. */
  public final long[] targets = new long[CAPACITY];

  /** The weight or value of each row, if its shape has one. */
  public final double[] values = new double[CAPACITY];

  /** The concatenated ids, if they are strings. A read may replace the array. */
  public byte[] text = new byte[0];

  /**
   * Id {@code j} of row {@code r} starts at offset {@code r * idCount + j} and ends at the next.
   */
  public final int[] textOffsets = new int[2 * CAPACITY + 1];

  /** The signs of all integer ids that this buffer has held. {@link #clear} keeps them. */
  public IdSigns idSigns = IdSigns.NONE;

  /** The number of bad rows that all reads into this buffer have skipped. */
  public long badRowCount;

  /**
   * The number of rows that all reads into this buffer have skipped as {@link
   * UnmatchedIdException}.
   */
  public long unmatchedRowCount;

  private int textIdCount;
  private @Nullable EdgeBatch loneSources;

  /** The signs of the ids of the incomplete row, which count only once it is complete. */
  private final IdSigns[] rowSigns = {IdSigns.NONE, IdSigns.NONE};

  public void clear() {
    count = 0;
    textIdCount = 0;
    if (loneSources != null) {
      loneSources.clear();
    }
  }

  public boolean isFull() {
    return count == CAPACITY
        || textOffsets[textIdCount] >= TARGET_TEXT_BYTES
        || (loneSources != null && loneSources.isFull());
  }

  /**
   * Returns the sources that an adjacency list names without targets, as rows of {@link
   * RowShape#VERTEX}, or null if the last read found none.
   */
  public @Nullable EdgeBatch findLoneSources() {
    return loneSources == null || loneSources.count == 0 ? null : loneSources;
  }

  public EdgeBatch getOrCreateLoneSources() {
    if (loneSources == null) {
      loneSources = new EdgeBatch();
    }
    return loneSources;
  }

  /** Makes the id valid that {@link #getOrCreateLoneSources} has received. */
  public void completeLoneSource() {
    EdgeBatch vertices = getOrCreateLoneSources();
    vertices.completeRow();
    idSigns = idSigns.merge(vertices.idSigns);
  }

  /** Returns the largest integer id of the rows, which are edges, or 0 if none is positive. */
  long findMaxVertexId() {
    long maxId = 0;
    int integerRowCount = textIdCount == 0 ? count : 0;
    for (int row = 0; row < integerRowCount; row++) {
      maxId = Math.max(maxId, Math.max(sources[row], targets[row]));
    }
    return maxId;
  }

  /** Makes the row at index {@link #count} valid. */
  public void completeRow() {
    idSigns = idSigns.merge(rowSigns[0]).merge(rowSigns[1]);
    Arrays.fill(rowSigns, IdSigns.NONE);
    count++;
  }

  /** Removes the ids of the incomplete row at index {@link #count}, and counts it as bad. */
  public void discardRow(RowShape shape) {
    textIdCount = Math.min(textIdCount, count * shape.getIdCount());
    Arrays.fill(rowSigns, IdSigns.NONE);
    badRowCount++;
  }

  @Override
  public void setId(int idIndex, long id, IdSigns signs) {
    (idIndex == 0 ? sources : targets)[count] = id;
    rowSigns[idIndex] = signs;
  }

  @Override
  public void appendTextId(byte[] bytes, int start, int length) {
    int offset = textOffsets[textIdCount];
    if (offset + length > text.length) {
      text = Arrays.copyOf(text, 2 * (offset + length));
    }
    System.arraycopy(bytes, start, text, offset, length);
    textOffsets[++textIdCount] = offset + length;
  }
}
