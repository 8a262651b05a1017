package io.stagger.worker.pipeline.spill;

import io.stagger.worker.pipeline.Piece;
import java.io.IOException;
import java.util.List;

/** Stored pieces of one task that are adjacent, and so take one read. */
public final class PieceRun {
  private final int task;
  private final Segment segment;
  private final int from;
  private final int to;

  PieceRun(int task, Segment segment, int from, int to) {
    this.task = task;
    this.segment = segment;
    this.from = from;
    this.to = to;
  }

  public int getTask() {
    return task;
  }

  public int getPieceCount() {
    return to - from;
  }

  public int getByteCount() {
    return segment.offsets()[to] - segment.offsets()[from];
  }

  public int getPartition(int piece) {
    return segment.partitions()[from + piece];
  }

  public int getLength(int piece) {
    return segment.offsets()[from + piece + 1] - segment.offsets()[from + piece];
  }

  /** Returns the pieces from index {@code first} to {@code end}, exclusive. */
  public PieceRun selectPieces(int first, int end) {
    return new PieceRun(task, segment, from + first, from + end);
  }

  /** Copies the concatenated pieces, and throws if they are damaged. */
  public void copyBytes(byte[] target, int offset) throws IOException {
    segment.copyPieces(from, to, target, offset);
  }

  /** Adds the pieces to {@code pieces}. Those in memory are not copied. */
  public void readPieces(List<Piece> pieces) throws IOException {
    byte[] bytes;
    int offset = 0;
    if (segment.content() instanceof Segment.InMemory memory) {
      bytes = memory.bytes();
      offset = segment.offsets()[from];
    } else {
      bytes = new byte[getByteCount()];
      copyBytes(bytes, 0);
    }
    for (int piece = 0; piece < getPieceCount(); piece++) {
      pieces.add(new Piece(task, getPartition(piece), bytes, offset, getLength(piece)));
      offset += getLength(piece);
    }
  }
}
