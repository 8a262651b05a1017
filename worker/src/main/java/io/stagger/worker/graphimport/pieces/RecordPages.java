package io.stagger.worker.graphimport.pieces;

import static io.stagger.worker.graphimport.pieces.PieceWriter.INT64;

import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/**
 * Pages of single edges between hashed ids, which no encoding shrinks. An edge is a record of fixed
 * width, so one scatter both partitions and encodes the edges. One thread reuses an instance.
 */
public final class RecordPages {
  private final PieceWriter writer = new PieceWriter();
  private byte[] records = ByteArrays.EMPTY_ARRAY;

  /**
   * Writes the unweighted single edges of each range to that partition of {@code output}.
   *
   * @param bases for each range, the id from which its sources are measured
   */
  public void partitionEdges(
      EdgeRuns edges, int[] rangeByEdge, long[] bases, TaskContext context, int output) {
    long sourceBits = 0;
    long targetBits = 0;
    for (int edge = 0; edge < edges.runCount; edge++) {
      sourceBits |= edges.sources[edge] - bases[rangeByEdge[edge]];
      targetBits |= edges.targets[edge];
    }
    int sourceBytes = PieceWriter.countBytes(sourceBits);
    int recordBytes = sourceBytes + PieceWriter.countBytes(targetBits);
    int[] offsets = Permutations.computeGroupOffsets(rangeByEdge, bases.length);
    // Each store has eight bytes, so padding follows the records of each range.
    int[] starts = new int[offsets.length];
    for (int range = 0; range < starts.length; range++) {
      starts[range] = Math.toIntExact((long) recordBytes * offsets[range] + 8L * range);
    }
    records = ByteArrays.grow(records, starts[bases.length], 0);
    scatterEdges(edges, rangeByEdge, bases, sourceBytes, recordBytes, starts.clone());
    for (int range = 0; range < bases.length; range++) {
      int count = offsets[range + 1] - offsets[range];
      if (count > 0) {
        new PageHeader(count, count, PageHeader.RECORDS_FLAG, 0, 0).writeHeader(writer);
        writer
            .writeNumber(bases[range])
            .writeNumber(sourceBytes)
            .writeNumber(recordBytes)
            .writeBytes(records, starts[range], recordBytes * count)
            .flushPiece(context, output, range);
      }
    }
  }

  /** Decodes the {@code count} edges after a page's header as the next runs of {@code runs}. */
  static void readEdges(PieceReader reader, int count, EdgeRuns runs) {
    long base = reader.readNumber();
    int sourceBytes = reader.readInt();
    int recordBytes = reader.readInt();
    int firstRun = runs.runCount;
    int firstEdge = runs.getEdgeCount();
    reader.readField(0, sourceBytes, recordBytes, runs.sources, firstRun, count);
    reader.readField(
        sourceBytes, recordBytes - sourceBytes, recordBytes, runs.targets, firstEdge, count);
    for (int index = 0; index < count; index++) {
      runs.sources[firstRun + index] += base;
      runs.offsets[firstRun + index + 1] = firstEdge + index + 1;
    }
  }

  private void scatterEdges(
      EdgeRuns edges,
      int[] rangeByEdge,
      long[] bases,
      int sourceBytes,
      int recordBytes,
      int[] cursors) {
    byte[] output = records;
    for (int edge = 0; edge < rangeByEdge.length; edge++) {
      int range = rangeByEdge[edge];
      int position = cursors[range];
      cursors[range] = position + recordBytes;
      INT64.set(output, position, edges.sources[edge] - bases[range]);
      INT64.set(output, position + sourceBytes, edges.targets[edge]);
    }
  }
}
