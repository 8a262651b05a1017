package io.stagger.worker.graphimport.join;

import io.stagger.worker.pipeline.Piece;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** A hash table of the {@link IdRecords} in some pieces, which it does not copy. */
final class ValueTable {
  static final int NO_ROW = -1;

  private final byte[][] arrays;
  private final int[] offsets;

  /** Each element is a row plus 1, or 0 if it is free. */
  private final int[] table;

  private final BitSet matchedRows = new BitSet();
  private int duplicateRow = NO_ROW;

  ValueTable(List<Piece> pieces) {
    int rowCount = 0;
    for (Piece piece : pieces) {
      int end = piece.offset() + piece.length();
      for (int offset = piece.offset();
          offset < end;
          offset = IdRecords.getEnd(piece.bytes(), offset)) {
        rowCount++;
      }
    }
    arrays = new byte[rowCount][];
    offsets = new int[rowCount];
    table = new int[Math.multiplyExact(Integer.highestOneBit(rowCount + rowCount / 2 + 1), 2)];
    int row = 0;
    for (Piece piece : pieces) {
      int end = piece.offset() + piece.length();
      for (int offset = piece.offset();
          offset < end;
          offset = IdRecords.getEnd(piece.bytes(), offset)) {
        arrays[row] = piece.bytes();
        offsets[row] = offset;
        int position = findPosition(piece.bytes(), offset);
        if (table[position] != 0 && duplicateRow == NO_ROW) {
          duplicateRow = row;
        }
        table[position] = ++row;
      }
    }
  }

  /** Returns a row whose id an earlier row has, or {@link #NO_ROW}. */
  int getDuplicateRow() {
    return duplicateRow;
  }

  /** Counts the rows with the id of {@code row}. */
  int countEqualRows(int row) {
    int count = 0;
    for (int other = 0; other < offsets.length; other++) {
      count += hasId(other, arrays[row], offsets[row]) ? 1 : 0;
    }
    return count;
  }

  /** Returns the row with the id of the record at {@code offset}, or {@link #NO_ROW}. */
  int matchRow(byte[] bytes, int offset) {
    int row = table[findPosition(bytes, offset)] - 1;
    if (row != NO_ROW) {
      matchedRows.set(row);
    }
    return row;
  }

  int countUnmatchedRows() {
    return offsets.length - matchedRows.cardinality();
  }

  int findUnmatchedRow() {
    return matchedRows.nextClearBit(0);
  }

  long getPayload(int row) {
    return IdRecords.getPayload(arrays[row], offsets[row]);
  }

  byte[] copyId(int row) {
    return Arrays.copyOfRange(
        arrays[row],
        offsets[row] + IdRecords.HEADER_BYTES,
        IdRecords.getEnd(arrays[row], offsets[row]));
  }

  private int findPosition(byte[] bytes, int offset) {
    int position = (int) IdRecords.hashId(bytes, offset) & (table.length - 1);
    while (table[position] != 0 && !hasId(table[position] - 1, bytes, offset)) {
      position = (position + 1) & (table.length - 1);
    }
    return position;
  }

  private boolean hasId(int row, byte[] bytes, int offset) {
    return Arrays.equals(
        arrays[row],
        offsets[row] + IdRecords.HEADER_BYTES,
        IdRecords.getEnd(arrays[row], offsets[row]),
        bytes,
        offset + IdRecords.HEADER_BYTES,
        IdRecords.getEnd(bytes, offset));
  }
}
