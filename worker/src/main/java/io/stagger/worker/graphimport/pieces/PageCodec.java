package io.stagger.worker.graphimport.pieces;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;
import static io.stagger.worker.graphimport.pieces.PageHeader.CONTINUATION_FLAG;
import static io.stagger.worker.graphimport.pieces.PageHeader.KEYS_FLAG;
import static io.stagger.worker.graphimport.pieces.PageHeader.SINGLE_EDGES_FLAG;
import static io.stagger.worker.graphimport.pieces.PageHeader.SORTED_FLAG;

import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Encodes a range of {@link EdgeRuns} as a <em>page</em>: a {@link PageHeader}, the keys, the
 * sources, and then an {@link EdgePage}, or one target for each source. A page with string ids
 * lists each of them once, and stores their indexes in that list as if they were integer ids.
 */
public final class PageCodec {
  private static final int MAX_PAGE_EDGE_COUNT = 1 << 15;

  /** The integers that stand for the ids of a page. */
  private record Columns(long[] sources, int firstSource, long[] targets, int firstTarget) {}

  private final IdPool pool;
  private final PieceWriter pageWriter = new PieceWriter();
  private final EdgePage edgePage = new EdgePage();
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
    boolean isSorted =
        pool == INTEGERS
            && !runs.hasKeys()
            && !runs.hasSingleEdges
            && isAscending(runs.sources, fromRun, toRun);
    int allFlags =
        flags
            | (runs.hasKeys() ? KEYS_FLAG : 0)
            | (runs.hasSingleEdges ? SINGLE_EDGES_FLAG : 0)
            | (isSorted ? SORTED_FLAG : 0);
    new PageHeader(
            toEdge - fromEdge, runCount, allFlags, runs.sources[fromRun], runs.sources[toRun - 1])
        .writeHeader(writer);
    Columns columns = new Columns(runs.sources, fromRun, runs.targets, fromEdge);
    if (pool instanceof TextIdPool text) {
      pageIdCount = 0;
      pageIndexes = IntArrays.grow(pageIndexes, text.getIdCount());
      long[] sources = indexIds(runs.sources, fromRun, toRun);
      columns = new Columns(sources, 0, indexIds(runs.targets, fromEdge, toEdge), 0);
      pool.writeIds(pageIds, 0, pageIdCount, writer.writeNumber(pageIdCount));
    }
    if (runs.hasKeys()) {
      writer.writeLongs(runs.keys, fromRun, toRun);
    }
    writer.writeDeltas(columns.sources, columns.firstSource, columns.firstSource + runCount);
    if (runs.hasSingleEdges) {
      writeSingleTargets(columns, runCount, writer);
      return runs.weighted ? writer.writeDoubles(runs.weights, fromEdge, toEdge) : writer;
    }
    edgePage.resizeRuns(runCount);
    System.arraycopy(columns.sources, columns.firstSource, edgePage.sources, 0, runCount);
    edgePage.writeEdges(runs, fromRun, columns.targets, columns.firstTarget, writer);
    return writer;
  }

  /**
   * Decodes a sorted page to {@code page}, and returns the reader of {@link
   * EdgePage#readFarTargets}.
   */
  public static PieceReader openPage(Piece piece, boolean weighted, EdgePage page) {
    PieceReader reader = new PieceReader(piece);
    readEdgePage(reader, PageHeader.readHeader(reader), weighted, page);
    return reader;
  }

  /**
   * Returns the runs of the sorted {@code pages} from {@code firstSource} to {@code lastSource}.
   */
  public List<Piece> clipPages(
      List<Piece> pages, boolean weighted, long firstSource, long lastSource) {
    List<Piece> clippedPages = new ArrayList<>();
    for (Piece page : pages) {
      PageHeader header = PageHeader.readHeader(page);
      if (firstSource <= header.firstSource() && header.lastSource() <= lastSource) {
        clippedPages.add(page);
      } else if (firstSource <= header.lastSource() && header.firstSource() <= lastSource) {
        EdgeRuns runs = readPages(List.of(page), weighted);
        int from = (int) Arrays.stream(runs.sources).filter(id -> id < firstSource).count();
        int to = (int) Arrays.stream(runs.sources).filter(id -> id <= lastSource).count();
        if (from < to) {
          clippedPages.add(writePage(runs, from, to, pageWriter).takePiece());
        }
      }
    }
    return clippedPages;
  }

  /** Returns all runs as pages that stay in the CPU cache. */
  public List<Piece> encodePages(EdgeRuns runs) {
    List<Piece> pages = new ArrayList<>();
    writePages(runs, 0, runs.runCount, page -> pages.add(page.takePiece()));
    return pages;
  }

  /** As {@link #encodePages(EdgeRuns)}, for the runs at the indexes in {@code order}. */
  public List<Piece> encodePages(EdgeRuns runs, int[] order) {
    List<Piece> pages = new ArrayList<>();
    EdgeRuns buffer = new EdgeRuns(runs.weighted, 0, 0);
    gatherPages(runs, order, 0, order.length, buffer, page -> pages.add(page.takePiece()));
    return pages;
  }

  /** Writes all runs to partition 0 of {@code output}, in pages that stay in the CPU cache. */
  public void storeRuns(EdgeRuns runs, TaskContext context, int output) {
    writePages(runs, 0, runs.runCount, page -> page.flushPiece(context, output, 0));
  }

  /** Writes the runs of each range to that partition of {@code output}. */
  public void partitionRuns(
      EdgeRuns runs, int[] rangeByRun, int rangeCount, TaskContext context, int output) {
    int[] offsets = Permutations.computeGroupOffsets(rangeByRun, rangeCount);
    boolean scatters = runs.hasSingleEdges && !runs.hasKeys();
    EdgeRuns buffer =
        scatters ? runs.sortSingleEdges(rangeByRun, offsets) : new EdgeRuns(runs.weighted, 0, 0);
    int[] order = scatters ? IntArrays.EMPTY_ARRAY : Permutations.orderByGroup(rangeByRun, offsets);
    for (int range = 0; range < rangeCount; range++) {
      int partition = range;
      Consumer<PieceWriter> flushPage = page -> page.flushPiece(context, output, partition);
      if (scatters) {
        writePages(buffer, offsets[range], offsets[range + 1], flushPage);
      } else {
        gatherPages(runs, order, offsets[range], offsets[range + 1], buffer, flushPage);
      }
    }
  }

  /** Writes the runs at a range of {@code order}, each page through {@code buffer}. */
  private void gatherPages(
      EdgeRuns runs,
      int[] order,
      int from,
      int to,
      EdgeRuns buffer,
      Consumer<PieceWriter> flushPage) {
    for (int start = from, end; start < to; start = end) {
      int edgeCount = runs.getDegree(order[start]);
      end = start + 1;
      while (end < to && runs.getDegree(order[end]) <= MAX_PAGE_EDGE_COUNT - edgeCount) {
        edgeCount += runs.getDegree(order[end++]);
      }
      if (edgeCount > MAX_PAGE_EDGE_COUNT) {
        writePages(runs, order[start], order[start] + 1, flushPage);
      } else {
        runs.gatherRuns(order, start, end, edgeCount, buffer);
        writePages(buffer, 0, buffer.runCount, flushPage);
      }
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
      PageHeader header = PageHeader.readHeader(page);
      edgeCount = Math.addExact(edgeCount, header.edgeCount());
      runCount = Math.addExact(runCount, header.runCount());
    }
    EdgeRuns runs = new EdgeRuns(weighted, runCount, edgeCount);
    runs.hasSingleEdges = true;
    pages.forEach(page -> appendPage(new PieceReader(page), runs));
    return runs;
  }

  /** Replaces the runs of {@code runs}, which has no keys, by those of one {@code page}. */
  void readPage(Piece page, EdgeRuns runs) {
    PageHeader header = PageHeader.readHeader(page);
    runs.reserveRuns(header.runCount(), header.edgeCount());
    appendPage(new PieceReader(page), runs);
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

  private static boolean isAscending(long[] ids, int from, int to) {
    for (int index = from + 1; index < to; index++) {
      if (ids[index - 1] > ids[index]) {
        return false;
      }
    }
    return true;
  }

  private void writeSingleTargets(Columns columns, int runCount, PieceWriter writer) {
    for (int start = 0; start < runCount; start += block.length) {
      int count = Math.min(runCount - start, block.length);
      subtractSources(columns, start, count);
      writer.writeLongs(block, 0, count);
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

  private static void addSourcesToSingleEdges(EdgeRuns runs, int fromRun, int toRun) {
    int shift = runs.offsets[fromRun] - fromRun;
    for (int run = fromRun; run < toRun; run++) {
      runs.targets[run + shift] =
          runs.sources[run] + PieceReader.decodeZigzag(runs.targets[run + shift]);
      runs.offsets[run + 1] = run + shift + 1;
    }
  }

  private static void readEdgePage(
      PieceReader reader, PageHeader header, boolean weighted, EdgePage page) {
    page.resizeRuns(header.runCount());
    reader.readDeltas(page.sources, 0, header.runCount());
    page.readEdges(reader, weighted);
  }

  private void appendPage(PieceReader reader, EdgeRuns runs) {
    PageHeader header = PageHeader.readHeader(reader);
    int fromEdge = runs.getEdgeCount();
    int toEdge = fromEdge + header.edgeCount();
    int fromRun = runs.runCount;
    int toRun = fromRun + header.runCount();
    long[] textIds = pool instanceof TextIdPool ? pool.readIdArray(reader) : null;
    if (header.hasFlag(KEYS_FLAG)) {
      runs.keys = LongArrays.ensureCapacity(runs.keys, runs.sources.length);
      reader.readLongs(runs.keys, fromRun, toRun);
    }
    if (header.hasFlag(SINGLE_EDGES_FLAG)) {
      reader.readDeltas(runs.sources, fromRun, toRun);
      reader.readLongs(runs.targets, fromEdge, toEdge);
      addSourcesToSingleEdges(runs, fromRun, toRun);
      if (runs.weighted) {
        reader.readDoubles(runs.weights, fromEdge, toEdge);
      }
    } else {
      runs.hasSingleEdges = false;
      readEdgePage(reader, header, runs.weighted, edgePage);
      edgePage.copyToRuns(reader, runs, fromRun);
    }
    if (textIds != null) {
      replaceIndexes(runs.sources, fromRun, toRun, textIds);
      replaceIndexes(runs.targets, fromEdge, toEdge, textIds);
    }
    runs.runCount = header.hasFlag(CONTINUATION_FLAG) ? fromRun : toRun;
    runs.offsets[runs.runCount] = toEdge;
  }

  /** Replaces each entry of a range of {@code indexes} by the entry of {@code values} at it. */
  private static void replaceIndexes(long[] indexes, int from, int to, long[] values) {
    for (int position = from; position < to; position++) {
      indexes[position] = values[(int) indexes[position]];
    }
  }
}
