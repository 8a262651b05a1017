package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNullElse;

import io.stagger.api.fixedpoint.Certificate;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.GroupStatus;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.fixedpoint.proto.UnitStatus;
import io.stagger.worker.fixedpoint.proto.WorkerStatus;
import io.stagger.worker.fixedpoint.unit.ExchangeMode;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What this worker knows about the others in the current epoch: the status of each worker and unit
 * of its group, and one status for each other group. Statuses travel with other messages. They
 * steer routes, moves and the time of a global round, and never reach a result.
 */
final class StatusBoard {
  /**
   * The inputs of a reduction, which calls the job and therefore runs in a task.
   *
   * @param initialUnits while this worker has no aggregates, the units that have initial values
   * @param referenceTotals those that set the scale of the values, or null if it need not be kept
   */
  record Snapshot(
      long sequence,
      long epochId,
      List<@Nullable UnitTotals> units,
      List<@Nullable UnitTotals> otherGroups,
      double residual,
      List<@Nullable UnitTotals> initialUnits,
      @Nullable UnitTotals referenceTotals) {
    Reduction reduce(UnitJob job) {
      UnitTotals group = reduceIfComplete(job, units);
      List<@Nullable UnitTotals> groups = new ArrayList<>(otherGroups);
      if (!units.isEmpty()) {
        groups.add(group);
      }
      UnitTotals global = reduceIfComplete(job, groups);
      Certificate estimate =
          global == null || !Double.isFinite(residual)
              ? new Certificate(Double.POSITIVE_INFINITY, 1)
              : job.estimateCertificate(
                  new UnitTotals(residual, global.aggregates(), global.depth()));
      UnitTotals partial = global == null ? reduceInitialUnits(job) : null;
      UnitTotals usable = global != null && keepsScale(job, global) ? global : null;
      return new Reduction(sequence, epochId, group, usable, partial, residual, estimate);
    }

    /**
     * The totals omit the changes in flight. While a worker is late, tasks that follow them would
     * shrink the values again and again, until they underflow.
     */
    private boolean keepsScale(UnitJob job, UnitTotals totals) {
      if (referenceTotals == null) {
        return true;
      }
      double referenceScale = job.estimateCertificate(referenceTotals).resultScale();
      double ratio = job.estimateCertificate(totals).resultScale() / referenceScale;
      return !Double.isFinite(referenceScale)
          || referenceScale == 0
          || (ratio <= MAX_SCALE_DRIFT && ratio >= 1 / MAX_SCALE_DRIFT);
    }

    /** Returns null if there are none, or if their values cannot be scaled to a result. */
    private @Nullable UnitTotals reduceInitialUnits(UnitJob job) {
      UnitTotals totals = reduceIfComplete(job, initialUnits);
      return totals != null && Double.isFinite(job.estimateCertificate(totals).resultScale())
          ? totals
          : null;
    }

    private static @Nullable UnitTotals reduceIfComplete(
        UnitJob job, List<@Nullable UnitTotals> totals) {
      List<UnitTotals> known = totals.stream().filter(Objects::nonNull).toList();
      return known.isEmpty() || known.size() < totals.size()
          ? null
          : TotalsCodec.reduceTotals(job, known);
    }
  }

  /**
   * @param global the totals of all units, if tasks may use them
   * @param partial the totals of some units, with which tasks can start until all are known
   * @param certificate the one that {@code residual} would give
   */
  record Reduction(
      long sequence,
      long epochId,
      @Nullable UnitTotals group,
      @Nullable UnitTotals global,
      @Nullable UnitTotals partial,
      double residual,
      Certificate certificate) {
    double estimate() {
      return certificate.errorBound();
    }

    /** Returns the ratio of the estimate to the residual of the scaled values. */
    double amplification() {
      return certificate.errorBound() / (residual * certificate.resultScale());
    }
  }

  /** Of a worker's mean residual. */
  private static final double MIN_DOMINANT_SHARE = 0.25;

  private static final double MAX_SCALE_DRIFT = 2;

  private final Grid grid;

  /** Whether only a residual of 0 ends the job, so that the balances must match exactly. */
  private final boolean needsExactBalance;

