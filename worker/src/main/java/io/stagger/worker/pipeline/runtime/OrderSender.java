package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.proto.Locations;
import io.stagger.worker.pipeline.proto.Orders;
import io.stagger.worker.pipeline.proto.PartitionSlots;
import io.stagger.worker.pipeline.proto.PipelineMessage;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the pending orders of a queue, with the results and locations that its worker lacks. So
 * those go only to workers that have a use for them.
 */
final class OrderSender {
  private final StepChain chain;
  private final Lineage lineage;
  private final PipelineHost host;
  private final BiConsumer<Integer, PipelineMessage.Builder> sender;
  private final List<Locations> locationLog = new ArrayList<>();
  private @Nullable PartitionSlots partitionSlots;

  OrderSender(
      StepChain chain,
      Lineage lineage,
      PipelineHost host,
      BiConsumer<Integer, PipelineMessage.Builder> sender) {
    this.chain = chain;
    this.lineage = lineage;
    this.host = host;
    this.sender = sender;
  }

  void sendOrders(SlotQueue queue) {
    Orders.Builder orders = queue.orders;
    if (!queue.needsLocations && !queue.hasOrders()) {
      return;
    }
    int lastPhase = lineage.getPhaseCount() - 1;
    // Only a copy reads an output of the running phase.
    for (int phase = 0; phase < lastPhase + Math.min(1, orders.getCopiesCount()); phase++) {
      Optional.ofNullable(lineage.getOutputs(phase).takeChangedLocations())
          .ifPresent(locationLog::add);
    }
    orders
        .addAllResults(chain.listResults(queue.sentResultCount))
        .addAllLocations(locationLog.subList(queue.sentLocationCount, locationLog.size()));
    if (!queue.hasPartitionSlots && planPartitions(chain.getPhase(lastPhase))) {
      queue.hasPartitionSlots = true;
      orders.setPartitionSlots(partitionSlots);
    }
    queue.sentResultCount = chain.getResultCount();
    queue.sentLocationCount = locationLog.size();
    queue.needsLocations = false;
    if (orders.build().getSerializedSize() > 0) {
      sender.accept(queue.slot, PipelineMessage.newBuilder().setOrders(orders));
    }
    orders.clear();
  }

  /**
   * Returns the slot with the largest part of the input of the last phase's {@code task}, or -1.
   */
  private int findInputSlot(int task) {
    return lineage
        .estimateInputBytes(new TaskKey(lineage.getPhaseCount() - 1, task))
        .int2LongEntrySet()
        .stream()
        .max(Comparator.comparingLong(Int2LongMap.Entry::getLongValue))
        .map(held -> Math.max(-1, held.getIntKey()))
        .orElse(-1);
  }

  /** Returns whether {@code phase} stores blocks. */
  private boolean planPartitions(Phase phase) {
    if (partitionSlots == null) {
      long[] weights = phase.listPartitionWeights();
      int[] inputSlots = new int[weights.length];
      Arrays.setAll(inputSlots, task -> task < phase.getTaskCount() ? findInputSlot(task) : -1);
      partitionSlots = weights.length == 0 ? null : host.planPartitions(phase, weights, inputSlots);
    }
    return partitionSlots != null;
  }
}
