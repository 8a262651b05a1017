package io.stagger.generator.graph;

import static io.stagger.generator.graph.Hashing.hashPair;
import static io.stagger.generator.graph.Hashing.hashToUnit;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The graph that {@link LiftedGraph} copies: a {@link WebGraph} without its isolated pages,
 * followed by hubs. Each vertex is called a cell, because it stands for all of its copies.
 *
 * @param sources each edge's source cell, in ascending order
 * @param hosts each cell's host, numbered from 0 without gaps. Each hub is a host of one page.
 * @param firstHub the number of cells that are not hubs
 */
record BaseGraph(int[] sources, int[] targets, int[] hosts, int firstHub) {
  private static final double WEB_EDGES_PER_VERTEX = 25.6;
  // Becomes 6 once the isolated pages are removed.
  private static final double SPARSE_EDGES_PER_VERTEX = 5.93;
  private static final int EDGES_PER_HUB = 8192;
  private static final int HUB_OUT_DEGREE = 2;
  private static final int CHUNK_EDGE_COUNT = 1 << 16;

  static BaseGraph drawGraph(GraphShape shape, int edgeCount, long seed) {
    int hubCount = shape == GraphShape.RANDOM ? 0 : Math.ceilDiv(edgeCount, EDGES_PER_HUB);
    int webEdgeCount = edgeCount - hubCount * HUB_OUT_DEGREE;
    double edgesPerVertex =
        shape == GraphShape.SPARSE ? SPARSE_EDGES_PER_VERTEX : WEB_EDGES_PER_VERTEX;
    var web = new WebGraph(shape, edgesPerVertex, webEdgeCount, seed, 0);
    int pageCount = (int) web.getVertexCount();
    int[] hosts = new int[pageCount + hubCount];
    Arrays.parallelSetAll(hosts, page -> page < pageCount ? web.findHost(page) : page);
    var graph = new BaseGraph(new int[edgeCount], new int[edgeCount], hosts, pageCount);
    IntStream.range(0, Math.ceilDiv(webEdgeCount, CHUNK_EDGE_COUNT))
        .parallel()
        .map(chunk -> chunk * CHUNK_EDGE_COUNT)
        .forEach(
            start -> graph.copyEdges(web, start, Math.min(webEdgeCount, start + CHUNK_EDGE_COUNT)));
    if (hubCount > 0) {
      graph.linkHubs(web, webEdgeCount, hashPair(seed, 2));
    }
    return graph.removeIsolatedPages();
  }

  int getCellCount() {
    return hosts.length;
  }

  /** Returns the index of each cell's first edge, followed by the edge count. */
  int[] computeEdgeOffsets() {
    int[] offsets = new int[getCellCount() + 1];
    for (int source : sources) {
      offsets[source + 1]++;
    }
    Arrays.parallelPrefix(offsets, Integer::sum);
    return offsets;
  }

  private void copyEdges(WebGraph web, int firstEdge, int endEdge) {
    WebGraph.Page page = web.findPage(firstEdge);
    for (int edge = firstEdge; edge < endEdge; edge++) {
      if (edge >= page.endEdge) {
        page = web.findPage(edge);
      }
      sources[edge] = (int) page.id;
      targets[edge] = (int) page.computeTargetId(edge);
    }
  }

  /**
   * Redirects the links from other hosts to the hot pages, and adds the hubs' own links. A hub's
   * share of the redirected links is about inversely proportional to its index.
   */
  private void linkHubs(WebGraph web, int webEdgeCount, long key) {
    int hubCount = getCellCount() - firstHub;
    BitSet hotPages = new BitSet();
    web.streamHotPages().forEach(page -> hotPages.set((int) page));
    for (int edge = 0; edge < webEdgeCount; edge++) {
      if (hotPages.get(targets[edge]) && hosts[sources[edge]] != hosts[targets[edge]]) {
        double uniform = hashToUnit(key, edge);
        int ordinal = (int) StrictMath.pow(hubCount + 1, uniform * uniform);
        targets[edge] = firstHub + Math.min(ordinal, hubCount) - 1;
      }
    }
    for (int edge = webEdgeCount; edge < sources.length; edge++) {
      sources[edge] = firstHub + (edge - webEdgeCount) / HUB_OUT_DEGREE;
      targets[edge] = (int) (hashToUnit(key, edge) * firstHub);
    }
  }

  /** Renumbers the edges in place. An edge list cannot state a page that has no link. */
  private BaseGraph removeIsolatedPages() {
    boolean[] isLinked = new boolean[getCellCount()];
    for (int edge = 0; edge < sources.length; edge++) {
      isLinked[sources[edge]] = true;
      isLinked[targets[edge]] = true;
    }
    int[] linkedPages =
        IntStream.range(0, isLinked.length).filter(page -> isLinked[page]).toArray();
    int[] cells = new int[isLinked.length];
    int[] cellHosts = new int[linkedPages.length];
    for (int cell = 1; cell < linkedPages.length; cell++) {
      cells[linkedPages[cell]] = cell;
      boolean startsHost = hosts[linkedPages[cell]] != hosts[linkedPages[cell - 1]];
      cellHosts[cell] = cellHosts[cell - 1] + (startsHost ? 1 : 0);
    }
    Arrays.parallelSetAll(sources, edge -> cells[sources[edge]]);
    Arrays.parallelSetAll(targets, edge -> cells[targets[edge]]);
    return new BaseGraph(
        sources, targets, cellHosts, firstHub - (isLinked.length - linkedPages.length));
  }
}
