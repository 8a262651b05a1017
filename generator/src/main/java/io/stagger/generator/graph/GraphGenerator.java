package io.stagger.generator.graph;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stagger.api.StaggerException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Iterator;
import java.util.Locale;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Writes a graph as {@code source<TAB>target} lines. The concatenated part files depend only on the
 * shape, the edge count and the seed.
 */
public final class GraphGenerator {
  private static final int CHUNK_EDGE_COUNT = 1 << 15;

  private final WebGraph graph;
  private final boolean hashed;
  private final long edgeCount;
  private final long hashKey;

  public GraphGenerator(GraphShape shape, long edgeCount, long seed) {
    if (edgeCount < 1) {
      throw StaggerException.invalidInput("the edge count must be positive, but is " + edgeCount);
    }
    this.graph = new WebGraph(shape, edgeCount, seed);
    this.hashed = shape == GraphShape.HASHED;
    this.edgeCount = edgeCount;
    this.hashKey = Hashing.hashPair(seed, 1);
  }

  /** Writes the files of shard {@code shardIndex}: a contiguous range of the part files. */
  public void writeShard(Path directory, int partCount, int shardIndex, int shardCount)
      throws IOException {
    Files.createDirectories(directory);
    long endPart = partCount * (shardIndex + 1L) / shardCount;
    for (long part = (long) partCount * shardIndex / shardCount; part < endPart; part++) {
      writeEdges(
          directory.resolve(String.format(Locale.ROOT, "part-%05d.tsv", part)),
          edgeCount * part / partCount,
          edgeCount * (part + 1) / partCount);
    }
  }

  private void writeEdges(Path file, long firstLine, long endLine) throws IOException {
    // Readers skip hidden files, so an interrupted run leaves no truncated part.
    Path temporaryFile = file.resolveSibling("." + file.getFileName());
    Iterator<byte[]> chunks =
        LongStream.iterate(firstLine, line -> line < endLine, line -> line + CHUNK_EDGE_COUNT)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    2 * Runtime.getRuntime().availableProcessors(),
                    line -> formatLines(line, Math.min(endLine, line + CHUNK_EDGE_COUNT))))
            .iterator();
    try (OutputStream output = Files.newOutputStream(temporaryFile)) {
      while (chunks.hasNext()) {
        output.write(chunks.next());
      }
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private byte[] formatLines(long firstLine, long endLine) {
    StringBuilder text = new StringBuilder(CHUNK_EDGE_COUNT * (hashed ? 40 : 20));
    WebGraph.Page page = graph.findPage(0);
    for (long line = firstLine; line < endLine; line++) {
      long edge = hashed ? Hashing.permuteIndex(line, edgeCount, hashKey) : line;
      if (edge < page.firstEdge || edge >= page.endEdge) {
        page = graph.findPage(edge);
      }
      text.append(toId(page.vertex)).append('\t');
      text.append(toId(page.computeTarget(edge))).append('\n');
    }
    return text.toString().getBytes(ISO_8859_1);
  }

  private long toId(long vertex) {
    return hashed ? Hashing.permuteBits(vertex, 63, hashKey) : vertex;
  }
}
