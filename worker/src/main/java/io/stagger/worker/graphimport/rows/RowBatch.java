package io.stagger.worker.graphimport.rows;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.formats.IdType;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.RowShape;
import io.stagger.worker.graphimport.ids.IdDictionary;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Parsed rows with the user's ids. The id columns may be longer than their counts. {@link RowChunk}
 * describes the runs.
 */
record RowBatch(
    int inputIndex,
    int sourceCount,
    VertexIds sources,
    int[] runEnds,
    int targetCount,
    VertexIds targets,
    double[] values) {

  /** Returns a view that is valid until {@code batch} is filled again. Overwrites its sources. */
  static RowBatch wrap(
      int inputIndex, EdgeBatch batch, RowShape shape, IdType idType, int[] buffer) {
    int idCount = shape.getIdCount();
    int targetCount = idCount == 2 ? batch.count : 0;
    double[] values = Arrays.copyOf(batch.values, shape.hasValue() ? batch.count : 0);
    boolean isText = idType == IdType.STRING;
    if (isText) {
      numberTextSources(batch, idCount);
    }
    int[] runEnds =
        targetCount == 0 ? IntArrays.EMPTY_ARRAY : collapseRuns(batch.sources, batch.count, buffer);
    int sourceCount = runEnds.length == 0 ? batch.count : runEnds.length;
    return new RowBatch(
        inputIndex,
        sourceCount,
        isText
            ? selectText(batch, sourceCount, run -> (int) batch.sources[run])
            : new VertexIds.Numeric(batch.sources),
        runEnds,
        targetCount,
        isText
            ? selectText(batch, targetCount, row -> 2 * row + 1)
            : new VertexIds.Numeric(batch.targets),
        values);
  }

  /** Sets each source to the index of its text, which consecutive equal sources share. */
  private static void numberTextSources(EdgeBatch batch, int idCount) {
    int[] offsets = batch.textOffsets;
    for (int row = 0, first = 0; row < batch.count; row++) {
      int index = row * idCount;
      if (!Arrays.equals(
          batch.text,
          offsets[first],
          offsets[first + 1],
          batch.text,
          offsets[index],
          offsets[index + 1])) {
        first = index;
      }
      batch.sources[row] = first;
    }
  }

  /** Keeps one source for each run and returns the runs' ends, unless that would save nothing. */
  private static int[] collapseRuns(long[] sources, int rowCount, int[] ends) {
    int runCount = 0;
    for (int row = 1; row < rowCount; row++) {
      ends[runCount] = row;
      long difference = sources[row - 1] ^ sources[row];
      runCount += (int) ((difference | -difference) >>> 63);
    }
    ends[runCount++] = rowCount;
    if (2 * runCount > rowCount) {
      return IntArrays.EMPTY_ARRAY;
    }
    for (int run = 0; run < runCount; run++) {
      sources[run] = sources[ends[run] - 1];
    }
    return Arrays.copyOf(ends, runCount);
  }

  private static VertexIds selectText(
      EdgeBatch batch, int rowCount, IntUnaryOperator textIndexByRow) {
    int[] indexes = new int[rowCount];
    Arrays.setAll(indexes, textIndexByRow);
    return new VertexIds.Text(batch.text, batch.textOffsets).selectIds(indexes);
  }

  static RowBatch decode(ByteBuffer content) {
    ColumnReader reader = new ColumnReader(content);
    int inputIndex = reader.readInt();
    VertexIds sources = reader.readIds();
    int[] runEnds = reader.readInts();
    VertexIds targets = reader.readIds();
    return new RowBatch(
        inputIndex,
        sources.getCount(),
        sources,
        runEnds,
        targets.getCount(),
        targets,
        reader.readDoubles());
  }

  ByteBuffer encode() {
    return new ColumnWriter()
        .writeInt(inputIndex)
        .writeIds(sources.copyRange(0, sourceCount))
        .writeInts(runEnds)
        .writeIds(targets.copyRange(0, targetCount))
        .writeDoubles(values)
        .toBuffer();
  }

  RowChunk addTo(IdDictionary dictionary) {
    return new RowChunk(
        dictionary.addIds(sources, sourceCount),
        runEnds,
        dictionary.addIds(targets, targetCount),
        values);
  }
}
