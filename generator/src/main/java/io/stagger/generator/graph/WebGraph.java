package io.stagger.generator.graph;

import static io.stagger.generator.graph.Hashing.hashPair;
import static io.stagger.generator.graph.Hashing.hashToUnit;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * A web graph as a function from edge index to edge. Hosts are contiguous id ranges with power-law
 * sizes. A page links to its host's first pages, to pages near itself, and to other hosts.
 */
final class WebGraph {
  private static final int MAX_BLOCK_VERTEX_COUNT = 4096;
  private static final int TEMPLATE_COUNT = 64;
  private static final int MIN_HOST_SIZE = 40;
  private static final double HOST_SIZE_EXPONENT = 1.1;
  private static final double INTERNAL_LINK_FRACTION = 0.88;
  private static final double NAVIGATION_LINK_FRACTION = 0.4;
  private static final double HOT_LINK_FRACTION = 0.1;
  private static final double PARTNER_LINK_FRACTION = 0.5;
  private static final int HOT_PAGE_COUNT = 16;
  private static final int PARTNER_COUNT = 32;

  private final GraphShape shape;
  private final long key;
  private final int blockVertexCount;
  private final long blockCount;
  private final long vertexCount;
  private final DegreeTemplate[] templates = new DegreeTemplate[TEMPLATE_COUNT];
  private final long[] hostStarts;

  WebGraph(GraphShape shape, long edgeCount, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long minVertexCount = Math.max(2, Math.ceilDiv(edgeCount, shape.edgesPerVertex));
    this.shape = shape;
    this.key = random.nextLong();
    this.blockCount = Math.ceilDiv(minVertexCount, MAX_BLOCK_VERTEX_COUNT);
    this.blockVertexCount = (int) Math.ceilDiv(minVertexCount, blockCount);
    this.vertexCount = blockCount * blockVertexCount;
    Arrays.setAll(templates, _ -> DegreeTemplate.drawTemplate(shape, blockVertexCount, random));
    LongStream.Builder starts = LongStream.builder();
    long maxHostSize = Math.max(MIN_HOST_SIZE, vertexCount / 25);
    for (long start = 0; start < vertexCount; ) {
      starts.add(start);
      double size =
          MIN_HOST_SIZE * StrictMath.pow(1 - random.nextDouble(), -1 / HOST_SIZE_EXPONENT);
      start += Math.min((long) size, maxHostSize);
    }
    this.hostStarts = starts.add(vertexCount).build().toArray();
  }

  int findHost(long vertex) {
    int position = Arrays.binarySearch(hostStarts, vertex);
    return position >= 0 ? position : -position - 2;
  }

  /** Returns the page whose links include the edge {@code edgeIndex}. */
  Page findPage(long edgeIndex) {
    int blockEdgeCount = blockVertexCount * shape.edgesPerVertex;
    long block = edgeIndex / blockEdgeCount;
    DegreeTemplate template = templates[Math.floorMod(hashPair(key + 1, block), TEMPLATE_COUNT)];
    return new Page(block, template, template.findSource((int) (edgeIndex % blockEdgeCount)));
  }

  /**
   * Pairs blocks, whose first vertices form a closed cycle across hosts. One pair in eight is far
   * apart, so that a partitioning by id range cuts it.
   */
  private long findPairedBlock(long block) {
    long lastBlock = blockCount - 1;
    long distanceToEnd = Math.min(block, lastBlock - block);
    if (distanceToEnd / 2 % 8 == 3) {
      return lastBlock - block;
    }
    long adjacent = Math.min(distanceToEnd ^ 1, lastBlock);
    return block == distanceToEnd ? adjacent : lastBlock - adjacent;
  }

  /** Maps a uniform value to [0, count), with most of the probability on the first indexes. */
  private static long skewIndex(double uniform, long count) {
    double square = uniform * uniform;
    return (long) (square * square * count);
  }

  /** One source vertex, with the edges [firstEdge, endEdge). */
  final class Page {
    final long vertex;
    final long firstEdge;
    final long endEdge;
    private final long pageKey;
    private final long cycleTarget;
    private final int host;
    private final long hostSize;
    private final int internalCount;
    private final int navigationCount;

    private Page(long block, DegreeTemplate template, int index) {
      long blockStart = block * blockVertexCount;
      vertex = blockStart + index;
      firstEdge = blockStart * shape.edgesPerVertex + template.edgeOffsets()[index];
      endEdge = blockStart * shape.edgesPerVertex + template.edgeOffsets()[index + 1];
      pageKey = hashPair(key, vertex);
      if (index == 0) {
        cycleTarget = findPairedBlock(block) * blockVertexCount;
      } else {
        int target = template.cycleTargets()[index];
        cycleTarget = target < 0 ? -1 : blockStart + target;
      }
      host = findHost(vertex);
      hostSize = hostStarts[host + 1] - hostStarts[host];
      double expectedCount = (endEdge - firstEdge) * INTERNAL_LINK_FRACTION;
      internalCount = (int) Math.min(hostSize, (long) (expectedCount + hashToUnit(pageKey, -1)));
      navigationCount = (int) (internalCount * NAVIGATION_LINK_FRACTION);
    }

    long computeTarget(long edgeIndex) {
      int link = (int) (edgeIndex - firstEdge);
      double uniform = hashToUnit(pageKey, link);
      if (cycleTarget >= 0) {
        return cycleTarget;
      }
      if (shape == GraphShape.RANDOM) {
        return (long) (uniform * vertexCount);
      }
      return link < internalCount
          ? hostStarts[host] + computeInternalTarget(link, uniform)
          : computeExternalTarget(hashPair(pageKey + 1, link), uniform);
    }

    // Each link draws from its own stratum and adds its index, so a page repeats no internal link.
    private long computeInternalTarget(int link, double uniform) {
      long navigationSize = navigationCount + (hostSize - internalCount) / 8;
      if (link < navigationCount) {
        return link
            + skewIndex((link + uniform) / navigationCount, navigationSize - navigationCount);
      }
      int nearIndex = link - navigationCount;
      int nearCount = internalCount - navigationCount;
      long contentSize = hostSize - navigationSize;
      long distance =
          nearIndex / 2
              + skewIndex((nearIndex + uniform) / nearCount, (contentSize - nearCount) / 2);
      long offset = nearIndex % 2 == 0 ? distance + 1 : -distance - 1;
      long position = vertex - hostStarts[host] - navigationSize + offset;
      return navigationSize + Math.floorMod(position, contentSize);
    }

    private long computeExternalTarget(long linkKey, double uniform) {
      double choice = hashToUnit(linkKey, 0);
      if (uniform < HOT_LINK_FRACTION) {
        return (long) (hashToUnit(key + 2, skewIndex(choice, HOT_PAGE_COUNT)) * vertexCount);
      }
      if (uniform < HOT_LINK_FRACTION + PARTNER_LINK_FRACTION) {
        choice = hashToUnit(hashPair(key + 3, host), (long) (choice * choice * PARTNER_COUNT));
      }
      int targetHost = findHost((long) (choice * vertexCount));
      long targetSize = hostStarts[targetHost + 1] - hostStarts[targetHost];
      return hostStarts[targetHost] + skewIndex(hashToUnit(linkKey, 1), targetSize);
    }
  }
}
