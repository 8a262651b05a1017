package io.stagger.worker.pipeline.spill;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.pipeline.Piece;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputStoreTest {
  private static final int PIECE_BYTES = 1000;

  @Test
  void revokedMemoryIsFreeUntilItIsRestored(@TempDir Path directory) throws IOException {
    try (var store = new OutputStore(directory, PIECE_BYTES)) {
      writeTask(store, 0);
      assertThat(store.getSpilledBytes()).isZero();

      store.revokeMemory();
      writeTask(store, 1);
      assertThat(store.getSpilledBytes()).isEqualTo(2 * PIECE_BYTES);

      store.restoreMemory();
      writeTask(store, 2);
      assertThat(store.getSpilledBytes()).isEqualTo(2 * PIECE_BYTES);
      for (int task = 0; task < 3; task++) {
        List<Piece> pieces = new ArrayList<>();
        store.selectRuns(0, task, 0, 0, 1).getFirst().readPieces(pieces);
        assertThat(pieces).map(Piece::toBuffer).containsExactly(ByteBuffer.wrap(createPiece(task)));
      }
    }
  }

  private static void writeTask(OutputStore store, int task) throws IOException {
    try (OutputWriter writer = store.createWriter(0, task)) {
      writer.writePiece(0, 0, createPiece(task), 0, PIECE_BYTES);
      writer.commitOutputs();
    }
  }

  private static byte[] createPiece(int task) {
    byte[] bytes = new byte[PIECE_BYTES];
    Arrays.fill(bytes, (byte) (task + 1));
    return bytes;
  }
}