  /** Whether the first tasks need not wait until the slowest worker has opened its units. */
  private final boolean acceptsPartialTotals;

  private final WorkerStatus[] workers;
  private final GroupStatus[] groups;
  private final @Nullable UnitTotals[] groupTotals;
  private final @Nullable UnitTotals[] unitTotals;
  private final int[] unitVersions;
  private final int[] taskCounts;
  private final BitSet movedUnits = new BitSet();
  private final BitSet absentSlots = new BitSet();
  private final BitSet slowSlots = new BitSet();

  /** The slots whose {@linkplain Departures departure} has started, and those whose has ended. */
  private final BitSet departingSlots = new BitSet();

  private final BitSet departedSlots = new BitSet();

  /** The peers in other groups whose last status from this worker said that it is congested. */
  private final BitSet blockedPeers = new BitSet();

  /** The status of each owned unit, and the local version at which it changed. */
  private final Map<Integer, Change> ownedUnits = new TreeMap<>();

  private record Change(UnitStatus status, long version) {}

  /** For each peer, the local or the group version that it has. */
  private final long[] sentVersions;

  private Supplier<WorkerStatus> statusSource = WorkerStatus::getDefaultInstance;
  private long epochId;
  private long localVersion = 1;
  private long groupVersion = 1;
  private long inputVersion = 1;
  private long statusVersion;
  private long snapshotVersion;
  private long reducedVersion;
  private long groupTaskCount;
  private double finiteResidual;
  private boolean hasConstantTotals;
  private @Nullable UnitTotals globalTotals;

  /** The totals of the last counted exchange, or else the first ones of all units. */
  private @Nullable UnitTotals referenceTotals;

  private @Nullable Routes routes;

  StatusBoard(Grid grid, UnitJob job) {
    this.grid = grid;
    needsExactBalance = job.getMode() == ExchangeMode.MINIMA;
    acceptsPartialTotals =
        job.getMode() == ExchangeMode.CHANGES && job.getJob().acceptsConstantAggregates();

    workers = new WorkerStatus[grid.getSlotCount()];
    Arrays.fill(workers, WorkerStatus.getDefaultInstance());
    groups = new GroupStatus[grid.getGroupCount()];
    groupTotals = new UnitTotals[groups.length];
    unitTotals = new UnitTotals[grid.getUnitCount()];
    unitVersions = new int[unitTotals.length];
    taskCounts = new int[unitTotals.length];
    sentVersions = new long[workers.length];
  }

  void setStatusSource(Supplier<WorkerStatus> source) {
    statusSource = source;
  }

  void startEpoch(Epoch epoch) {
    epochId = epoch.getId();
    hasConstantTotals = false;
    if (epoch.hasConstantTotals()) {
      setConstantTotals(TotalsCodec.decodeTotals(epoch.getConstantTotals()));
    }
    departingSlots.clear();
    departedSlots.clear();
    absentSlots.clear();
    absentSlots.or(Grid.toBitSet(epoch.getExcludedSlotsList()));
    movedUnits.clear();
    movedUnits.or(Grid.toBitSet(epoch.getMovedUnitsList()));
    for (int slot = 0; slot < workers.length; slot++) {
      workers[slot] =
          workers[slot].toBuilder()
              .setResidual(absentSlots.get(slot) ? 0 : Double.POSITIVE_INFINITY)
              .clearBalance()
              .clearIsCongested()
              .build();
    }
    absentSlots.clear(grid.getLocalSlot());
    for (int group = 0; group < groups.length; group++) {
      double residual = grid.listUnits(group).length == 0 ? 0 : Double.POSITIVE_INFINITY;
      groups[group] = GroupStatus.newBuilder().setResidual(residual).build();
    }
    Arrays.fill(unitVersions, 0);
    Arrays.fill(taskCounts, 0);
    groupTaskCount = 0;
    ownedUnits.clear();
    routes = null;
    markChanged();
  }

