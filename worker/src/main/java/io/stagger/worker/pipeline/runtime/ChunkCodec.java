package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.spill.PieceRun;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;

/**
 * The payload of a reply to a fetch. Each run has the int32 index of its selection, its task and
 * its piece count, then the int32 partition and length of each piece, then the bytes of all pieces.
 */
final class ChunkCodec {
  static final int RUN_HEADER_BYTES = 3 * Integer.BYTES;
  static final int PIECE_HEADER_BYTES = 2 * Integer.BYTES;

  private ChunkCodec() {}

  /** Appends {@code run} to {@code chunk}, whose position does not change if the run is damaged. */
  static void writeRun(ByteBuffer chunk, int selection, PieceRun run) throws IOException {
    int headerBytes = RUN_HEADER_BYTES + PIECE_HEADER_BYTES * run.getPieceCount();
    run.copyBytes(chunk.array(), chunk.arrayOffset() + chunk.position() + headerBytes);
    chunk.putInt(selection).putInt(run.getTask()).putInt(run.getPieceCount());
    for (int piece = 0; piece < run.getPieceCount(); piece++) {
      chunk.putInt(run.getPartition(piece)).putInt(run.getLength(piece));
    }
    chunk.position(chunk.position() + run.getByteCount());
  }

  /** Passes each piece, which refers to the array of {@code chunk}, and its selection. */
  static void readPieces(ByteBuffer chunk, ObjIntConsumer<Piece> onPiece) {
    while (chunk.hasRemaining()) {
      int selection = chunk.getInt();
      int task = chunk.getInt();
      int pieceCount = chunk.getInt();
      int position = chunk.position() + PIECE_HEADER_BYTES * pieceCount;
      for (int piece = 0; piece < pieceCount; piece++) {
        int partition = chunk.getInt();
        int length = chunk.getInt();
        onPiece.accept(
            new Piece(task, partition, chunk.array(), chunk.arrayOffset() + position, length),
            selection);
        position += length;
      }
      chunk.position(position);
    }
  }
}
