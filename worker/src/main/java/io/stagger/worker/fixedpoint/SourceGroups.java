package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.view.View;
import java.util.ArrayList;
import java.util.List;

/**
 * Separates the outputs of reassigned partitions from a member's others. Taking over a partition
 * then costs in proportion to that partition, and not to all of the member's streams. See
 * journal/fixed-point-move-cost.md.
 */
final class SourceGroups {
  static final int GROUP_COUNT = 2;

  private SourceGroups() {}

  static List<List<Contributions>> groupOutputs(View view, List<ActivePartition> partitions) {
    List<Contributions> placed = new ArrayList<>();
    List<Contributions> reassigned = new ArrayList<>();
    for (ActivePartition partition : partitions) {
      int index = partition.getIndex();
      (view.getOwner(index) == view.getPlacementOwner(index) ? placed : reassigned)
          .add(partition.getOutputs());
    }
    return List.of(placed, reassigned);
  }
}