  /** Forgets the worker of {@code slot}, which has been lost or replaced. */
  void resetSlot(int slot) {
    workers[slot] = WorkerStatus.getDefaultInstance();
    sentVersions[slot] = 0;
    blockedPeers.clear(slot);
    absentSlots.set(slot);
    slowSlots.clear(slot);
    if (grid.getPlacement().isLive(slot)) {
      departingSlots.clear(slot);
      departedSlots.clear(slot);
    }
    routes = null;
    markChanged();
  }

  /** The worker of {@code slot} has no units, and gets none in this epoch. */
  void markDeparting(int slot) {
    setFlag(departingSlots, slot, true);
  }

  /** The worker of {@code slot} has no changes and no role either. */
  void markDeparted(int slot) {
    markDeparting(slot);
    departedSlots.set(slot);
    markChanged();
  }

  /** The result of the status source has changed. */
  void markChanged() {
    localVersion++;
    groupVersion++;
    inputVersion++;
  }

  /** Publishes the status of a unit that this worker owns. */
  void putOwnedUnit(UnitStatus status) {
    markChanged();
    ownedUnits.put(status.getUnit(), new Change(status, localVersion));
    applyUnitStatus(grid.getLocalSlot(), status);
  }

  /** Records that the other holder owns {@code unit}. */
  void removeOwnedUnit(int unit) {
    markChanged();
    ownedUnits.remove(unit);
    setOwner(unit, grid.getOtherHolder(unit, grid.getLocalSlot()));
  }

  /** Lists the peers in other groups that keep their changes for a congestion that has ended. */
  int[] listBlockedPeers() {
    return blockedPeers.isEmpty() || getWorkerStatus(grid.getLocalSlot()).getIsCongested()
        ? new int[0]
        : blockedPeers.stream().toArray();
  }

  boolean hasUnsentStatus(int peer) {
    return sentVersions[peer] < (grid.isInLocalGroup(peer) ? localVersion : groupVersion);
  }

  /** Adds the statuses that {@code peer} does not have to {@code message}. */
  void attachStatus(int peer, Message.Builder message) {
    if (!hasUnsentStatus(peer) && !blockedPeers.get(peer)) {
      return;
    }
    if (grid.isInLocalGroup(peer)) {
      message.setWorkerStatus(getWorkerStatus(grid.getLocalSlot()));
      for (Change change : ownedUnits.values()) {
        if (change.version() > sentVersions[peer]) {
          message.addUnitStatuses(change.status());
        }
      }
      sentVersions[peer] = localVersion;
    } else {
      // With several senders for one group, a status could follow a newer one.
      if (getRoutes().getRelay(peer) == grid.getLocalSlot()) {
        message.setGroupStatus(createGroupStatus());
      }
      // The last status is recent enough for these two fields.
      WorkerStatus status = workers[grid.getLocalSlot()];
      message.setWorkerStatus(
          WorkerStatus.newBuilder()
              .setIsCongested(status.getIsCongested())
              .setHopNanos(status.getHopNanos()));
      sentVersions[peer] = groupVersion;
      blockedPeers.set(peer, status.getIsCongested());
    }
  }

  /** Applies the statuses of {@code message}, which belongs to the current epoch. */
  void applyStatus(int sender, Message message) {
    if (!message.hasWorkerStatus()) {
      return;
    }
    inputVersion++;
    workers[sender] = message.getWorkerStatus();
    if (grid.isInLocalGroup(sender)) {
      groupVersion++;
      // A worker that is leaving takes no units back.
      setFlag(
          absentSlots, sender, absentSlots.get(sender) && grid.getPlacement().isLeaving(sender));
      setFlag(slowSlots, sender, workers[sender].getIsSlow());
      message.getUnitStatusesList().forEach(status -> applyUnitStatus(sender, status));
    } else if (message.hasGroupStatus()) {
      applyGroupStatus(grid.getGroup(sender), message.getGroupStatus());
    }
  }

