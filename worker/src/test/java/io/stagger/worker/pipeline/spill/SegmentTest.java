package io.stagger.worker.pipeline.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentTest {
  private static final int[] PARTITIONS = {3, 5};
  private static final int[] OFFSETS = {0, 2, 4};

  @TempDir Path directory;

  @Test
  void aChangedByteFailsOnlyItsPiece() throws IOException {
    try (SpillFile file = new SpillFile(directory)) {
      var intact =
          (Segment.Spilled)
              Segment.spill(PARTITIONS, OFFSETS, new byte[] {1, 2, 3, 4}, file).content();
      long position = file.appendBytes(new byte[] {1, 2, 3, 9}, 4);
      Segment damaged =
          new Segment(PARTITIONS, OFFSETS, new Segment.Spilled(file, position, intact.checksums()));
      byte[] target = new byte[2];

      damaged.copyPieces(0, 1, target, 0);

      assertThat(target).containsExactly(1, 2);
      assertThatThrownBy(() -> damaged.copyPieces(1, 2, target, 0))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("wrong checksum");
    }
  }

  @Test
  void aClosedStoreLeavesNoFile() throws IOException {
    try (OutputStore store = new OutputStore(directory, 0);
        OutputWriter writer = store.createWriter(0, 0)) {
      writer.writePiece(0, 0, new byte[100], 0, 100);
      writer.commitOutputs();
      assertThat(store.getSpilledBytes()).isEqualTo(100);
    }
    assertThat(directory).isEmptyDirectory();
  }
}
