package io.stagger.generator.graph;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stagger.api.StaggerException;
import io.stagger.generator.PartFiles;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Writes a graph as {@code source<TAB>target} lines. The concatenated part files depend only on the
 * shape, the edge count, the seed and the night.
 */
public final class GraphGenerator {
  private static final int CHUNK_EDGE_COUNT = 1 << 15;
  private static final int MAX_NIGHT = 100;

  private final WebGraph graph;
  private final VertexIds ids;
  private final boolean hashed;
  private final boolean hasUrlIds;
  private final long edgeCount;
  private final long hashKey;

  public GraphGenerator(GraphShape shape, long edgeCount, long seed) {
    this(shape, edgeCount, seed, 0);
  }

  /**
   * Creates the generator of the crawl {@code night} nights after the first. Each night changes 2%
   * of the links, and replaces 0.2% of the pages by new ones.
   */
  public GraphGenerator(GraphShape shape, long edgeCount, long seed, int night) {
    if (night < 0 || night > MAX_NIGHT) {
      throw StaggerException.invalidInput(
          "the night must be from 0 to %d, but is %d".formatted(MAX_NIGHT, night));
    }
    if (edgeCount < 1) {
      throw StaggerException.invalidInput("the edge count must be positive, but is " + edgeCount);
    }
    this.graph = new WebGraph(shape, edgeCount, seed, night);
    this.hasUrlIds = shape == GraphShape.URL;
    this.hashed = shape == GraphShape.HASHED;
    this.edgeCount = edgeCount;
    this.hashKey = Hashing.hashPair(seed, 1);
    this.ids = new VertexIds(shape, hashKey);
  }

  /** Writes the files of shard {@code shardIndex}: a contiguous range of the part files. */
  public void writeShard(Path directory, int partCount, int shardIndex, int shardCount)
      throws IOException {
    createPartFiles().writeShard(directory, partCount, shardIndex, shardCount);
  }

  public PartFiles createPartFiles() {
    return new PartFiles("tsv", edgeCount, CHUNK_EDGE_COUNT, _ -> new byte[0], this::formatLines);
  }

  /** Receives the ids of one edge. */
  @FunctionalInterface
  public interface EdgeVisitor {
    void visitEdge(long source, long target);
  }

  private byte[] formatLines(long firstLine, long endLine) {
    StringBuilder text = new StringBuilder(CHUNK_EDGE_COUNT * (hashed ? 40 : 20));
    visitEdges(
        firstLine,
        endLine,
        (source, target) -> {
          appendId(text, source).append('\t');
          appendId(text, target).append('\n');
        });
    return text.toString().getBytes(ISO_8859_1);
  }

  private StringBuilder appendId(StringBuilder text, long id) {
    if (!hasUrlIds) {
      return text.append(id);
    }
    return ids.appendUrl(text, graph.findHost(id), id);
  }

  /**
   * Visits the edges of the lines from {@code firstLine} inclusive to {@code endLine} exclusive.
   */
  public void visitEdges(long firstLine, long endLine, EdgeVisitor visitor) {
    WebGraph.Page page = graph.findPage(0);
    for (long line = firstLine; line < endLine; line++) {
      long edge = hashed ? Hashing.permuteIndex(line, edgeCount, hashKey) : line;
      if (edge < page.firstEdge || edge >= page.endEdge) {
        page = graph.findPage(edge);
      }
      visitor.visitEdge(ids.encodeInteger(page.id), ids.encodeInteger(page.computeTargetId(edge)));
    }
  }
}
