package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.transport.proto.Manifest;
import io.stagger.worker.fixedpoint.proto.Claims;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.fixedpoint.unit.Outbox;
import io.stagger.worker.fixedpoint.unit.SourceIndex;
import io.stagger.worker.stage.StageControl;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The units that this worker holds, and which of them it owns. At the start of an epoch, a unit's
 * two holders exchange claims and reach the same decision. Within the epoch, only the unit's state
 * transfers the ownership. So in each epoch, a unit has at most one owner at a time.
 */
final class UnitTable {
  private static final long RANK_WITH_VALUES = 1;
  private static final long MIN_OWNER_RANK = 2;

  private final Grid grid;
  private final Links links;
  private final StatusBoard board;
  private final StageControl control;
  private final Manifest dataset;
  private final Map<Integer, HeldUnit> unitsByIndex = new HashMap<>();
  private final List<HeldUnit> units = new ArrayList<>();

  /** The outboxes for changes. That of a unit which has left keeps its rounding remainders. */
  private final Map<SourceIndex, Outbox> outboxes = new LinkedHashMap<>();

  /** NaN if it is outdated. */
  private double unsentChange;

  private long generation = -1;
  private boolean isExcluded;

  UnitTable(Grid grid, Links links, StatusBoard board, StageControl control, Manifest dataset) {
    this.grid = grid;
    this.links = links;
    this.board = board;
    this.control = control;
    this.dataset = dataset;
    updateUnits();
  }

  /** Follows the holders of the grid. Returns the added units, which have no owner yet. */
  List<HeldUnit> updateUnits() {
    int previousCount = units.size();
    for (int index : grid.listUnits(grid.getLocalGroup())) {
      if (grid.isHeld(index)) {
        int otherHolder = grid.getOtherHolder(index, grid.getLocalSlot());
        HeldUnit unit = unitsByIndex.computeIfAbsent(index, this::addUnit);
        if (unit.otherHolder != otherHolder) {
          unit.backupHolder = unit.otherHolder < 0 ? otherHolder : unit.backupHolder;
          unit.otherHolder = otherHolder;
          unit.holderEpoch = grid.getPlacement().getReplacementEpoch();
        }
      }
    }
    return List.copyOf(units.subList(previousCount, units.size()));
  }

  private HeldUnit addUnit(int index) {
    units.add(new HeldUnit(index, Math.max(1, dataset.getEntries(index).getBlock().getLength())));
    return units.getLast();
  }

  /** Claims are valid only between workers that agree on the holders. */
  private boolean precedesHolders(HeldUnit unit) {
    return links.getEpoch().getPlacementEpoch() < unit.holderEpoch;
  }

  /** Returns whether only a later epoch can decide the owner of one of the units. */
  boolean hasUndecidableUnit() {
    return units.stream()
        .anyMatch(unit -> unit.owner == HeldUnit.Owner.UNDECIDED && precedesHolders(unit));
  }

  List<HeldUnit> listUnits() {
    return units;
  }

  HeldUnit getUnit(int index) {
    return requireNonNull(unitsByIndex.get(index));
  }

  boolean isHome(HeldUnit unit) {
    return grid.getHome(unit.index) == grid.getLocalSlot();
  }

  boolean isOwnedByOtherHolder(int index) {
    return getUnit(index).owner == HeldUnit.Owner.OTHER;
  }

  /** Returns whether this worker has started the epoch without units and directives. */
  boolean isExcluded() {
    return isExcluded;
  }

  int countOwnedUnits() {
    int count = 0;
    for (HeldUnit unit : units) {
      count += unit.isOwned() ? 1 : 0;
    }
    return count;
  }

  /** Returns whether every unit that this worker owns or may own has reached {@code phase}. */
  boolean hasReached(HeldUnit.Phase phase) {
    for (HeldUnit unit : units) {
      if (unit.owner == HeldUnit.Owner.UNDECIDED
          || (unit.isOwned() && unit.phase.compareTo(phase) < 0)) {
        return false;
      }
    }
    return true;
  }

  Outbox getOutbox(SourceIndex index) {
    return outboxes.computeIfAbsent(index, SourceIndex::createOutbox);
  }

  /** A task that may have changed an outbox has ended. */
  void markOutboxesChanged() {
    unsentChange = Double.NaN;
  }

  /** Returns the change in all outboxes. A new sum takes a pass over all units for each outbox. */
  double sumUnsentChanges() {
    if (Double.isNaN(unsentChange)) {
      unsentChange = 0;
      outboxes.values().forEach(outbox -> unsentChange += outbox.getPendingChange());
    }
    return unsentChange;
  }

