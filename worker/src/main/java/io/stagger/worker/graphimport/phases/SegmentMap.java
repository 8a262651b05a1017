package io.stagger.worker.graphimport.phases;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.ImportSettings.Split;
import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.pieces.IdRanges;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.InputRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The parsed segments that have the sources of each range. If the input is sorted, a range has few,
 * and reads them directly instead of through {@link RoutePhase}.
 */
final class SegmentMap {
  /**
   * A range's segments may have this multiple of the mean range's rows. Pages take a tenth of the
   * memory that is planned for their rows, or a fourth with weights.
   */
  private static final int MAX_READ_FACTOR = 4;

  private SegmentMap() {}

  /** Returns the first and the last range of each segment, or nothing if they must be routed. */
  static byte[] encodeMap(List<SplitSummary> summaries, List<Split> splits, long[] splitters) {
    IdRanges ranges = new IdRanges(INTEGERS, splitters);
    LongArrayList bounds = new LongArrayList();
    long[] rowCountChanges = new long[ranges.getRangeCount() + 1];
    long rowCount = 0;
    for (int index = 0; index < splits.size(); index++) {
      SplitSummary split = summaries.get(index);
      if (splits.get(index).kind() == SplitKind.ORDER_HINTS) {
        continue;
      }
      if (split.uniformSegmentCount() > 0
          || split.segmentBounds().length < 2 * split.segmentCount()) {
        return new byte[0];
      }
      rowCount += split.rowCount();
      for (int segment = 0; segment < split.segmentCount(); segment++) {
        int first = ranges.findRange(split.segmentBounds()[2 * segment]);
        int last = ranges.findRange(split.segmentBounds()[2 * segment + 1]);
        rowCountChanges[first] += split.rowCount() / split.segmentCount();
        rowCountChanges[last + 1] -= split.rowCount() / split.segmentCount();
        bounds.add(first);
        bounds.add(last);
      }
    }
    long readRowCount = 0;
    for (long change : rowCountChanges) {
      readRowCount += change;
      if (readRowCount > MAX_READ_FACTOR * rowCount / ranges.getRangeCount()) {
        return new byte[0];
      }
    }
    PieceWriter writer = new PieceWriter();
    INTEGERS.writeIdArray(bounds.toLongArray(), writer);
    return writer.toByteArray();
  }

  /** Returns the inputs of each range of a {@code plan} with a segment map. */
  static List<List<InputRange>> listInputsByRange(RangePlan plan) {
    long[] bounds = INTEGERS.readIdArray(new PieceReader(plan.segmentMap()));
    List<List<InputRange>> inputsByRange =
        Stream.<List<InputRange>>generate(ArrayList::new).limit(plan.rangeCount()).toList();
    int index = 0;
    for (int split = 0; split < plan.segmentCounts().length; split++) {
      if (plan.getSettings().splits().get(split).kind() == SplitKind.ORDER_HINTS) {
        continue;
      }
      for (int segment = 0; segment < plan.segmentCounts()[split]; segment++, index += 2) {
        for (int range = (int) bounds[index]; range <= bounds[index + 1]; range++) {
          addSegment(inputsByRange.get(range), split, segment);
        }
      }
    }
    return inputsByRange;
  }

  private static void addSegment(List<InputRange> inputs, int split, int segment) {
    boolean extendsLast =
        !inputs.isEmpty()
            && inputs.getLast().firstTask() == split
            && inputs.getLast().endPartition() == segment;
    int first = extendsLast ? inputs.removeLast().firstPartition() : segment;
    inputs.add(
        new InputRange(ParsePhase.NAME, ParsePhase.PAGES, split, split + 1, first, segment + 1));
  }
}
