package io.stagger.formats;

/** The decoded fields of one row, as ranges of one array. */
public interface RowText {
  byte[] getBytes();

  int getStart(int field);

  int getLength(int field);
}
