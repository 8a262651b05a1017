package io.stagger.reference.pagerank;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stagger.formats.IdSigns;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.CountingReader;
import io.stagger.formats.edge.DeclaredRowCounts;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.reference.result.ResultTables;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/** Numbers vertex ids from 0, in the order in which they are first read. */
final class VertexIndex {
  /** Receives one row. {@code target} and {@code value} are valid if the row shape has them. */
  interface RowConsumer {
    void acceptRow(int source, int target, double value);
  }

  private final IdType idType;
  private final AtomicReference<IdSigns> idSigns = new AtomicReference<>(IdSigns.NONE);
  private final Long2IntOpenHashMap integerIds = new Long2IntOpenHashMap();
  private final Map<String, Integer> stringIds = new HashMap<>();

  /** Creates an empty index for the id type of {@code files}. */
  VertexIndex(List<InputFile> files, RowShape shape, ReadOptions options) {
    this(EdgeReader.resolveSchema(files, shape, options.idType(), options).idType());
  }

  /** Creates the index that {@link #listIntegerIds} described. */
  VertexIndex(long[] ids) {
    this(IdType.INTEGER);
    integerIds.ensureCapacity(ids.length);
    for (long id : ids) {
      integerIds.put(id, integerIds.size());
    }
  }

  VertexIndex(IdType idType) {
    this.idType = idType;
    integerIds.defaultReturnValue(-1);
  }

  long[] listIntegerIds() {
    if (idType != IdType.INTEGER) {
      throw new IllegalStateException("idType must be INTEGER, but is " + idType);
    }
    long[] ids = new long[integerIds.size()];
    integerIds
        .long2IntEntrySet()
        .fastForEach(entry -> ids[entry.getIntValue()] = entry.getLongKey());
    return ids;
  }

  int getVertexCount() {
    return integerIds.size() + stringIds.size();
  }

  /** Reads rows, and numbers their new ids. */
  void readRows(List<InputFile> files, RowShape shape, ReadOptions options, RowConsumer consumer) {
    visitRows(
        files,
        shape,
        options.withSchema(EdgeReader.resolveSchema(files, shape, idType, options)),
        true,
        consumer);
  }

  /** Reads rows with -1 for each unknown id. Threads may call this concurrently. */
  void lookUpRows(InputFile file, RowShape shape, RowConsumer consumer) {
    visitRows(List.of(file), shape, ResultTables.OPTIONS, false, consumer);
  }

  private void visitRows(
      List<InputFile> files,
      RowShape shape,
      ReadOptions options,
      boolean addsIds,
      RowConsumer consumer) {
    EdgeBatch batch = new EdgeBatch();
    DeclaredRowCounts rowCounts = new DeclaredRowCounts();
    for (InputFile file : files) {
      try (EdgeReader reader =
          new CountingReader(
              EdgeReader.open(FileSplit.of(file), shape, idType, options),
              file.name(),
              rowCounts)) {
        while (reader.read(batch)) {
          for (int row = 0; row < batch.count; row++) {
            int textIndex = row * shape.getIdCount();
            int source = findIndex(batch, batch.sources[row], textIndex, addsIds);
            int target =
                shape.getIdCount() == 2
                    ? findIndex(batch, batch.targets[row], textIndex + 1, addsIds)
                    : -1;
            consumer.acceptRow(source, target, batch.values[row]);
          }
          EdgeBatch loneSources = batch.findLoneSources();
          for (int row = 0; loneSources != null && row < loneSources.count; row++) {
            findIndex(loneSources, loneSources.sources[row], row, addsIds);
          }
        }
      }
    }
    rowCounts.checkComplete();
    idSigns.accumulateAndGet(batch.idSigns, IdSigns::merge);
  }

  private int findIndex(EdgeBatch batch, long integerId, int textIndex, boolean addsIds) {
    int nextIndex = getVertexCount();
    if (idType == IdType.INTEGER) {
      if (!addsIds) {
        return integerIds.get(integerId);
      }
      int index = integerIds.putIfAbsent(integerId, nextIndex);
      return index < 0 ? nextIndex : index;
    }
    int start = batch.textOffsets[textIndex];
    String id = new String(batch.text, start, batch.textOffsets[textIndex + 1] - start, ISO_8859_1);
    return addsIds ? stringIds.computeIfAbsent(id, _ -> nextIndex) : stringIds.getOrDefault(id, -1);
  }
}
