package io.stagger.reference.pagerank;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers vertex ids from 0, in the order in which they are first read. */
final class VertexIndex {
  /** Receives one row. {@code target} and {@code value} are valid if the row shape has them. */
  interface RowConsumer {
    void acceptRow(int source, int target, double value);
  }

  private final IdType idType;
  private final Long2IntOpenHashMap integerIds = new Long2IntOpenHashMap();
  private final Map<String, Integer> stringIds = new HashMap<>();

  /** Creates an empty index for the id type of {@code files}. */
  VertexIndex(List<InputFile> files, RowShape shape, ReadOptions options) {
    idType = EdgeReader.detectIdType(files, shape, options).orElse(IdType.INTEGER);
    integerIds.defaultReturnValue(-1);
  }

  int getVertexCount() {
    return integerIds.size() + stringIds.size();
  }

  void readRows(List<InputFile> files, RowShape shape, ReadOptions options, RowConsumer consumer) {
    EdgeBatch batch = new EdgeBatch();
    for (InputFile file : files) {
      try (EdgeReader reader = EdgeReader.open(FileSplit.of(file), shape, idType, options)) {
        while (reader.read(batch)) {
          for (int row = 0; row < batch.count; row++) {
            int textIndex = row * shape.getIdCount();
            int source = addId(batch, batch.sources[row], textIndex);
            int target =
                shape.getIdCount() == 2 ? addId(batch, batch.targets[row], textIndex + 1) : -1;
            consumer.acceptRow(source, target, batch.values[row]);
          }
        }
      }
    }
  }

  private int addId(EdgeBatch batch, long integerId, int textIndex) {
    int nextIndex = getVertexCount();
    if (idType == IdType.INTEGER) {
      int index = integerIds.putIfAbsent(integerId, nextIndex);
      return index < 0 ? nextIndex : index;
    }
    int start = batch.textOffsets[textIndex];
    String id = new String(batch.text, start, batch.textOffsets[textIndex + 1] - start, ISO_8859_1);
    return stringIds.computeIfAbsent(id, _ -> nextIndex);
  }
}
