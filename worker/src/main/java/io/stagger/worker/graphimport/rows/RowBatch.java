package io.stagger.worker.graphimport.rows;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.formats.IdType;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.RowShape;
import io.stagger.worker.graphimport.ids.IdDictionary;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Parsed rows with the user's ids. The id columns may be longer than their counts. */
record RowBatch(
    int inputIndex,
    int sourceCount,
    VertexIds sources,
    int targetCount,
    VertexIds targets,
    double[] values) {

  /** Returns a view that is valid until {@code batch} is filled again. */
  static RowBatch wrap(int inputIndex, EdgeBatch batch, RowShape shape, IdType idType) {
    int idCount = shape.getIdCount();
    int targetCount = idCount == 2 ? batch.count : 0;
    boolean text = idType == IdType.STRING;
    return new RowBatch(
        inputIndex,
        batch.count,
        text ? selectText(batch, 0, idCount, batch.count) : new VertexIds.Numeric(batch.sources),
        targetCount,
        text ? selectText(batch, 1, idCount, targetCount) : new VertexIds.Numeric(batch.targets),
        Arrays.copyOf(batch.values, shape.hasValue() ? batch.count : 0));
  }

  private static VertexIds selectText(EdgeBatch batch, int column, int idCount, int rowCount) {
    int[] indexes = new int[rowCount];
    Arrays.setAll(indexes, row -> row * idCount + column);
    return new VertexIds.Text(batch.text, batch.textOffsets).selectIds(indexes);
  }

  static RowBatch decode(ByteBuffer content) {
    ColumnReader reader = new ColumnReader(content);
    int inputIndex = reader.readInt();
    VertexIds sources = reader.readIds();
    VertexIds targets = reader.readIds();
    return new RowBatch(
        inputIndex, sources.getCount(), sources, targets.getCount(), targets, reader.readDoubles());
  }

  ByteBuffer encode() {
    return new ColumnWriter()
        .writeInt(inputIndex)
        .writeIds(sources.copyRange(0, sourceCount))
        .writeIds(targets.copyRange(0, targetCount))
        .writeDoubles(values)
        .toBuffer();
  }

  RowChunk addTo(IdDictionary dictionary) {
    return new RowChunk(
        dictionary.addIds(sources, sourceCount), dictionary.addIds(targets, targetCount), values);
  }
}
