package io.stagger.worker.exact.state;

import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.runtime.Topology;
import java.util.List;

/** The rule by which the result blocks of a last round outlast a loss. */
public final class ResultBlocks {
  private ResultBlocks() {}

  /**
   * Returns whether each of {@code blocks} has a live holder, from which the leader can copy it.
   */
  public static boolean areAvailable(Topology topology, List<BlockRef> blocks) {
    return blocks.stream()
        .allMatch(block ->
            block.getHoldersList().stream()
                .anyMatch(holder -> topology.getPlacement().findSlot(holder) >= 0));
  }
}
