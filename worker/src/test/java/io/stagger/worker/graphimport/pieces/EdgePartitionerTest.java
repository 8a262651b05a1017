package io.stagger.worker.graphimport.pieces;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.edge.EdgeBatch;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class EdgePartitionerTest {
  private record PieceSink(Consumer<Piece> onPiece) implements TaskContext {
    @Override
    public void writePiece(int output, int partition, byte[] bytes, int offset, int length) {
      onPiece.accept(new Piece(0, partition, bytes.clone(), offset, length));
    }

    @Override
    public boolean readRows(EdgeBatch batch) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<Piece> getPieces(int inputIndex) {
      throw new UnsupportedOperationException();
    }

    @Override
    public MemorySegment getSourceBlock() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void storeBlock(String role, int partition, MemorySegment content) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void aCancelledTaskLeavesNoEdgeToTheNext() {
    EdgePartitioner partitioner = new EdgePartitioner(/* weighted= */ false, 2);
    partitioner.addPage(createSelfLoops(1, 2, 3), new int[] {1, 0, 1});
    PieceSink cancelled =
        new PieceSink(_ -> {
          throw new CancellationException();
        });
    assertThatThrownBy(() -> partitioner.flushEdges(cancelled, 0))
        .isInstanceOf(CancellationException.class);

    partitioner.clearEdges();
    partitioner.addPage(createSelfLoops(7, 8, 9), new int[] {1, 0, 1});
    List<Piece> pieces = new ArrayList<>();
    partitioner.flushEdges(new PieceSink(pieces::add), 0);

    EdgeRuns edges = new PageCodec(INTEGERS).readPages(pieces, /* weighted= */ false);
    assertThat(pieces).extracting(Piece::partition).containsExactly(0, 1);
    assertThat(edges.sources).containsExactly(8, 7, 9);
    assertThat(edges.targets).containsExactly(8, 7, 9);
  }

  private static EdgeRuns createSelfLoops(long... ids) {
    EdgeRuns runs = new EdgeRuns(/* weighted= */ false, ids.length, ids.length);
    runs.sources = ids;
    runs.targets = ids;
    runs.runCount = ids.length;
    Arrays.setAll(runs.offsets, run -> run);
    return runs;
  }
}
