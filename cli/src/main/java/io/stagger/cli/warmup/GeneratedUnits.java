package io.stagger.cli.warmup;

import io.stagger.api.graph.VertexIds;
import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.worker.dataset.GraphBlockWriter;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.dataset.UnitEdges;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.stream.LongStream;

/** Cuts a generated graph into units of about equal edge counts, without an import. */
public final class GeneratedUnits {
  private final GraphGenerator generator;
  private final long unitEdgeCount;
  private final StoredGraphMetadata metadata;

  /** {@code shape} must have its edges in the order of their sources. */
  public GeneratedUnits(GraphShape shape, int unitCount, long unitEdgeCount, long seed) {
    this.unitEdgeCount = unitEdgeCount;
    long edgeCount = unitCount * unitEdgeCount;
    generator = new GraphGenerator(shape, edgeCount, seed);
    long[] firstVertices = new long[unitCount + 1];
    for (int index = 1; index <= unitCount; index++) {
      int boundary = index;
      long edge = index * unitEdgeCount;
      generator.visitEdges(edge - 1, edge, (source, _) -> firstVertices[boundary] = source + 1);
    }
    metadata = new StoredGraphMetadata(firstVertices, edgeCount, false, false, false);
  }

  public StoredGraphMetadata getMetadata() {
    return metadata;
  }

  /** Omits the few edges whose source is in the previous unit, or whose target is in none. */
  public MemorySegment encodeUnit(int index, SegmentAllocator allocator) {
    long first = metadata.firstVertices()[index];
    IntArrayList sources = new IntArrayList();
    LongArrayList targets = new LongArrayList();
    generator.visitEdges(
        index * unitEdgeCount,
        (index + 1) * unitEdgeCount,
        (source, target) -> {
          if (source >= first && target < metadata.getVertexCount()) {
            sources.add((int) (source - first));
            targets.add(target);
          }
        });
    long[] ids = LongStream.range(first, metadata.firstVertices()[index + 1]).toArray();
    return GraphBlockWriter.encodeBlock(
        new UnitEdges(
            first,
            new VertexIds.Numeric(ids),
            sources.size(),
            sources.elements(),
            targets.elements(),
            null),
        allocator);
  }
}