  private void applyUnitStatus(int owner, UnitStatus status) {
    int unit = status.getUnit();
    if (status.getVersion() <= unitVersions[unit]) {
      return;
    }
    unitVersions[unit] = status.getVersion();
    groupTaskCount += status.getTaskCount() - taskCounts[unit];
    taskCounts[unit] = status.getTaskCount();
    if (status.hasTotals()) {
      unitTotals[unit] = TotalsCodec.decodeTotals(status.getTotals());
    }
    // A holder knows the owner better than a status that preceded a move.
    if (owner == grid.getLocalSlot() || !ownedUnits.containsKey(unit)) {
      setOwner(unit, owner);
    }
  }

  private void applyGroupStatus(int group, GroupStatus status) {
    GroupStatus previous = groups[group];
    groups[group] = status;
    if (status.hasTotals()) {
      groupTotals[group] = TotalsCodec.decodeTotals(status.getTotals());
    }
    BitSet absent = Grid.toBitSet(status.getAbsentSlotsList());
    BitSet slow = Grid.toBitSet(status.getSlowSlotsList());
    for (int slot : grid.listSlots(group)) {
      absentSlots.set(slot, absent.get(slot) || !grid.getPlacement().isLive(slot));
      slowSlots.set(slot, slow.get(slot));
    }
    // The first status of an epoch replaces the epoch's own list.
    if (!previous.hasTotals() || !previous.getMovedUnitsList().equals(status.getMovedUnitsList())) {
      BitSet moved = Grid.toBitSet(status.getMovedUnitsList());
      for (int unit : grid.listUnits(group)) {
        setFlag(movedUnits, unit, moved.get(unit));
      }
    }
  }

  private void setOwner(int unit, int owner) {
    setFlag(movedUnits, unit, owner != grid.getHome(unit));
  }

  private void setFlag(BitSet flags, int index, boolean value) {
    if (flags.get(index) != value) {
      flags.set(index, value);
      routes = null;
    }
  }

  WorkerStatus getWorkerStatus(int slot) {
    if (slot == grid.getLocalSlot() && statusVersion != localVersion) {
      statusVersion = localVersion;
      workers[slot] = statusSource.get();
      setFlag(slowSlots, slot, workers[slot].getIsSlow());
    }
    return workers[slot];
  }

  private GroupStatus createGroupStatus() {
    int group = grid.getLocalGroup();
    GroupStatus.Builder status = GroupStatus.newBuilder().setTaskCount(groupTaskCount);
    for (int slot : grid.listSlots(group)) {
      WorkerStatus worker = getWorkerStatus(slot);
      status
          .setResidual(status.getResidual() + worker.getResidual())
          .setBalance(status.getBalance() + worker.getBalance());
      if (absentSlots.get(slot)) {
        status.addAbsentSlots(slot);
      } else if (slowSlots.get(slot)) {
        status.addSlowSlots(slot);
      }
    }
    for (int unit : grid.listUnits(group)) {
      if (movedUnits.get(unit)) {
        status.addMovedUnits(unit);
      }
    }
    UnitTotals totals = groupTotals[group];
    if (totals != null) {
      status.setTotals(TotalsCodec.encodeTotals(totals));
    }
    return status.build();
  }

  boolean hasUnreducedStatus() {
    return snapshotVersion < inputVersion;
  }

  /** {@code residualFactor} multiplies the residual from which the estimate is computed. */
  Snapshot takeSnapshot(double residualFactor) {
    snapshotVersion = inputVersion;
    List<@Nullable UnitTotals> units = new ArrayList<>();
    List<@Nullable UnitTotals> initialUnits = new ArrayList<>();
    boolean needsPartialTotals = acceptsPartialTotals && epochId == 0 && globalTotals == null;
    for (int unit : grid.listUnits(grid.getLocalGroup())) {
      units.add(unitTotals[unit]);
      if (needsPartialTotals && unitTotals[unit] != null && taskCounts[unit] == 0) {
        initialUnits.add(unitTotals[unit]);
      }
    }
    List<@Nullable UnitTotals> otherGroups = new ArrayList<>();
    groups[grid.getLocalGroup()] = createGroupStatus();
    double residual = 0;
    double balance = 0;
    for (int group = 0; group < groups.length; group++) {
      residual += groups[group].getResidual();
      balance += groups[group].getBalance();
      if (group != grid.getLocalGroup() && grid.listUnits(group).length > 0) {
        otherGroups.add(groupTotals[group]);
      }
    }
    // The balances have different ages, so their sum can be negative.
    residual += needsExactBalance ? Math.abs(balance) : Math.max(0, balance);
    finiteResidual = Double.isFinite(residual) ? residual : finiteResidual;
    return new Snapshot(
        inputVersion,
        epochId,
        units,
        otherGroups,
        residual * residualFactor,
        initialUnits,
        acceptsPartialTotals ? referenceTotals : null);
  }

