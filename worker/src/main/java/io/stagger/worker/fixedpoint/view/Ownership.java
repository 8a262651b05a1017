package io.stagger.worker.fixedpoint.view;

import io.stagger.worker.fixedpoint.proto.LoadPolicy;
import io.stagger.worker.stage.Placement;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Deterministic, so every member derives the same owners from a placement and a policy. */
final class Ownership {
  private Ownership() {}

  /**
   * Returns the owner of each partition. One of a suspended member goes to the responsive holder
   * with the fewest partitions, if there is one. {@code holders} gives the members that store one.
   */
  static int[] computeOwners(
      Placement placement, LoadPolicy policy, int memberCount, IntFunction<int[]> holders) {
    int[] owners = new int[placement.getPartitionCount()];
    int[] loads = new int[memberCount];
    for (int partition = 0; partition < owners.length; partition++) {
      int owner = policy.getOwnersOrDefault(partition, placement.getOwner(partition));
      owners[partition] = placement.isLive(owner) ? owner : placement.getOwner(partition);
      loads[owners[partition]]++;
    }
    IntPredicate isResponsive =
        member -> placement.isLive(member) && policy.getCapacitiesOrDefault(member, 1) > 0;
    for (int partition = 0; partition < owners.length; partition++) {
      if (!isResponsive.test(owners[partition])) {
        owners[partition] =
            Arrays.stream(holders.apply(partition))
                .filter(isResponsive)
                .reduce((left, right) -> loads[right] < loads[left] ? right : left)
                .orElse(owners[partition]);
        loads[owners[partition]]++;
      }
    }
    return owners;
  }
}
