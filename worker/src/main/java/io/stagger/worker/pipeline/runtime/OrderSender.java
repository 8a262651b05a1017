package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.proto.Locations;
import io.stagger.worker.pipeline.proto.Orders;
import io.stagger.worker.pipeline.proto.PartitionSlots;
import io.stagger.worker.pipeline.proto.PipelineMessage;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the pending orders of a queue, with the results and locations that its worker lacks. So
 * those go only to workers that have a use for them.
 */
final class OrderSender {
  /**
   * Updates grow with the cluster, so a copy for each worker could fill the heap. From this size,
   * an update is a message of its own, which is encoded once for all workers that lack it.
   */
  private static final int MIN_SHARED_UPDATE_BYTES = 4096;

  private final StepChain chain;
  private final Lineage lineage;
  private final PipelineHost host;
  private final BiConsumer<List<Integer>, PipelineMessage.Builder> sender;
  private final List<Locations> locationLog = new ArrayList<>();
  private @Nullable PartitionSlots partitionSlots;

  OrderSender(
      StepChain chain,
      Lineage lineage,
      PipelineHost host,
      BiConsumer<List<Integer>, PipelineMessage.Builder> sender) {
    this.chain = chain;
    this.lineage = lineage;
    this.host = host;
    this.sender = sender;
  }

  void sendOrders(Collection<SlotQueue> queues) {
    Map<Orders, List<Integer>> slotsByUpdate = new LinkedHashMap<>();
    for (SlotQueue queue : queues) {
      Orders update = takeUpdate(queue);
      if (update.getSerializedSize() < MIN_SHARED_UPDATE_BYTES) {
        queue.orders.mergeFrom(update);
      } else {
        slotsByUpdate.computeIfAbsent(update, _ -> new ArrayList<>()).add(queue.slot);
      }
    }
    // Links keep the order of messages, so each update precedes the tasks that need it.
    slotsByUpdate.forEach(
        (update, slots) -> sender.accept(slots, PipelineMessage.newBuilder().setOrders(update)));
    for (SlotQueue queue : queues) {
      Orders orders = queue.orders.build();
      queue.orders.clear();
      if (orders.getSerializedSize() > 0) {
        sender.accept(List.of(queue.slot), PipelineMessage.newBuilder().setOrders(orders));
      }
    }
  }

  /** Returns the results, locations and partition slots that the worker of {@code queue} lacks. */
  private Orders takeUpdate(SlotQueue queue) {
    int lastPhase = lineage.getPhaseCount() - 1;
    // Only a copy reads an output of the running phase.
    for (int phase = 0; phase < lastPhase + Math.min(1, queue.orders.getCopiesCount()); phase++) {
      Optional.ofNullable(lineage.getOutputs(phase).takeChangedLocations())
          .ifPresent(locationLog::add);
    }
    Orders.Builder update =
        Orders.newBuilder()
            .addAllResults(chain.listResults(queue.sentResultCount))
            .addAllLocations(locationLog.subList(queue.sentLocationCount, locationLog.size()));
    if (!queue.hasPartitionSlots && planPartitions(chain.getPhase(lastPhase))) {
      queue.hasPartitionSlots = true;
      update.setPartitionSlots(partitionSlots);
    }
    queue.sentResultCount = chain.getResultCount();
    queue.sentLocationCount = locationLog.size();
    return update.build();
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
