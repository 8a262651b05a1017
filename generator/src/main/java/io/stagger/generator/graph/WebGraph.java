package io.stagger.generator.graph;

import static io.stagger.generator.graph.Hashing.hashPair;
import static io.stagger.generator.graph.Hashing.hashToUnit;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A web graph as a function from edge index to edge. Hosts are contiguous id ranges with power-law
 * sizes. A page links to its host's first pages, to pages near itself, and to other hosts. Blocks
 * use the templates in turn, so a {@link SlowSet} can spread over the blocks of one template.
 */
final class WebGraph {
  private static final int MAX_BLOCK_VERTEX_COUNT = 4096;
  private static final int MAX_TEMPLATE_COUNT = 256;
  private static final int MIN_BLOCKS_PER_TEMPLATE = 6;
  private static final int MIN_HOST_SIZE = 40;
  private static final double HOST_SIZE_EXPONENT = 1.1;
  private static final double INTERNAL_LINK_FRACTION = 0.88;
  private static final double NAVIGATION_LINK_FRACTION = 0.4;
  private static final double HOT_LINK_FRACTION = 0.1;
  private static final double PARTNER_LINK_FRACTION = 0.5;
  private static final int HOT_PAGE_COUNT = 16;
  private static final int PARTNER_COUNT = 32;
  // A replaced page changes its in-links and its out-links, so 2% of the links change in a night.
  private static final double REPLACED_PAGE_FRACTION = 0.002;
  private static final double RETARGETED_LINK_FRACTION = 0.017;

  private final GraphShape shape;
  private final long key;
  private final int night;
  private final int blockVertexCount;
  private final int blockEdgeCount;
  private final long blockCount;
  private final long vertexCount;
  private final DegreeTemplate[] templates;
  private final long[] hostStarts;

  WebGraph(GraphShape shape, long edgeCount, long seed, int night) {
    this(shape, shape.edgesPerVertex, edgeCount, seed, night);
  }

  WebGraph(GraphShape shape, double edgesPerVertex, long edgeCount, long seed, int night) {
    SplittableRandom random = new SplittableRandom(seed);
    long minVertexCount = Math.max(2, (long) Math.ceil(edgeCount / edgesPerVertex));
    this.shape = shape;
    this.night = night;
    this.key = random.nextLong();
    this.blockCount = Math.ceilDiv(minVertexCount, MAX_BLOCK_VERTEX_COUNT);
    this.blockVertexCount = (int) Math.ceilDiv(minVertexCount, blockCount);
    this.blockEdgeCount = (int) Math.ceil(blockVertexCount * edgesPerVertex);
    this.vertexCount = blockCount * blockVertexCount;
    this.templates =
        new DegreeTemplate[Math.clamp(blockCount / MIN_BLOCKS_PER_TEMPLATE, 1, MAX_TEMPLATE_COUNT)];
    Arrays.setAll(
        templates,
        _ -> DegreeTemplate.drawTemplate(shape, blockVertexCount, blockEdgeCount, random));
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

  long getVertexCount() {
    return vertexCount;
  }

  /** Returns the pages that receive a fixed share of the links of every host. */
  LongStream streamHotPages() {
    return LongStream.range(0, HOT_PAGE_COUNT).map(this::computeHotPage);
  }

  private long computeHotPage(long index) {
    return (long) (hashToUnit(key + 2, index) * vertexCount);
  }

  int findHost(long id) {
    int position = Arrays.binarySearch(hostStarts, id % vertexCount);
    return position >= 0 ? position : -position - 2;
  }

  /** Returns the page whose links include the edge {@code edgeIndex}. */
  Page findPage(long edgeIndex) {
    long block = edgeIndex / blockEdgeCount;
    DegreeTemplate template = templates[(int) (block % templates.length)];
    return new Page(block, template, template.findSource((int) (edgeIndex % blockEdgeCount)));
  }

  /** Returns the block {@code shift} positions after {@code block} among those of its template. */
  private long shiftBlock(long block, int shift) {
    long template = block % templates.length;
    long templateBlockCount = Math.ceilDiv(blockCount - template, templates.length);
    return Math.floorMod(block / templates.length + shift, templateBlockCount) * templates.length
        + template;
  }

  /**
   * Returns the last night on which an item with that nightly {@code probability} changed, or 0.
   */
  private int findLastChange(long itemKey, long item, double probability) {
    int changeNight = night;
    while (changeNight > 0 && hashToUnit(hashPair(itemKey, item), changeNight) >= probability) {
      changeNight--;
    }
    return changeNight;
  }

  /** A page that replaces a deleted one gets an id above those of all earlier nights. */
  private long computeId(long vertex) {
    return vertex + vertexCount * findLastChange(key + 4, vertex, REPLACED_PAGE_FRACTION);
  }

  /** Maps a uniform value to [0, count), with most of the probability on the first indexes. */
  private static long skewIndex(double uniform, long count) {
    double square = uniform * uniform;
    return (long) (square * square * count);
  }

  /** One source vertex, with the edges [firstEdge, endEdge). */
  final class Page {
    final long id;
    final long firstEdge;
    final long endEdge;
    private final long pageKey;
    private final long vertex;
    private final DegreeTemplate.@Nullable SetPage setPage;
    private final int host;
    private final long hostSize;
    private final int internalCount;
    private final int navigationCount;

    private Page(long block, DegreeTemplate template, int index) {
      vertex = block * blockVertexCount + index;
      firstEdge = block * blockEdgeCount + template.edgeOffsets()[index];
      endEdge = block * blockEdgeCount + template.edgeOffsets()[index + 1];
      id = computeId(vertex);
      pageKey = hashPair(key, id);
      setPage = template.setPages()[index];
      host = findHost(vertex);
      hostSize = hostStarts[host + 1] - hostStarts[host];
      double expectedCount = (endEdge - firstEdge) * INTERNAL_LINK_FRACTION;
      internalCount = (int) Math.min(hostSize, (long) (expectedCount + hashToUnit(pageKey, -1)));
      navigationCount = (int) (internalCount * NAVIGATION_LINK_FRACTION);
    }

    long computeTargetId(long edgeIndex) {
      return computeId(computeTarget((int) (edgeIndex - firstEdge)));
    }

    private long computeTarget(int link) {
      if (setPage != null) {
        int targetPage = setPage.set().targets()[setPage.index()][link];
        if (targetPage != SlowSet.LEAK) {
          int[] shifts = setPage.set().blockShifts();
          long targetBlock =
              shiftBlock(vertex / blockVertexCount, shifts[targetPage] - shifts[setPage.index()]);
          return targetBlock * blockVertexCount
              + vertex % blockVertexCount
              + targetPage
              - setPage.index();
        }
      }
      int changeNight = findLastChange(pageKey + 2, link, RETARGETED_LINK_FRACTION);
      long versionKey = changeNight == 0 ? pageKey : hashPair(pageKey + 3, changeNight);
      double uniform = hashToUnit(versionKey, link);
      if (shape == GraphShape.RANDOM) {
        return (long) (uniform * vertexCount);
      }
      if (link >= internalCount) {
        return computeExternalTarget(hashPair(versionKey + 1, link), uniform);
      }
      // A narrow stratum would give a retargeted link its old target again.
      return hostStarts[host]
          + (changeNight == 0 ? computeInternalTarget(link, uniform) : (long) (uniform * hostSize));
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
        return computeHotPage(skewIndex(choice, HOT_PAGE_COUNT));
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