  /** Returns false, and ignores {@code reduction}, if it is outdated. */
  boolean applyReduction(Reduction reduction) {
    if (reduction.epochId() != epochId || reduction.sequence() <= reducedVersion) {
      return false;
    }
    reducedVersion = reduction.sequence();
    UnitTotals previous = groupTotals[grid.getLocalGroup()];
    UnitTotals group = reduction.group();
    if (group != null
        && (previous == null || !Arrays.equals(previous.aggregates(), group.aggregates()))) {
      groupTotals[grid.getLocalGroup()] = group;
      groupVersion++;
    }
    if (reduction.global() != null) {
      globalTotals = hasConstantTotals ? globalTotals : reduction.global();
      referenceTotals = requireNonNullElse(referenceTotals, reduction.global());
    } else if (globalTotals == null) {
      globalTotals = reduction.partial();
    }
    return true;
  }

  void setGlobalTotals(UnitTotals totals) {
    referenceTotals = totals;
    if (!hasConstantTotals) {
      globalTotals = totals;
    }
  }

  /** Constant aggregates do not disturb the regions that have converged. */
  void setConstantTotals(UnitTotals totals) {
    globalTotals = totals;
    hasConstantTotals = true;
  }

  boolean hasConstantTotals() {
    return hasConstantTotals;
  }

  /** Returns the latest aggregates of all units, or before those any partial ones. */
  @Nullable UnitTotals findGlobalTotals() {
    return globalTotals;
  }

  /** Returns the latest finite residual of all workers, or 0 if there has been none. */
  double getResidual() {
    return finiteResidual;
  }

  /** Returns whether {@code change} is so large that only a few exist for each worker. */
  boolean isDominant(double change) {
    return finiteResidual > 0 && change > MIN_DOMINANT_SHARE * finiteResidual / grid.getSlotCount();
  }

  void setResidual(double residual) {
    finiteResidual = Double.isFinite(residual) ? residual : 0;
  }

  /** Counts the tasks of all units in this epoch. */
  long countTasks() {
    long taskCount = groupTaskCount;
    for (int group = 0; group < groups.length; group++) {
      taskCount += group == grid.getLocalGroup() ? 0 : groups[group].getTaskCount();
    }
    return taskCount;
  }

  boolean isAbsent(int slot) {
    return absentSlots.get(slot) || departingSlots.get(slot);
  }

  /** Returns whether the current epoch would lose nothing with the worker of {@code slot}. */
  boolean isExpendable(int slot) {
    return absentSlots.get(slot) || departedSlots.get(slot);
  }

  boolean isSlow(int slot) {
    return slowSlots.get(slot);
  }

  BitSet copyAbsentSlots() {
    BitSet slots = (BitSet) absentSlots.clone();
    slots.or(departingSlots);
    return slots;
  }

  BitSet copySlowSlots() {
    return (BitSet) slowSlots.clone();
  }

  /** A departure overrides the statuses, which may precede the moves of its units. */
  BitSet copyMovedUnits() {
    BitSet units = (BitSet) movedUnits.clone();
    for (int slot : departingSlots.stream().toArray()) {
      for (int unit : grid.listUnits(grid.getGroup(slot))) {
        if (grid.getHome(unit) == slot || grid.getStandby(unit) == slot) {
          units.set(unit, grid.getHome(unit) == slot);
        }
      }
    }
    return units;
  }

  /** Returns the same object until a route changes. */
  Routes getRoutes() {
    if (routes == null) {
      routes =
          new Routes(
              grid, grid.combineAvoidedSlots(copyAbsentSlots(), slowSlots), copyMovedUnits());
    }
    return routes;
  }
}