  List<Outbox> listOutboxes() {
    return List.copyOf(outboxes.values());
  }

  List<Outlet> listOutlets() {
    return Outlet.listOutlets(outboxes, outbox -> outbox::drainSections);
  }

  List<Outlet> listUrgentOutlets() {
    return Outlet.listOutlets(
        outboxes, outbox -> (destinations, _) -> outbox.drainUrgentSections(destinations));
  }

  /** Sends this worker's claims to its group, which also spreads {@code epoch}. */
  void startEpoch(Epoch epoch) {
    if (epoch.getGeneration() != generation) {
      generation = epoch.getGeneration();
      outboxes.values().forEach(Outbox::clear);
      outboxes.clear();
      markOutboxesChanged();
    }
    int localSlot = grid.getLocalSlot();
    BitSet excludedSlots = Grid.toBitSet(epoch.getExcludedSlotsList());
    isExcluded =
        excludedSlots.get(localSlot)
            || grid.getPlacement().getBindingEpoch(localSlot) > epoch.getPlacementEpoch();
    Map<Integer, Claims.Builder> claimsByPeer = new HashMap<>();
    for (HeldUnit unit : units) {
      boolean wasOwned = unit.isOwned();
      unit.claimedRank = computeRank(unit);
      unit.owner = HeldUnit.Owner.UNDECIDED;
      unit.phase = HeldUnit.Phase.UNPUBLISHED;
      unit.isRequested = false;
      unit.version = 0;
      unit.taskCount = 0;
      unit.residual = Double.POSITIVE_INFINITY;
      if (!isExcluded && precedesHolders(unit)) {
        continue;
      }
      if (isExcluded || excludedSlots.get(unit.otherHolder)) {
        decideOwner(unit, !isExcluded);
      } else if (epoch.getKeepsOwners()) {
        decideOwner(unit, wasOwned);
      } else if (epoch.getId() == 0) {
        // No holder has a claim yet, so one that starts late delays no other.
        decideOwner(unit, isHome(unit));
      } else if (unit.claimedRank > 0) {
        claimsByPeer
            .computeIfAbsent(unit.otherHolder, _ -> Claims.newBuilder())
            .putRanks(unit.index, unit.claimedRank);
      }
    }
    if (epoch.getKeepsOwners() && countOwnedUnits() > 0) {
      // The frames of the counted exchange spread the epoch.
      return;
    }
    for (int peer : grid.listSlots(grid.getLocalGroup())) {
      if (peer != localSlot && grid.getPlacement().isLive(peer)) {
        Message.Builder message = Message.newBuilder();
        if (!isExcluded && !epoch.getKeepsOwners()) {
          message.setClaims(claimsByPeer.getOrDefault(peer, Claims.newBuilder()));
        }
        links.send(peer, message);
      }
    }
  }

  /** A worker that has missed its exclusion loses to the one that has owned the unit since. */
  private static long computeRank(HeldUnit unit) {
    if (unit.ownedEpochId >= 0) {
      return MIN_OWNER_RANK + unit.ownedEpochId;
    }
    return unit.hasProgress || unit.restorer != null ? RANK_WITH_VALUES : 0;
  }

  void applyClaims(int sender, Claims claims) {
    for (HeldUnit unit : units) {
      if (unit.otherHolder == sender
          && unit.owner == HeldUnit.Owner.UNDECIDED
          && !precedesHolders(unit)) {
        long otherRank = claims.getRanksOrDefault(unit.index, 0);
        decideOwner(
            unit, unit.claimedRank == otherRank ? isHome(unit) : unit.claimedRank > otherRank);
      }
    }
  }

  private void decideOwner(HeldUnit unit, boolean isLocal) {
    if (!isLocal) {
      releaseUnit(unit);
      return;
    }
    if (unit.ownedEpochId < 0 && (links.getEpoch().getId() > 0 || !isHome(unit))) {
      control.recordReassignment(unit.index, unit.otherHolder);
      unit.awaitsBackups = links.getEpoch().getId() > 0;
      unit.backupHolder = -1;
    }
    acquireUnit(unit);
  }

  void acquireUnit(HeldUnit unit) {
    unit.owner = HeldUnit.Owner.LOCAL;
    unit.ownedEpochId = links.getEpoch().getId();
    board.putOwnedUnit(unit.advanceStatus());
  }

  void releaseUnit(HeldUnit unit) {
    unit.owner = HeldUnit.Owner.OTHER;
    unit.ownedEpochId = -1;
    unit.awaitsBackups = false;
    unit.isRequested = false;
    board.removeOwnedUnit(unit.index);
  }
}
