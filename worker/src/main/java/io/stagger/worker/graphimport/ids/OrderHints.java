package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.formats.file.FileSplit;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The rows of an earlier result that one thread has read. A result lists its vertices partition by
 * partition, so the <em>position</em> of a row tells which vertices were stored together.
 */
public final class OrderHints {
  /** The position of a vertex without a row. All others are non-negative. */
  public static final int NO_POSITION = -1;

  private final List<String> fileNames;
  private final boolean textIds;
  private final IdDictionary dictionary;
  private final Map<FileSplit, List<int[]>> columnsBySplit = new LinkedHashMap<>();

  /** Takes the names of all files of the result, which are none if there is no result. */
  public OrderHints(List<String> fileNames, boolean textIds) {
    this.fileNames = fileNames.stream().sorted().toList();
    this.textIds = textIds;
    dictionary = IdDictionary.create(textIds);
  }

  /** Equal on all threads. */
  public boolean hasFiles() {
    return !fileNames.isEmpty();
  }

  /** Adds the next {@code count} rows of {@code split}. */
  public void addRows(FileSplit split, VertexIds ids, int count) {
    columnsBySplit
        .computeIfAbsent(split, _ -> new ArrayList<>())
        .add(dictionary.addIds(ids, count));
  }

  /** Returns the position of each owned id. This is a collective operation. */
  public CompletableFuture<int[]> findPositions(IdDirectory directory) {
    ShuffleThread thread = directory.thread();
    VertexIds ownedIds = directory.ownedIds();
    VertexIds firstId = ownedIds.copyRange(0, Math.min(1, ownedIds.getCount()));
    return thread.computeAfter(
        thread
            .allGather(new ColumnWriter().writeIds(firstId).toBuffer())
            .thenCompose(
                firstIds -> thread.computeAllToAll("route hints", () -> encodeRuns(firstIds))),
        "match hints",
        runs -> matchRuns(runs, ownedIds));
  }

  private List<Packet> encodeRuns(List<Packet> firstIds) {
    VertexIds ids = dictionary.sortIds();
    int[] positions = new int[ids.getCount()];
    columnsBySplit.forEach((split, columns) -> storePositions(split, columns, positions));
    ColumnWriter writer = new ColumnWriter();
    List<Packet> runs = new ArrayList<>();
    int to = ids.getCount();
    for (Packet packet : firstIds.reversed()) {
      VertexIds firstId = new ColumnReader(packet.content()).readIds();
      int from = firstId.getCount() == 0 ? to : IdOrder.countSmallerIds(ids, firstId, 0);
      if (from < to) {
        SortedIdCodec.writeIds(ids, from, to, writer);
        runs.add(
            new Packet(packet.thread(), writer.writePackedInts(positions, from, to).drainBuffer()));
      }
      to = from;
    }
    return runs;
  }

  /** Spreads the rows of {@code split} evenly over its part of all positions. */
  private void storePositions(FileSplit split, List<int[]> columns, int[] positions) {
    int fileIndex = Math.max(0, Collections.binarySearch(fileNames, split.file().name()));
    double fileWidth = (double) Integer.MAX_VALUE / fileNames.size();
    double byteWidth = fileWidth / split.file().size();
    double rowWidth =
        byteWidth
            * (split.end() - split.start())
            / columns.stream().mapToLong(column -> column.length).sum();
    double position = fileWidth * fileIndex + byteWidth * split.start();
    for (int[] column : columns) {
      for (int index : column) {
        positions[index] = (int) position;
        position += rowWidth;
      }
    }
  }

  private int[] matchRuns(List<Packet> runs, VertexIds ownedIds) {
    int[] ownedPositions = new int[ownedIds.getCount()];
    Arrays.fill(ownedPositions, NO_POSITION);
    for (Packet run : runs) {
      ColumnReader reader = new ColumnReader(run.content());
      VertexIds ids = SortedIdCodec.readIds(reader, textIds);
      int[] positions = reader.readPackedInts();
      for (int i = 0; i < positions.length; i++) {
        int index = IdOrder.countSmallerIds(ownedIds, ids, i);
        if (index < ownedIds.getCount() && IdOrder.compareIds(ownedIds, index, ids, i) == 0) {
          ownedPositions[index] = positions[i];
        }
      }
    }
    return ownedPositions;
  }
}
