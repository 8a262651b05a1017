package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.proto.Backup;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.fixedpoint.unit.Unit;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.Placement;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/**
 * Keeps recent values of each owned unit on a second worker, from which a takeover starts. That is
 * the unit's other holder, or another worker of the group while that one is absent or leaving.
 *
 * <p>The values change fastest at first, so the work between two copies doubles, up to a limit.
 * Each recent loss halves that limit, so frequent losses cannot undo all progress.
 */
final class Backups {
  /** In dense tasks. */
  private static final double FIRST_BACKUP_WORK = 3;

  private static final double MAX_BACKUP_INTERVAL = 16;
  private static final double MIN_BACKUP_INTERVAL = 1;

  /** Encoded values, which a task can give to a unit. */
  record Content(ByteBuffer payload, boolean isFloat32) implements Consumer<Unit> {
    @Override
    public void accept(Unit unit) {
      ByteBuffer input = payload.duplicate().order(ByteOrder.LITTLE_ENDIAN);
      double[] values = new double[input.remaining() / (isFloat32 ? Float.BYTES : Double.BYTES)];
      Arrays.setAll(values, _ -> isFloat32 ? input.getFloat() : input.getDouble());
      unit.setValues(values);
    }
  }

  /** The backup of a unit that this worker does not hold. Its {@code owner} is -1 once lost. */
  private record ForeignBackup(int owner, Backup header, ByteBuffer payload) {}

  private final Grid grid;
  private final UnitJob job;
  private final TaskExecutor executor;
  private final Links links;
  private final StatusBoard board;
  private final UnitTable table;
  private final WorkerMemory memory;
  private final DoubleSupplier recentLossCount;
  private final Runnable onEvent;
  private final Map<Integer, ForeignBackup> foreignBackups = new TreeMap<>();

  /** The units whose foreign backups this worker has forwarded in the current epoch. */
  private final Set<Integer> forwardedBackups = new HashSet<>();

  /** The workers of this group whose claims, which follow their foreign backups, are missing. */
  private final BitSet awaitedSlots = new BitSet();

  Backups(
      Grid grid,
      UnitJob job,
      TaskExecutor executor,
      Links links,
      StatusBoard board,
      UnitTable table,
      WorkerMemory memory,
      DoubleSupplier recentLossCount,
      Runnable onEvent) {
    this.grid = grid;
    this.job = job;
    this.executor = executor;
    this.links = links;
    this.board = board;
    this.table = table;
    this.memory = memory;
    this.recentLossCount = recentLossCount;
    this.onEvent = onEvent;
  }

  /** Sends the backups of lost and excluded owners to the holders. Must precede the claims. */
  void startEpoch(Epoch epoch) {
    BitSet excludedSlots = Grid.toBitSet(epoch.getExcludedSlotsList());
    foreignBackups.keySet().removeIf(unit -> grid.isHeld(unit) && table.getUnit(unit).isOwned());
    forwardedBackups.clear();
    foreignBackups.forEach((unit, backup) -> {
      if (backup.owner() < 0 || excludedSlots.get(backup.owner())) {
        forwardedBackups.add(unit);
        IntStream.of(grid.getHome(unit), grid.getStandby(unit))
            .filter(holder -> !excludedSlots.get(holder))
            .forEach(holder -> forwardBackup(holder, backup));
      }
    });
    awaitedSlots.clear();
    if (!epoch.getKeepsOwners()) {
      IntStream.of(grid.listSlots(grid.getLocalGroup())).forEach(awaitedSlots::set);
      awaitedSlots.andNot(excludedSlots);
    }
  }

  private void forwardBackup(int holder, ForeignBackup backup) {
    if (holder == grid.getLocalSlot()) {
      restoreLater(backup.header(), backup.payload());
    } else {
      links.send(
          holder,
          Message.newBuilder().setBackup(backup.header()),
          backup.payload().duplicate(),
          null);
    }
  }

