package io.stagger.worker.fixedpoint;

import io.stagger.api.graph.GraphPartition;
import io.stagger.storage.BlockContent;
import java.lang.ref.SoftReference;
import java.util.function.Function;
import java.util.function.Supplier;

/** The edges of a partition without a reservation, decoded again whenever the heap runs short. */
final class MappedEdges implements Supplier<GraphPartition> {
  private final BlockContent block;
  private final Function<BlockContent, GraphPartition> decoder;
  private SoftReference<GraphPartition> decoded = new SoftReference<>(null);

  MappedEdges(BlockContent block, Function<BlockContent, GraphPartition> decoder) {
    this.block = block;
    this.decoder = decoder;
  }

  @Override
  public synchronized GraphPartition get() {
    GraphPartition partition = decoded.get();
    if (partition == null) {
      partition = decoder.apply(block);
      decoded = new SoftReference<>(partition);
    }
    return partition;
  }
}
