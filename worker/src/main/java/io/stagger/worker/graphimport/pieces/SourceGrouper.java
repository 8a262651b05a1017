package io.stagger.worker.graphimport.pieces;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.pipeline.Piece;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/**
 * Groups the edges of pages by source. Shuffled edges with integer ids are decoded twice, one page
 * at a time: to count the out-degrees, and to scatter the targets. That takes 12 bytes an edge
 * instead of the 32 of {@link EdgeRuns#groupBySource}.
 */
public final class SourceGrouper {
  private final PageCodec codec = new PageCodec(INTEGERS);
  private final EdgeRuns page;
  private final IdTable table;

  /** The number of each edge's source. */
  private final int[] numbers;

  /** By number: the out-degree, and later the position of the next edge. */
  private int[] cursors = IntArrays.EMPTY_ARRAY;

  private SourceGrouper(boolean weighted, int edgeCount) {
    page = new EdgeRuns(weighted, 0, 0);
    table = new IdTable(edgeCount / 32);
    numbers = new int[edgeCount];
  }

  /**
   * Returns one run for each source of {@code pages}, by ascending id. The edges of a source keep
   * their order. The pages must have no keys.
   */
  public static EdgeRuns readGroups(List<Piece> pages, IdPool pool, boolean weighted) {
    boolean hasSingleEdges = pool == INTEGERS;
    int edgeCount = 0;
    for (Piece piece : pages) {
      PageHeader header = PageHeader.readHeader(piece);
      hasSingleEdges &= header.hasFlag(PageHeader.SINGLE_EDGES_FLAG);
      edgeCount = Math.addExact(edgeCount, header.edgeCount());
    }
    return hasSingleEdges
        ? new SourceGrouper(weighted, edgeCount).groupSingleEdges(pages)
        : new PageCodec(pool).readPages(pages, weighted).groupBySource(pool);
  }

  private EdgeRuns groupSingleEdges(List<Piece> pages) {
    int firstEdge = 0;
    for (Piece piece : pages) {
      firstEdge += countEdges(piece, firstEdge);
    }
    EdgeRuns groups =
        EdgeRuns.createGroups(table.listIds(), cursors, INTEGERS, page.weighted, numbers.length);
    firstEdge = 0;
    for (Piece piece : pages) {
      codec.readPage(piece, page);
      scatterEdges(firstEdge, groups);
      firstEdge += page.runCount;
    }
    return groups;
  }

  /** Returns the edge count of {@code piece}, of which it decodes only the sources. */
  private int countEdges(Piece piece, int firstEdge) {
    PieceReader reader = new PieceReader(piece);
    int count = PageHeader.readHeader(reader).runCount();
    page.reserveRuns(count, 0);
    reader.readDeltas(page.sources, 0, count);
    table.addIds(page.sources, count, numbers, firstEdge);
    cursors = IntArrays.grow(cursors, table.getIdCount());
    int[] degrees = cursors;
    for (int edge = firstEdge; edge < firstEdge + count; edge++) {
      degrees[numbers[edge]]++;
    }
    return count;
  }

  private void scatterEdges(int firstEdge, EdgeRuns groups) {
    int[] positions = cursors;
    long[] targets = page.targets;
    long[] output = groups.targets;
    for (int edge = 0, count = page.runCount; edge < count; edge++) {
      int position = positions[numbers[firstEdge + edge]]++;
      output[position] = targets[edge];
      if (page.weighted) {
        groups.weights[position] = page.weights[edge];
      }
    }
  }
}
