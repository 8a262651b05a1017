package io.stagger.worker.fixedpoint;

import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.unit.Unit;
import io.stagger.worker.runtime.Checkpointer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;

/** Stores the published values of this worker's units in replicated blocks, beside later tasks. */
final class SnapshotWriter {
  /** Lets the threads of a large worker encode, and several holders store, at the same time. */
  private static final long TARGET_BLOCK_BYTES = 8 << 20;

  record FrozenUnit(HeldUnit unit, double[] values) {
    long getResultBytes() {
      return unit.getUnit().getResultBytes();
    }
  }

  /** The units that one report covers. */
  private static final class Snapshot {
    final Epoch epoch;
    final Report.Builder report;
    int pendingBlockCount;

    Snapshot(Epoch epoch, Report.Builder report) {
      this.epoch = epoch;
      this.report = report;
    }
  }

  private record Block(Snapshot snapshot, List<FrozenUnit> units, long byteCount) {}

  private final Checkpointer checkpointer;
  private final ReportTree tree;
  private final Runnable onEvent;
  private final Queue<Block> queuedBlocks = new ArrayDeque<>();
  private int writingCount;
  private long writingBytes;

  SnapshotWriter(Checkpointer checkpointer, ReportTree tree, Runnable onEvent) {
    this.checkpointer = checkpointer;
    this.tree = tree;
    this.onEvent = onEvent;
  }

  /** A later snapshot supersedes the queued blocks, and a fault has abandoned them. */
  void startEpoch(Epoch epoch) {
    if (epoch.getIsRecovery() || epoch.getSnapshot() != Epoch.Snapshot.NONE) {
      queuedBlocks.clear();
    }
  }

  private long getTargetBytes() {
    return Math.min(checkpointer.computeMaxPendingBytes(), TARGET_BLOCK_BYTES);
  }

  /** {@code token} is the sum of the tokens with which {@code units} have published. */
  void queueUnits(Epoch epoch, List<FrozenUnit> units, long token) {
    Snapshot snapshot =
        new Snapshot(
            epoch,
            Report.newBuilder()
                .setKind(Report.Kind.BLOCKS)
                .setUnitCount(units.size())
                .setToken(token));
    for (int from = 0, to = 0; from < units.size(); from = to) {
      long byteCount = units.get(to++).getResultBytes();
      while (to < units.size() && byteCount + units.get(to).getResultBytes() <= getTargetBytes()) {
        byteCount += units.get(to++).getResultBytes();
      }
      queuedBlocks.add(new Block(snapshot, List.copyOf(units.subList(from, to)), byteCount));
      snapshot.pendingBlockCount++;
    }
  }

  boolean isIdle() {
    return writingCount == 0 && queuedBlocks.isEmpty();
  }

  /** Starts to write one block if memory allows it, and returns whether it did. */
  boolean startWrite() {
    if (queuedBlocks.isEmpty()
        || writingCount >= Checkpointer.REPLICA_CANDIDATE_COUNT
        || (writingCount > 0
            && writingBytes + queuedBlocks.element().byteCount()
                > checkpointer.computeMaxPendingBytes())) {
      return false;
    }
    Block block = queuedBlocks.remove();
    Snapshot snapshot = block.snapshot();
    List<Integer> indexes = block.units().stream().map(frozen -> frozen.unit().index).toList();
    List<Callable<ResultPart>> encoders = new ArrayList<>();
    for (FrozenUnit frozen : block.units()) {
      Unit unit = frozen.unit().getUnit();
      encoders.add(frozen.unit().verifyAfter(() -> unit.toResultPart(frozen.values())));
    }
    writingCount++;
    writingBytes += block.byteCount();
    checkpointer.writeBlock(
        snapshot.epoch.getId(),
        () -> {
          List<ResultPart> parts = new ArrayList<>();
          for (Callable<ResultPart> encoder : encoders) {
            parts.add(encoder.call());
          }
          return ResultCodec.encode(parts);
        },
        reference -> {
          writingCount--;
          writingBytes -= block.byteCount();
          snapshot
              .report
              .addEntriesBuilder()
              .setRole(ResultCodec.ROLE)
              .addAllPartitions(indexes)
              .setBlock(reference);
          if (--snapshot.pendingBlockCount == 0) {
            tree.sendReport(snapshot.epoch, snapshot.report);
          }
          onEvent.run();
        });
    return true;
  }
}
