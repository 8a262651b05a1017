package io.stagger.formats;

/** Receives the ids of a row from a reader. */
public interface IdSink {
  /**
   * Sets the id at {@code idIndex} of the current row. {@code signs} are those of this id alone.
   */
  void setId(int idIndex, long id, IdSigns signs);

  void appendTextId(byte[] bytes, int start, int length);
}
