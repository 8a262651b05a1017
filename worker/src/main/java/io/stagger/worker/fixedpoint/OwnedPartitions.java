package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.fixedpoint.exchange.Phase;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.view.View;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Acquires and releases this member's partitions as views change. An acquired partition starts from
 * the best values available: its previous owner's, a standby copy, the attempt's checkpoint, or the
 * job's initial values. Each is a valid state, so a lost handover costs only rounds.
 */
final class OwnedPartitions {
  /** A later commit deletes the attempt's checkpoint, and a read of it would then never end. */
  private static final Duration CHECKPOINT_READ_TIMEOUT = Duration.ofSeconds(10);

  private static final int NO_MEMBER = -1;

  private static final class Slot {
    Cancellable load = () -> {};
    @Nullable ActivePartition partition;
    int awaitedMember = NO_MEMBER;
    boolean awaitsCheckpoint;
    boolean restored;

    boolean isReady() {
      return partition != null && awaitedMember == NO_MEMBER && !awaitsCheckpoint;
    }
  }

  private final JobRuntime runtime;
  private final PartitionLoader loader;
  private final Map<Integer, Slot> slots = new TreeMap<>();

  private final StandbyStates standby;

  /**
   * The released partitions that the placement assigns to this member. They return without a load,
   * and take no more memory than they did before their release.
   */
  private final Map<Integer, ActivePartition> idlePartitions = new HashMap<>();

  private @Nullable Consumer<List<ActivePartition>> onReady;

  OwnedPartitions(JobRuntime runtime, PartitionLoader loader, StandbyStates standby) {
    this.standby = standby;
    this.runtime = runtime;
    this.loader = loader;
  }

  /** Calls {@code onAcquired} once this member has all of its partitions in {@code view}. */
  void enterView(View previous, View view, Consumer<List<ActivePartition>> onAcquired) {
    releasePartitions(view);
    Map<Integer, Slot> withoutValues = new TreeMap<>();
    // Import replicates in ascending order, so the last to load are the first that can move.
    for (int index : IntArrays.reverse(view.listPartitions(runtime.getMember()))) {
      Slot slot = slots.get(index);
      if (slot == null) {
        slot = acquirePartition(view, index, previous.getOwner(index));
        if (standby.getState(index) == null) {
          withoutValues.put(index, slot);
        }
      }
      // Only active members are watched, so only their silence would end the wait.
      int awaited = slot.awaitedMember;
      if (awaited != NO_MEMBER && !(view.isResponsive(awaited) && view.isActive(awaited))) {
        slot.awaitedMember = NO_MEMBER;
      }
    }
    for (ManifestEntry entry : runtime.context().getAssignment().getCheckpoint().getEntriesList()) {
      Map<Integer, Slot> readers = new TreeMap<>(withoutValues);
      readers.keySet().retainAll(entry.getPartitionsList());
      if (!readers.isEmpty()) {
        readCheckpoint(entry, readers);
      }
    }
    resumeSweeps();
    onReady = slots.isEmpty() ? null : onAcquired;
    finishIfReady();
  }

  /** Completes the interrupted round of the retained partitions while the others arrive. */
  private void resumeSweeps() {
    List<ActivePartition> retained =
        slots.values().stream()
            .filter(slot -> slot.restored)
            .map(slot -> requireNonNull(slot.partition))
            .toList();
    if (!retained.isEmpty()) {
      runtime
          .batches()
          .submit("round", List.of(Phase.of(retained, runtime.sweeps()::runRound)), () -> {});
    }
  }

  private void releasePartitions(View view) {
    List<ActivePartition> released = new ArrayList<>();
    for (int index : List.copyOf(slots.keySet())) {
      if (view.getOwner(index) != runtime.getMember()) {
        Slot slot = requireNonNull(slots.remove(index));
        slot.load.cancel();
        if (slot.restored) {
          released.add(requireNonNull(slot.partition));
        }
        if (slot.partition != null && view.getPlacementOwner(index) == runtime.getMember()) {
          idlePartitions.put(index, slot.partition);
        }
      }
    }
    if (!released.isEmpty()) {
      standby.exportStates(released);
    }
  }

