package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.formats.file.FileSplit;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an earlier result that one thread has read. A result lists its vertices partition by
 * partition, so the <em>position</em> of a row tells which vertices were stored together.
 */
public final class OrderHints {
  /** The position of a vertex without a row. All others are non-negative. */
  public static final int NO_POSITION = -1;

  private static final int MIN_ROW_BYTES = 4;

  private final List<String> fileNames;
  private final boolean textIds;
  private final IdDictionary dictionary;
  private final List<int[]> idColumns = new ArrayList<>();
  private final IntArrayList rowPositions = new IntArrayList();
  private @Nullable FileSplit currentSplit;
  private long offset;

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
    if (!split.equals(currentSplit)) {
      currentSplit = split;
      offset = split.start();
    }
    idColumns.add(dictionary.addIds(ids, count));
    int fileIndex = Math.max(0, Collections.binarySearch(fileNames, split.file().name()));
    double fileWidth = (double) Integer.MAX_VALUE / fileNames.size();
    for (int row = 0; row < count; row++, offset += MIN_ROW_BYTES) {
      rowPositions.add((int) (fileWidth * (fileIndex + (double) offset / split.file().size())));
    }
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
    int row = 0;
    for (int[] column : idColumns) {
      for (int index : column) {
        positions[index] = rowPositions.getInt(row++);
      }
    }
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
