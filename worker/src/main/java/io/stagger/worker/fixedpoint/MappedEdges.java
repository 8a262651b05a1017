package io.stagger.worker.fixedpoint;

import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.api.graph.GraphPartition;
import java.lang.foreign.MemorySegment;
import java.lang.ref.SoftReference;
import java.util.function.Supplier;

/** The edges of a partition without a reservation, decoded again whenever the heap runs short. */
final class MappedEdges implements Supplier<GraphPartition> {
  private final MemorySegment block;
  private SoftReference<GraphPartition> decoded = new SoftReference<>(null);

  MappedEdges(MemorySegment block) {
    this.block = block;
  }

  @Override
  public synchronized GraphPartition get() {
    GraphPartition partition = decoded.get();
    if (partition == null) {
      partition = GraphBlockCodec.decodePartition(block);
      decoded = new SoftReference<>(partition);
    }
    return partition;
  }
}
