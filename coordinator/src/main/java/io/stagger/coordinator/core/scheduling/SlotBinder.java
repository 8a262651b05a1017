package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.SlotReplacer;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.SlotChange;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.storage.BlockClient;
import io.stagger.transport.grid.MemoryBalancer;
import io.stagger.transport.grid.SlotTable;
import io.stagger.transport.grid.UnitMemory;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.SlotBinding;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Keeps the slots of a running grid in step with the workers: it marks the slots of draining
 * workers as leaving, vacates those that have handed over their work, and binds vacant slots.
 */
final class SlotBinder {
  /**
   * From the best match of a slot's last worker and a joiner to the worst. A restarted worker has
   * the slot's blocks, and one of the same failure domain keeps each unit in two domains.
   */
  private static final List<BiPredicate<WorkerInfo, WorkerInfo>> MATCHES =
      List.of(
          (last, joiner) -> last.getDiskId() == joiner.getDiskId(),
          (last, joiner) -> last.getFailureDomain().equals(joiner.getFailureDomain()),
          (_, _) -> true);

  private final Term term;
  private final WorkerSessions sessions;

  SlotBinder(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
  }

  /** Returns whether it has proposed a change. Only {@code eligible} workers may join. */
  boolean tryChangeSlots(JobStage stage, List<WorkerInfo> eligible) {
    SlotTable slots = stage.getSlots();
    PlacementChange.Builder change = PlacementChange.newBuilder();
    for (int slot : slots.getLiveSlots().stream().toArray()) {
      if (slots.isStaying(slot) && isDraining(slots.getWorker(slot))) {
        change.addLeavingSlots(slot);
      }
    }
    if (change.getLeavingSlotsCount() == 0) {
      slots.getLiveSlots().stream()
          .filter(slot -> canVacate(stage, slots, slot))
          .forEach(change::addLostMembers);
    }
    change.addAllBindings(chooseBindings(stage, slots, eligible));
    if (change.build().equals(PlacementChange.getDefaultInstance())) {
      return false;
    }
    proposeChange(term, stage, change);
    return true;
  }

  /** Proposes {@code change}, which has no effect if another one is applied first. */
  static void proposeChange(Term term, JobStage stage, PlacementChange.Builder change) {
    List<String> parts = new ArrayList<>();
    for (SlotBinding binding : change.getBindingsList()) {
      parts.add(binding.getWorker().getNodeId() + " takes slot " + binding.getSlot());
    }
    change.getLeavingSlotsList().forEach(slot -> parts.add("slot " + slot + " is leaving"));
    change.getLostMembersList().forEach(slot -> parts.add("slot " + slot + " has handed over"));
    if (change.getRequestsHandover()) {
      parts.add("a new grid follows the next commit");
    }
    // Only one change of an epoch can apply, and a burst of joins would propose one for each.
    term.proposeExclusiveDecision(
        "slots of %d at %d".formatted(stage.getAttemptId(), stage.getAttempt().getChangesCount()),
        "changing %s of %s: %s"
            .formatted(stage.getKind(), stage.job().getId(), String.join(", ", parts)),
        LogEntry.newBuilder()
            .setChangeSlots(
                SlotChange.newBuilder()
                    .setAttemptId(stage.getAttemptId())
                    .setBaseEpoch(stage.getAttempt().getChangesCount())
                    .setChange(change)));
  }

  private boolean isDraining(WorkerInfo worker) {
    WorkerRecord record = term.getState().getWorkers().findIncarnation(worker.getIncarnation());
    return record != null && record.getDraining();
  }

  /** A slot stays until the handover if the attempt would end without it. */
  private boolean canVacate(JobStage stage, SlotTable slots, int slot) {
    if (!slots.isLeaving(slot) || !hasHandedOver(stage, slots, slot)) {
      return false;
    }
    UnitSlots units = stage.getUnitSlots();
    return hasStayingDomains(slots)
        && IntStream.range(0, units.getUnitCount())
            .filter(unit -> units.homes()[unit] == slot || units.standbys()[unit] == slot)
            .allMatch(unit -> canKeepUnit(stage, slots, units, unit));
  }

