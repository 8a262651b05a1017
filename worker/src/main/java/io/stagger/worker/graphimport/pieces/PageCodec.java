package io.stagger.worker.graphimport.pieces;

import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Encodes a range of {@link EdgeRuns} as a <em>page</em>. A target is stored as its difference to
 * its source. A page with string ids lists each of them once, and stores their indexes in that list
 * as if they were integer ids.
 */
public final class PageCodec {
  private static final int KEYS_FLAG = 1;
  private static final int SINGLE_EDGES_FLAG = 2;

  /** The page's only run continues the last run of the previous page. */
  private static final int CONTINUATION_FLAG = 4;

  private static final int MAX_PAGE_EDGE_COUNT = 1 << 15;

  /** The integers that stand for the ids of a page. */
  private record Columns(long[] sources, int firstSource, long[] targets, int firstTarget) {}

  private final IdPool pool;
  private final PieceWriter pageWriter = new PieceWriter();
  private final long[] block = new long[PieceWriter.BLOCK_VALUE_COUNT];

  /** The string ids of the current page. */
  private long[] pageIds = LongArrays.EMPTY_ARRAY;

  /** The index in {@link #pageIds} of each handle, valid only if that entry is the handle. */
  private int[] pageIndexes = IntArrays.EMPTY_ARRAY;

  private int pageIdCount;

  public PageCodec(IdPool pool) {
    this.pool = pool;
  }

  /** Returns the pieces of the inputs from {@code firstInput} to {@code endInput} exclusive. */
  public static List<Piece> listPieces(TaskContext context, int firstInput, int endInput) {
    return IntStream.range(firstInput, endInput)
        .mapToObj(context::getPieces)
        .flatMap(List::stream)
        .toList();
  }

  public PieceWriter writePage(EdgeRuns runs, int fromRun, int toRun, PieceWriter writer) {
    return writePage(runs, fromRun, toRun, 0, writer);
  }

  private PieceWriter writePage(
      EdgeRuns runs, int fromRun, int toRun, int flags, PieceWriter writer) {
    int fromEdge = runs.offsets[fromRun];
    int toEdge = runs.offsets[toRun];
    int runCount = toRun - fromRun;
    writer
        .writeNumber(toEdge - fromEdge)
        .writeNumber(runCount)
        .writeNumber(
            flags
                | (runs.hasKeys() ? KEYS_FLAG : 0)
                | (runs.hasSingleEdges ? SINGLE_EDGES_FLAG : 0));
    if (pool instanceof TextIdPool text) {
      pageIdCount = 0;
      pageIndexes = IntArrays.grow(pageIndexes, text.getIdCount());
      long[] sources = indexIds(runs.sources, fromRun, toRun);
      long[] targets = indexIds(runs.targets, fromEdge, toEdge);
      pool.writeIds(pageIds, 0, pageIdCount, writer.writeNumber(pageIdCount));
      writer.writeDeltas(sources, 0, runCount);
      writeEdges(runs, fromRun, toRun, new Columns(sources, 0, targets, 0), writer);
    } else {
      writer.writeDeltas(runs.sources, fromRun, toRun);
      Columns columns = new Columns(runs.sources, fromRun, runs.targets, fromEdge);
      writeEdges(runs, fromRun, toRun, columns, writer);
    }
    if (runs.hasKeys()) {
      writer.writeLongs(runs.keys, fromRun, toRun);
    }
    return runs.weighted ? writer.writeDoubles(runs.weights, fromEdge, toEdge) : writer;
  }

  /** Writes all runs to partition 0 of {@code output}, in pages that stay in the CPU cache. */
  public void storeRuns(EdgeRuns runs, TaskContext context, int output) {
    writePages(runs, 0, runs.runCount, page -> page.flushPiece(context, output, 0));
  }

  /** Writes the runs of each range to that partition of {@code output}. */
  public void partitionRuns(
      EdgeRuns runs, int[] rangeByRun, int rangeCount, TaskContext context, int output) {
    int[] offsets = Permutations.computeGroupOffsets(rangeByRun, rangeCount);
    EdgeRuns sorted = runs.sortByGroup(rangeByRun, offsets);
    for (int range = 0; range < rangeCount; range++) {
      int partition = range;
      writePages(
          sorted,
          offsets[range],
          offsets[range + 1],
          page -> page.flushPiece(context, output, partition));
    }
  }

  private void writePages(EdgeRuns runs, int fromRun, int toRun, Consumer<PieceWriter> flushPage) {
    for (int start = fromRun, end; start < toRun; start = end) {
      long edgeLimit = (long) runs.offsets[start] + MAX_PAGE_EDGE_COUNT;
      end = runs.offsets[toRun] <= edgeLimit ? toRun : start + 1;
      while (end < toRun && runs.offsets[end + 1] <= edgeLimit) {
        end++;
      }
      if (runs.offsets[end] <= edgeLimit) {
        flushPage.accept(writePage(runs, start, end, pageWriter));
        continue;
      }
      for (int from = 0; from < runs.getDegree(start); from += MAX_PAGE_EDGE_COUNT) {
        EdgeRuns part = runs.copyPartOfRun(start, from, MAX_PAGE_EDGE_COUNT);
        flushPage.accept(writePage(part, 0, 1, from == 0 ? 0 : CONTINUATION_FLAG, pageWriter));
      }
    }
  }