  /** The owners have been decided with the claims of {@code slot}. */
  void recordClaims(int slot) {
    awaitedSlots.clear(slot);
    if (awaitedSlots.isEmpty()) {
      table.listUnits().forEach(unit -> unit.awaitsBackups = false);
    }
  }

  /** Every unit has published in this epoch, so its new owner has sent a new backup. */
  void discardForwardedBackups() {
    foreignBackups.keySet().removeAll(forwardedBackups);
  }

  /** The worker of {@code slot} has been lost or replaced, with the backups in its memory. */
  void resetSlot(int slot) {
    foreignBackups.replaceAll((_, backup) ->
        backup.owner() == slot ? new ForeignBackup(-1, backup.header(), backup.payload()) : backup);
    for (HeldUnit unit : table.listUnits()) {
      unit.backupHolder = unit.backupHolder == slot ? -1 : unit.backupHolder;
    }
  }

  /** A unit that has moved to its other holder needs no third worker. */
  void releaseUnneededBackups() {
    for (HeldUnit unit : table.listUnits()) {
      if (unit.owner == HeldUnit.Owner.OTHER) {
        int previousHolder = unit.backupHolder;
        unit.backupHolder = unit.otherHolder;
        releaseBackup(unit, previousHolder);
      }
    }
  }

  private void releaseBackup(HeldUnit unit, int holder) {
    if (holder >= 0 && holder != unit.otherHolder && holder != unit.backupHolder) {
      links.send(
          holder,
          Message.newBuilder()
              .setBackup(Backup.newBuilder().setUnit(unit.index).setIsRelease(true)));
    }
  }

  private boolean isStaying(int slot) {
    return slot != grid.getLocalSlot()
        && !board.isAbsent(slot)
        && !grid.getPlacement().isLeaving(slot);
  }

  /** Returns the slot that should have the backup of {@code unit}, or -1 if there is none. */
  private int chooseHolder(HeldUnit unit) {
    if (isStaying(unit.otherHolder)) {
      return unit.otherHolder;
    }
    if (unit.backupHolder >= 0 && isStaying(unit.backupHolder)) {
      return unit.backupHolder;
    }
    if (!memory.canSendForeignBackups()) {
      return -1;
    }
    Placement placement = grid.getPlacement();
    String localDomain = placement.getWorker(grid.getLocalSlot()).getFailureDomain();
    int[] peers =
        IntStream.of(grid.listSlots(grid.getLocalGroup())).filter(this::isStaying).toArray();
    int[] remotePeers =
        IntStream.of(peers)
            .filter(slot -> !placement.getWorker(slot).getFailureDomain().equals(localDomain))
            .toArray();
    int[] candidates = remotePeers.length > 0 ? remotePeers : peers;
    return candidates.length == 0 ? -1 : candidates[unit.index % candidates.length];
  }

  /** A job with a fixed round count starts again from a checkpoint, and takes nothing over. */
  private boolean hasBackups() {
    return job.getJob().getFixedRoundCount() == 0;
  }

  /** Returns whether the next task of {@code unit} should send a backup. */
  boolean isDue(HeldUnit unit) {
    double maxInterval = MAX_BACKUP_INTERVAL * Math.pow(0.5, recentLossCount.getAsDouble());
    double interval =
        Math.max(
            MIN_BACKUP_INTERVAL,
            Math.min(Math.max(unit.backupWork, FIRST_BACKUP_WORK), maxInterval));
    return hasBackups()
        && !unit.isSendingBackup
        && (unit.isBackupRequested || unit.work >= unit.backupWork + interval)
        && chooseHolder(unit) >= 0;
  }

  private boolean needsOtherHolder(HeldUnit unit) {
    if (!unit.isOwned() || unit.isBusy || unit.awaitsBackups || unit.isRequested) {
      return false;
    }
    int holder = chooseHolder(unit);
    return holder >= 0 && holder != unit.backupHolder;
  }

