package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Multiplier.MAX_ROW_COUNT;
import static io.stagger.algorithms.kmeans.kernel.Panel.ROW_BYTES;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * The centroids that one thread multiplies, and native memory for {@link Multiplier#MAX_ROW_COUNT}
 * of them at a time. The addresses are valid while this is reachable.
 */
final class RowBatch {
  /** Far above the 1 KiB for each accumulator tile that an AMX kernel uses. */
  static final long WORKSPACE_BYTES = 16_384;

  /** The centroids to multiply. */
  final int[] selected;

  /** One more batch fits from this index on, in this and the following arrays. */
  final int spareIndex;

  // For each selected centroid: its factor, and |c|^2 less the error of its scores.
  final float[] factors;
  final float[] bases;

  /** The bits of each selected centroid's least score less threshold, or negative if that is. */
  final int[] gapBits;

  /** For each vector of centroids, a bit for each one whose bound failed. */
  final int[] failureMasks;

  /** The gathered rows, or a multiplier's intermediate values. */
  final long rowAddress;

  /** Where the rows of the next int8 product are: gathered, or in place if consecutive. */
  long loadedAddress;

  final long productAddress;
  final long remainderProductAddress;

  /** One vector of gaps for each row. */
  final long minimaAddress;

  final long workspaceAddress;

  @SuppressWarnings({"UnusedVariable", "FieldCanBeLocal"}) // Owns the addresses.
  private final MemorySegment memory;

  RowBatch(int centroidCount, int dimensionCount) {
    spareIndex = centroidCount + MAX_ROW_COUNT + WIDTH;
    selected = new int[spareIndex + MAX_ROW_COUNT + WIDTH];
    factors = new float[selected.length];
    bases = new float[selected.length];
    gapBits = new int[selected.length];
    failureMasks = new int[selected.length / VectorShapes.LANES];
    long productBytes = MAX_ROW_COUNT * ROW_BYTES;
    long rowBytes = MAX_ROW_COUNT * (dimensionCount + 2 * ROW_BYTES);
    memory = Arena.ofAuto().allocate(3 * productBytes + WORKSPACE_BYTES + rowBytes, 64);
    productAddress = memory.address();
    minimaAddress = productAddress + productBytes;
    remainderProductAddress = minimaAddress + productBytes;
    workspaceAddress = remainderProductAddress + productBytes;
    rowAddress = workspaceAddress + WORKSPACE_BYTES;
  }
}