  /**
   * Returns whether {@code unit} has a staying slot, or gets one when a leaving slot is vacated. A
   * graph's unit can move between two leaving slots, so one of them can hand over.
   */
  static boolean canKeepUnit(JobStage stage, SlotTable slots, UnitSlots units, int unit) {
    return units.hasStayingSlot(unit, slots)
        || (stage.job().getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH
            && SlotReplacer.canReplaceSlot(stage, slots, units.homes()[unit]));
  }

  /** Returns whether the staying slots span enough failure domains to store a commit. */
  static boolean hasStayingDomains(SlotTable slots) {
    List<WorkerInfo> staying =
        slots.getLiveSlots().stream().filter(slots::isStaying).mapToObj(slots::getWorker).toList();
    return WorkerTable.countFailureDomains(staying) >= BlockClient.DURABLE_COPY_COUNT;
  }

  private boolean hasHandedOver(JobStage stage, SlotTable slots, int slot) {
    return sessions
        .getLastHeartbeat(slots.getWorker(slot).getIncarnation())
        .getAttemptsList()
        .stream()
        .anyMatch(report ->
            report.getAttemptId() == stage.getAttemptId()
                && report.getBindingEpoch() == slots.getBindingEpoch(slot)
                && report.getIsHandedOver());
  }

  private List<SlotBinding> chooseBindings(
      JobStage stage, SlotTable slots, List<WorkerInfo> eligible) {
    BitSet vacantSlots = slots.getLiveSlots();
    vacantSlots.flip(0, slots.getSlotCount());
    if (vacantSlots.isEmpty()) {
      return List.of();
    }
    Set<Long> members =
        stage.listLiveWorkers().stream()
            .map(WorkerInfo::getIncarnation)
            .collect(Collectors.toSet());
    List<WorkerInfo> joiners = new ArrayList<>(eligible);
    joiners.removeIf(worker ->
        members.contains(worker.getIncarnation())
            || sessions.isLate(worker, LateWorkerPolicy.MIN_SILENCE));
    List<SlotBinding> bindings = new ArrayList<>();
    for (BiPredicate<WorkerInfo, WorkerInfo> match : MATCHES) {
      for (int slot : vacantSlots.stream().toArray()) {
        joiners.stream()
            .filter(joiner -> match.test(slots.getWorker(slot), joiner))
            .filter(joiner -> hasMemory(stage, slot, joiner))
            .findFirst()
            .ifPresent(joiner -> {
              joiners.remove(joiner);
              vacantSlots.clear(slot);
              bindings.add(SlotBinding.newBuilder().setSlot(slot).setWorker(joiner).build());
            });
      }
    }
    return List.copyOf(bindings);
  }

  /** A worker that is too small for the slot gets a share that fits from the next grid. */
  private static boolean hasMemory(JobStage stage, int slot, WorkerInfo joiner) {
    if (joiner.getMemoryBytes() >= stage.getAssignment().getMembers(slot).getMemoryBytes()) {
      return true;
    }
    List<Integer> homes = stage.getAssignment().getGrid().getHomeSlotsList();
    if (stage.job().getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH
        && !homes.isEmpty()) {
      long[] slotBytes =
          MemoryBalancer.computeSlotBytes(
              stage.getUnitSlots(),
              UnitMemory.listUnitBytes(stage.job().getSpec(), stage.getSource()),
              stage.getAssignment().getMembersCount());
      return joiner.getMemoryBytes() >= slotBytes[slot];
    }
    double share =
        homes.isEmpty()
            ? 1.0 / stage.getAssignment().getMembersCount()
            : homes.stream().filter(home -> home == slot).count() / (double) homes.size();
    return joiner.getMemoryBytes()
        >= stage.job().getModelBytes() + share * stage.job().getReservation().getMemoryBytes();
  }
}