  private Slot acquirePartition(View view, int index, int previousOwner) {
    Slot slot = new Slot();
    slots.put(index, slot);
    if (previousOwner != runtime.getMember()) {
      runtime.context().recordReassignment(index, previousOwner);
      slot.awaitedMember = previousOwner;
      runtime.messenger().send(previousOwner, view.createEnvelope().setHandoverRequest(index));
    }
    slot.partition = idlePartitions.remove(index);
    if (slot.partition == null) {
      slot.load =
          loader.loadPartition(
              index,
              partition -> {
                slot.partition = partition;
                finishIfReady();
              });
    }
    return slot;
  }

  private void readCheckpoint(ManifestEntry entry, Map<Integer, Slot> readers) {
    readers.values().forEach(slot -> slot.awaitsCheckpoint = true);
    Runnable endWait =
        () -> {
          readers.values().forEach(slot -> slot.awaitsCheckpoint = false);
          finishIfReady();
        };
    Cancellable read =
        loader.readCheckpoint(
            entry,
            values -> {
              values.keySet().retainAll(readers.keySet());
              values.forEach(standby::addCheckpointValues);
              endWait.run();
            });
    runtime
        .context()
        .getEventLoop()
        .schedule(
            CHECKPOINT_READ_TIMEOUT,
            () -> {
              read.cancel();
              endWait.run();
            });
  }

  void onHandoverRequest(int sender, int index) {
    standby.runAfterExports(() -> {
      Slot slot = slots.get(index);
      if (slot != null && slot.restored) {
        double[] values = requireNonNull(slot.partition).getValues();
        standby.sendHandover(sender, index, new PartitionState(values));
      } else {
        standby.sendStoredState(sender, index);
      }
    });
  }

  void onHandover(int sender, int index, ByteBuffer payload) {
    standby.onValues(sender, index, payload);
    Slot slot = slots.get(index);
    if (slot != null && slot.awaitedMember == sender) {
      slot.awaitedMember = NO_MEMBER;
      slot.awaitsCheckpoint &= !payload.hasRemaining();
      finishIfReady();
    }
  }

  /** Sends each partition's values to the other holders of its edges, which would take it over. */
  void sendStandbyCopies(View view) {
    slots.forEach((index, slot) -> {
      int[] receivers =
          Arrays.stream(loader.listHolders(index))
              .filter(holder -> holder != runtime.getMember() && view.isResponsive(holder))
              .toArray();
      standby.sendCopies(requireNonNull(slot.partition), receivers);
    });
  }

  private void finishIfReady() {
    Consumer<List<ActivePartition>> callback = onReady;
    if (callback == null || !slots.values().stream().allMatch(Slot::isReady)) {
      return;
    }
    onReady = null;
    if (slots.values().stream().noneMatch(slot -> slot.restored)) {
      // The first loads have made the edge arrays of import garbage.
      runtime.context().compactHeapIfFull();
    }
    List<ActivePartition> partitions = new ArrayList<>();
    List<LongSupplier> restorations = new ArrayList<>();
    slots.forEach((index, slot) -> {
      ActivePartition partition = requireNonNull(slot.partition);
      PartitionState state = standby.getState(index);
      partitions.add(partition);
      if (!slot.restored && state != null) {
        restorations.add(() -> runtime.sweeps().restoreState(partition, state));
      }
    });
    runtime
        .batches()
        .submit(
            "restore",
            List.of(Phase.of(restorations, LongSupplier::getAsLong)),
            () -> {
              slots.values().forEach(slot -> slot.restored = true);
              standby.removeStates(slots.keySet());
              callback.accept(partitions);
            });
  }
}
