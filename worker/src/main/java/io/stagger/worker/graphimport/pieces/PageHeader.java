package io.stagger.worker.graphimport.pieces;

import io.stagger.worker.pipeline.Piece;

/**
 * The start of a page. {@code firstSource} and {@code lastSource} are valid if {@link #isSorted}.
 */
public record PageHeader(
    int edgeCount, int runCount, int flags, long firstSource, long lastSource) {
  static final int KEYS_FLAG = 1;
  static final int SINGLE_EDGES_FLAG = 2;

  /** The page's only run continues the last run of the previous page. */
  static final int CONTINUATION_FLAG = 4;

  static final int SORTED_FLAG = 8;

  public static PageHeader readHeader(Piece page) {
    return readHeader(new PieceReader(page));
  }

  static PageHeader readHeader(PieceReader reader) {
    int edgeCount = reader.readInt();
    int runCount = reader.readInt();
    int flags = reader.readInt();
    if ((flags & SORTED_FLAG) == 0) {
      return new PageHeader(edgeCount, runCount, flags, 0, 0);
    }
    long firstSource = PieceReader.decodeZigzag(reader.readNumber());
    return new PageHeader(
        edgeCount, runCount, flags, firstSource, firstSource + reader.readNumber());
  }

  /** Returns whether the page is an {@link EdgePage} of ascending integer sources, without keys. */
  public boolean isSorted() {
    return hasFlag(SORTED_FLAG);
  }

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  void writeHeader(PieceWriter writer) {
    writer.writeNumber(edgeCount).writeNumber(runCount).writeNumber(flags);
    if (isSorted()) {
      writer.writeNumber(PieceWriter.encodeZigzag(firstSource));
      writer.writeNumber(lastSource - firstSource);
    }
  }
}