  /**
   * Replaces the backups whose holders have changed. It precedes all other tasks, because the next
   * loss may come before the recovery from the last one.
   */
  void replaceBackups() {
    if (!hasBackups() || !executor.hasFreeThread()) {
      return;
    }
    List<HeldUnit> units = new ArrayList<>();
    for (HeldUnit unit : table.listUnits()) {
      if (!needsOtherHolder(unit)) {
        continue;
      }
      if (unit.restorer instanceof Content content) {
        sendBackup(unit, content);
      } else if (unit.restorer == null && unit.hasProgress) {
        unit.isBusy = true;
        units.add(unit);
      }
    }
    if (units.isEmpty()) {
      return;
    }
    List<Unit> openedUnits = units.stream().map(HeldUnit::getUnit).toList();
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "backup",
        () -> openedUnits.stream().map(opened -> encodeValues(opened.copyValues())).toList(),
        contents -> {
          for (int index = 0; index < units.size(); index++) {
            units.get(index).isBusy = false;
            sendBackup(units.get(index), contents.get(index));
          }
          onEvent.run();
        });
  }

  /** Runs in a task. Only a linear job accepts values that it has never computed. */
  Content encodeValues(double[] values) {
    // With a low tolerance, each takeover would undo the last digits again.
    if (job.allowsCompactValues()) {
      float[] rounded = new float[values.length];
      boolean isValid = true;
      for (int vertex = 0; vertex < values.length; vertex++) {
        rounded[vertex] = (float) values[vertex];
        isValid &= Float.isFinite(rounded[vertex]) && job.getJob().isValidValue(rounded[vertex]);
      }
      if (isValid) {
        ByteBuffer payload = allocatePayload(values.length, Float.BYTES);
        payload.asFloatBuffer().put(rounded);
        return new Content(payload, true);
      }
    }
    ByteBuffer payload = allocatePayload(values.length, Double.BYTES);
    payload.asDoubleBuffer().put(values);
    return new Content(payload, false);
  }

  private static ByteBuffer allocatePayload(int valueCount, int valueBytes) {
    return ByteBuffer.allocate(Math.multiplyExact(valueCount, valueBytes))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  void sendBackup(HeldUnit unit, Content content) {
    int holder = chooseHolder(unit);
    if (holder < 0 || unit.ownedEpochId < 0) {
      return;
    }
    int previousHolder = unit.backupHolder;
    unit.backupHolder = holder;
    unit.backupWork = unit.work;
    unit.isBackupRequested = false;
    unit.isSendingBackup = true;
    Backup.Builder backup =
        Backup.newBuilder().setUnit(unit.index).setIsFloat32(content.isFloat32());
    links.send(
        holder,
        Message.newBuilder().setBackup(backup),
        content.payload(),
        () -> {
          unit.isSendingBackup = false;
          releaseBackup(unit, previousHolder);
        });
  }

  /** Keeps the values until a takeover needs them. */
  void storeBackup(int sender, Backup backup, ByteBuffer payload) {
    foreignBackups.computeIfPresent(
        backup.getUnit(), (_, stored) -> stored.owner() == sender ? null : stored);
    if (backup.getIsRelease()) {
      return;
    }
    if (grid.isHeld(backup.getUnit())) {
      restoreLater(backup, payload);
    } else if (memory.canKeepForeignBackups(countForeignBytes() + payload.remaining())) {
      foreignBackups.put(backup.getUnit(), new ForeignBackup(sender, backup, payload));
      forwardedBackups.remove(backup.getUnit());
    }
  }

  private long countForeignBytes() {
    return foreignBackups.values().stream().mapToLong(stored -> stored.payload().remaining()).sum();
  }

  private void restoreLater(Backup backup, ByteBuffer payload) {
    HeldUnit unit = table.getUnit(backup.getUnit());
    if (unit.ownedEpochId < 0 || unit.awaitsBackups) {
      unit.generation = -1;
      unit.restorer = new Content(payload, backup.getIsFloat32());
    }
  }
}
