package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.rows.RowChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts shuffled edges into square tiles of the adjacency matrix, so that the later passes over
 * them read small parts of the per-vertex arrays at a time.
 */
final class EdgeTiler {
  private static final int SIDE_BITS = 4;
  private static final int TILE_COUNT = 1 << (2 * SIDE_BITS);

  /** An odd number of cache lines keeps the tiles' buffers in different cache sets. */
  private static final int CHUNK_EDGE_COUNT = 1000;

  private final long[] bufferedEdges = new long[TILE_COUNT * CHUNK_EDGE_COUNT];
  private final int[] counts = new int[TILE_COUNT];
  private final List<List<RowChunk>> chunksByTile = new ArrayList<>();
  private final int shift;

  EdgeTiler(int vertexCount) {
    shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(vertexCount) - SIDE_BITS);
    Arrays.stream(counts).forEach(_ -> chunksByTile.add(new ArrayList<>()));
  }

  /** Replaces the {@code chunks} that have neither runs nor weights. */
  void tileEdges(List<RowChunk> chunks) {
    List<RowChunk> keptChunks = new ArrayList<>();
    while (!chunks.isEmpty()) {
      RowChunk chunk = chunks.removeLast();
      if (chunk.runEnds().length == 0 && chunk.values().length == 0) {
        addEdges(chunk.sources(), chunk.targets());
      } else {
        keptChunks.add(chunk);
      }
    }
    chunks.addAll(keptChunks.reversed());
    for (int tile = 0; tile < TILE_COUNT; tile++) {
      flushTile(tile);
      chunks.addAll(chunksByTile.get(tile));
    }
  }

  private void addEdges(int[] sources, int[] targets) {
    for (int i = 0; i < targets.length; i++) {
      int tile = (sources[i] >>> shift << SIDE_BITS) | (targets[i] >>> shift);
      bufferedEdges[tile * CHUNK_EDGE_COUNT + counts[tile]] =
          ((long) sources[i] << Integer.SIZE) | targets[i];
      if (++counts[tile] == CHUNK_EDGE_COUNT) {
        flushTile(tile);
      }
    }
  }

  private void flushTile(int tile) {
    int[] sources = new int[counts[tile]];
    int[] targets = new int[sources.length];
    for (int i = 0; i < sources.length; i++) {
      long edge = bufferedEdges[tile * CHUNK_EDGE_COUNT + i];
      sources[i] = (int) (edge >>> Integer.SIZE);
      targets[i] = (int) edge;
    }
    chunksByTile.get(tile).add(new RowChunk(sources, targets, new double[0]));
    counts[tile] = 0;
  }
}
