package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.storage.BlockContent;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.UnitStatus;
import io.stagger.worker.fixedpoint.unit.SourceIndex;
import io.stagger.worker.fixedpoint.unit.Unit;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One unit on one of its two holders. Only the event loop uses the fields. */
final class HeldUnit {
  /** The progress of an owned unit in the current epoch. It passes the phases in this order. */
  enum Phase {
    /** Has yet to contribute to the counted exchange. */
    UNPUBLISHED,
    /** Waits for the contributions and the aggregates of all units. */
    PUBLISHED,
    /** Runs tasks, once a final snapshot has missed the tolerance. */
    READY,
    /** Has run the one task of a BARRIER or EXACT epoch. */
    FINISHED
  }

  /** Which holder runs the unit. */
  enum Owner {
    /** The other holder's claims have not arrived. */
    UNDECIDED,
    LOCAL,
    OTHER
  }

  /** The blocks from which a task opens the unit. */
  record Inputs(BlockContent edges, Map<String, double[]> vertexValues) {}

  static final List<Phase> PHASES = List.of(Phase.values());

  final int index;

  /** A live slot may take the place of a vacant one. */
  int otherHolder = -1;

  /** The placement epoch since which the unit has had these two holders, or a later one. */
  int holderEpoch;

  /** The length of the unit's block, which estimates its work before it is open. */
  final long cost;

  Owner owner = Owner.UNDECIDED;
  Phase phase = Phase.UNPUBLISHED;

  /** The epoch in which this worker last owned the unit, or -1 if it has given the unit away. */
  long ownedEpochId = -1;

  /** The rank that this worker has claimed in the current epoch. */
  long claimedRank;

  boolean isBusy;

  /** The other holder has requested the unit. */
  boolean isRequested;

  /**
   * The block has been copied, or the disk has no space for it and it must be read from a holder.
   */
  boolean isFetched;

  boolean hasRequestedInputs;
  boolean hasRequestedCheckpoint;

  /** Whether tasks have started to derive an index that the unit shares with others. */
  boolean hasSharedIndex;

  @Nullable Inputs inputs;
  @Nullable Unit unit;
  @Nullable BlockContent content;
  @Nullable SourceIndex sourceIndex;

  /** Whether {@link #unit} has start values or later ones. */
  boolean hasValues;

  /** Whether they are later ones. */
  boolean hasProgress;

  /** Applies values that are newer than those of {@link #unit}. Runs in a task. */
  @Nullable Consumer<Unit> restorer;

  /** The generation of the inbound sums, after {@link #restorer} has run. */
  long generation = -1;

  int version;
  int taskCount;
  @Nullable UnitTotals totals;
  double residual = Double.POSITIVE_INFINITY;
  long lastTaskNanos;

  /** The aggregates of all units with which the last dense task on this worker has run. */
  double[] usedAggregates = new double[0];

  /** The work of the tasks on this worker, in dense tasks, and that at its last backup. */
  double work;

  double backupWork;

  /** The slot that has the last backup or the same start values, or -1. */
  int backupHolder = -1;

  /** This worker has taken the unit over, and another may yet send its last backup. */
  boolean awaitsBackups;

  boolean isBackupRequested;
  boolean isSendingBackup;

  HeldUnit(int index, long cost) {
    this.index = index;
    this.cost = cost;
  }

  boolean isOwned() {
    return owner == Owner.LOCAL;
  }

  /** Returns whether a task of {@code expectedPhase} can start now. */
  boolean isAvailable(Phase expectedPhase) {
    return phase == expectedPhase && isIdle();
  }

  /** Returns whether a sparse task can start now. Its unit needs the inbound sums of the epoch. */
  boolean acceptsHop(Epoch epoch) {
    boolean hasInboundSums =
        phase.compareTo(Phase.READY) >= 0
            || (phase == Phase.PUBLISHED && epoch.getContent() == Epoch.Content.CHANGES);
    return hasInboundSums && isIdle();
  }

  private boolean isIdle() {
    return isOwned()
        && !isBusy
        && !isRequested
        && !awaitsBackups
        && hasValues
        && restorer == null
        && sourceIndex != null;
  }

  Unit getUnit() {
    return requireNonNull(unit);
  }

  /** Returns a task that runs {@code task}, and then verifies the block if it is mapped. */
  <T> Callable<T> verifyAfter(Callable<T> task) {
    BlockContent block = requireNonNull(content);
    return block.verifyAfter(block.getSegment(), task);
  }

  /** Returns the next version of the status. */
  UnitStatus advanceStatus() {
    UnitStatus.Builder status =
        UnitStatus.newBuilder().setUnit(index).setVersion(++version).setTaskCount(taskCount);
    if (totals != null) {
      status.setTotals(TotalsCodec.encodeTotals(totals));
    }
    return status.build();
  }
}
