package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.ImportSettings;
import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdRanges;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import java.util.stream.IntStream;

/**
 * The result of parsing.
 *
 * @param rowCounts the {@link SplitSummary#rowCount} of each split
 * @param segmentCounts the {@link SplitSummary#segmentCount} of each split
 * @param uniformSegmentCounts the {@link SplitSummary#uniformSegmentCount} of each split
 * @param uniformRangeCount the number of ranges of {@link UniformRouter}
 * @param hasUniformRanges whether those are the ranges of this plan
 * @param isUnsigned whether an integer id is 2^63 or more
 * @param reordersVertices whether to look for a better order than that of the ids
 * @param hasTextHub whether the string ids of one vertex's targets may take much of a worker
 * @param splitters the first id of each range but the first, as an id array
 * @param segmentMap the {@link SegmentMap}, or nothing if the pages must be routed
 */
record RangePlan(
    PipelineOptions options,
    long[] rowCounts,
    int[] segmentCounts,
    int[] uniformSegmentCounts,
    int uniformRangeCount,
    boolean hasUniformRanges,
    long edgeCount,
    boolean isUnsigned,
    boolean reordersVertices,
    boolean hasTextHub,
    int rangeCount,
    byte[] splitters,
    byte[] segmentMap) {

  static RangePlan decode(PipelineOptions options, byte[] bytes) {
    PieceReader reader = new PieceReader(bytes);
    return new RangePlan(
        options,
        reader.readLongArray(),
        reader.readIntArray(),
        reader.readIntArray(),
        reader.readInt(),
        reader.readInt() == 1,
        reader.readNumber(),
        reader.readInt() == 1,
        reader.readInt() == 1,
        reader.readInt() == 1,
        reader.readInt(),
        reader.readByteArray(),
        reader.readByteArray());
  }

  byte[] encode() {
    return new PieceWriter()
        .writeLongArray(rowCounts)
        .writeIntArray(segmentCounts)
        .writeIntArray(uniformSegmentCounts)
        .writeNumber(uniformRangeCount)
        .writeNumber(hasUniformRanges ? 1 : 0)
        .writeNumber(edgeCount)
        .writeNumber(isUnsigned ? 1 : 0)
        .writeNumber(reordersVertices ? 1 : 0)
        .writeNumber(hasTextHub ? 1 : 0)
        .writeNumber(rangeCount)
        .writeByteArray(splitters)
        .writeByteArray(segmentMap)
        .toByteArray();
  }

  ImportSettings getSettings() {
    return options.settings();
  }

  boolean hasSegmentMap() {
    return segmentMap.length > 0;
  }

  boolean isEmpty() {
    return countRows(SplitKind.EDGES) == 0 && countRows(SplitKind.VERTICES) == 0;
  }

  long countRows(SplitKind kind) {
    return IntStream.range(0, rowCounts.length)
        .filter(split -> getSettings().splits().get(split).kind() == kind)
        .mapToLong(split -> rowCounts[split])
        .sum();
  }

  IdPool createPool() {
    return IdPool.create(getSettings().textIds());
  }

  /** Returns the ranges, whose splitters are added to {@code pool}. */
  IdRanges readRanges(IdPool pool) {
    return new IdRanges(pool, pool.readIdArray(new PieceReader(splitters)));
  }
}