  /** Returns the runs of {@code pages}, in order. Either all pages have keys or none has. */
  public EdgeRuns readPages(List<Piece> pages, boolean weighted) {
    int edgeCount = 0;
    int runCount = 0;
    for (Piece page : pages) {
      PieceReader reader = new PieceReader(page);
      edgeCount = Math.addExact(edgeCount, reader.readInt());
      runCount = Math.addExact(runCount, reader.readInt());
    }
    EdgeRuns runs = new EdgeRuns(weighted, runCount, edgeCount);
    runs.hasSingleEdges = true;
    pages.forEach(page -> appendPage(new PieceReader(page), runs));
    return runs;
  }

  private long[] indexIds(long[] ids, int from, int to) {
    pageIds = LongArrays.grow(pageIds, Math.min(pageIdCount + to - from, pageIndexes.length));
    long[] indexes = new long[to - from];
    for (int position = from; position < to; position++) {
      int id = (int) ids[position];
      if (pageIndexes[id] >= pageIdCount || pageIds[pageIndexes[id]] != id) {
        pageIndexes[id] = pageIdCount;
        pageIds[pageIdCount++] = id;
      }
      indexes[position - from] = pageIndexes[id];
    }
    return indexes;
  }

  private void writeEdges(
      EdgeRuns runs, int fromRun, int toRun, Columns columns, PieceWriter writer) {
    for (int start = 0; start < toRun - fromRun; start += block.length) {
      int count = Math.min(toRun - fromRun - start, block.length);
      if (runs.hasSingleEdges) {
        subtractSources(columns, start, count);
      } else {
        subtractOffsets(runs.offsets, fromRun + start, count);
      }
      writer.writeLongs(block, 0, count);
    }
    if (!runs.hasSingleEdges) {
      writeTargets(runs, fromRun, toRun, columns, writer);
    }
  }

  private void subtractSources(Columns columns, int start, int count) {
    int source = columns.firstSource + start;
    int target = columns.firstTarget + start;
    for (int index = 0; index < count; index++) {
      block[index] =
          PieceWriter.encodeZigzag(
              columns.targets[target + index] - columns.sources[source + index]);
    }
  }

  private void subtractOffsets(int[] offsets, int firstRun, int count) {
    for (int index = 0; index < count; index++) {
      block[index] = (long) offsets[firstRun + index + 1] - offsets[firstRun + index];
    }
  }

  private void writeTargets(
      EdgeRuns runs, int fromRun, int toRun, Columns columns, PieceWriter writer) {
    long[] targets = columns.targets;
    int target = columns.firstTarget;
    int blockCount = 0;
    for (int run = fromRun; run < toRun; run++) {
      long source = columns.sources[columns.firstSource + run - fromRun];
      for (int end = target + runs.getDegree(run); target != end; target++) {
        block[blockCount++] = PieceWriter.encodeZigzag(targets[target] - source);
        if (blockCount == block.length) {
          writer.writeLongs(block, 0, blockCount);
          blockCount = 0;
        }
      }
    }
    writer.writeLongs(block, 0, blockCount);
  }

  private static void addSourcesToSingleEdges(EdgeRuns runs, int fromRun, int toRun) {
    int shift = runs.offsets[fromRun] - fromRun;
    for (int run = fromRun; run < toRun; run++) {
      runs.targets[run + shift] =
          runs.sources[run] + PieceReader.decodeZigzag(runs.targets[run + shift]);
      runs.offsets[run + 1] = run + shift + 1;
    }
  }

  /** Also replaces the degrees of the runs by their offsets. */
  private static void addSources(EdgeRuns runs, int fromRun, int toRun) {
    int[] offsets = runs.offsets;
    long[] targets = runs.targets;
    for (int run = fromRun, edge = offsets[run]; run < toRun; run++) {
      long source = runs.sources[run];
      int end = edge + offsets[run + 1];
      offsets[run + 1] = end;
      for (; edge != end; edge++) {
        targets[edge] = source + PieceReader.decodeZigzag(targets[edge]);
      }
    }
  }

  private void appendPage(PieceReader reader, EdgeRuns runs) {
    int fromEdge = runs.getEdgeCount();
    int toEdge = fromEdge + reader.readInt();
    int fromRun = runs.runCount;
    int toRun = fromRun + reader.readInt();
    int flags = reader.readInt();
    long[] textIds = pool instanceof TextIdPool ? pool.readIdArray(reader) : null;
    reader.readDeltas(runs.sources, fromRun, toRun);
    if ((flags & SINGLE_EDGES_FLAG) != 0) {
      reader.readLongs(runs.targets, fromEdge, toEdge);
      addSourcesToSingleEdges(runs, fromRun, toRun);
    } else {
      runs.hasSingleEdges = false;
      reader.readInts(runs.offsets, fromRun + 1, toRun + 1);
      reader.readLongs(runs.targets, fromEdge, toEdge);
      addSources(runs, fromRun, toRun);
    }
    if (textIds != null) {
      replaceIndexes(runs.sources, fromRun, toRun, textIds);
      replaceIndexes(runs.targets, fromEdge, toEdge, textIds);
    }
    if ((flags & KEYS_FLAG) != 0) {
      runs.keys = LongArrays.ensureCapacity(runs.keys, runs.sources.length);
      reader.readLongs(runs.keys, fromRun, toRun);
    }
    if (runs.weighted) {
      reader.readDoubles(runs.weights, fromEdge, toEdge);
    }
    runs.runCount = (flags & CONTINUATION_FLAG) != 0 ? fromRun : toRun;
    runs.offsets[runs.runCount] = toEdge;
  }

  /** Replaces each entry of a range of {@code indexes} by the entry of {@code values} at it. */
  private static void replaceIndexes(long[] indexes, int from, int to, long[] values) {
    for (int position = from; position < to; position++) {
      indexes[position] = values[(int) indexes[position]];
    }
  }
}
