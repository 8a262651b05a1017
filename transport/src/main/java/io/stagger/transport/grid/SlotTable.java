package io.stagger.transport.grid;

import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.SlotBinding;
import io.stagger.transport.proto.WorkerInfo;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The workers of an attempt's slots at one epoch. Immutable.
 *
 * <p>A slot starts <em>live</em>. A change can mark a live slot as <em>leaving</em>, make a live or
 * leaving slot <em>vacant</em>, and bind a vacant slot to a worker, which makes it live again.
 */
public final class SlotTable {
  private record Binding(WorkerInfo worker, int epoch, int blockWriter) {}

  private final Binding[] bindings;
  private final BitSet liveSlots;
  private final BitSet leavingSlots;
  private int epoch;
  private int bindingCount;
  private boolean isHandoverRequested;

  private SlotTable(Binding[] bindings, BitSet liveSlots, BitSet leavingSlots) {
    this.bindings = bindings;
    this.liveSlots = liveSlots;
    this.leavingSlots = leavingSlots;
  }

  /** Returns the table of an attempt that started on {@code members}, after {@code changes}. */
  public static SlotTable of(List<WorkerInfo> members, List<PlacementChange> changes) {
    SlotTable table = new SlotTable(new Binding[members.size()], new BitSet(), new BitSet());
    for (int slot = 0; slot < members.size(); slot++) {
      table.bindSlot(slot, members.get(slot));
    }
    changes.forEach(table::advanceEpoch);
    return table;
  }

  /** Returns the table at the next epoch. */
  public SlotTable applyChange(PlacementChange change) {
    SlotTable next = new SlotTable(bindings.clone(), getLiveSlots(), (BitSet) leavingSlots.clone());
    next.epoch = epoch;
    next.bindingCount = bindingCount;
    next.isHandoverRequested = isHandoverRequested;
    next.advanceEpoch(change);
    return next;
  }

  private void advanceEpoch(PlacementChange change) {
    epoch++;
    change.getLeavingSlotsList().forEach(leavingSlots::set);
    change.getLostMembersList().forEach(liveSlots::clear);
    leavingSlots.and(liveSlots);
    for (SlotBinding binding : change.getBindingsList()) {
      bindSlot(binding.getSlot(), binding.getWorker());
    }
    isHandoverRequested |= change.getRequestsHandover();
  }

  private void bindSlot(int slot, WorkerInfo worker) {
    bindings[slot] = new Binding(worker, epoch, bindingCount++);
    liveSlots.set(slot);
  }

  public int getEpoch() {
    return epoch;
  }

  public int getSlotCount() {
    return bindings.length;
  }

  public boolean isLive(int slot) {
    return liveSlots.get(slot);
  }

  public boolean isLeaving(int slot) {
    return leavingSlots.get(slot);
  }

  /** Returns whether {@code slot} is live and not leaving. */
  public boolean isStaying(int slot) {
    return isLive(slot) && !isLeaving(slot);
  }

  public BitSet getLiveSlots() {
    return (BitSet) liveSlots.clone();
  }

  /** Returns the present worker of {@code slot}, or its last one if it is vacant. */
  public WorkerInfo getWorker(int slot) {
    return bindings[slot].worker();
  }

  /** Lists {@link #getWorker} of every slot. */
  public List<WorkerInfo> listWorkers() {
    return IntStream.range(0, bindings.length).mapToObj(this::getWorker).toList();
  }

  /** Returns the epoch at which {@link #getWorker} was bound: 0 for a slot's first worker. */
  public int getBindingEpoch(int slot) {
    return bindings[slot].epoch();
  }

  /** Returns the {@code BlockId.writer} of the slot's binding, which no other binding has. */
  public int getBlockWriter(int slot) {
    return bindings[slot].blockWriter();
  }

  /** Returns the live slot of {@code incarnation}, or -1. */
  public int findSlot(long incarnation) {
    return liveSlots.stream()
        .filter(slot -> getWorker(slot).getIncarnation() == incarnation)
        .findFirst()
        .orElse(-1);
  }

  public boolean isHandoverRequested() {
    return isHandoverRequested;
  }
}
