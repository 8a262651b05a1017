package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.proto.CopyOrder;
import io.stagger.worker.pipeline.proto.OutputSize;
import io.stagger.worker.pipeline.proto.TaskReport;
import io.stagger.worker.runtime.Topology;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Orders second copies of the outputs that may still be read: those of leaving workers, or all.
 * Without them, each loss repeats a share of all phases so far, and frequent losses leave no time
 * for new tasks. With them, every such byte crosses the network once more.
 */
final class ReplicaPlanner {
  /** A copy passes through memory, of which it may take this part. */
  private static final int MEMORY_DIVISOR = 8;

  private record PendingCopy(int source, SlotQueue target, int releasedCount) {}

  private final Topology topology;
  private final Lineage lineage;
  private final Map<TaskKey, PendingCopy> pendingCopies = new HashMap<>();

  /** These stay pending, so that they are not ordered again. */
  private final Set<TaskKey> droppedCopies = new HashSet<>();

  private BitSet livePhases = new BitSet();
  private int nextTarget;
  private boolean copiesAllOutputs;

  ReplicaPlanner(Topology topology, Lineage lineage) {
    this.topology = topology;
    this.lineage = lineage;
  }

  /** Returns whether the copies were limited to leaving workers until now. */
  boolean enableAllCopies() {
    boolean wasLimited = !copiesAllOutputs;
    copiesAllOutputs = true;
    return wasLimited;
  }

  /**
   * Returns whether the outputs of {@code phase} on {@code slot} get copies. Those of the first
   * phase need no other task, and are repeated for less than it costs to keep two copies of all.
   */
  boolean coversOutputs(int phase, int slot) {
    return (copiesAllOutputs && phase > 0) || topology.getPlacement().isLeaving(slot);
  }

  void onCopied(TaskKey key, SlotQueue target) {
    PendingCopy copy = pendingCopies.get(key);
    if (copy != null && copy.target.equals(target)) {
      pendingCopies.remove(key);
      lineage.getOutputs(key.phase()).addReplica(key.task(), target.slot);
      if (isRestricted(copy.source)) {
        lineage.getOutputs(key.phase()).moveToReplica(key.task());
      }
    }
  }

  void onDropped(TaskKey key) {
    droppedCopies.add(key);
  }

  /**
   * Returns whether the end of {@code phase} must wait for the copies of its outputs, because it
   * releases inputs or ends their repair. One lost output could then need all tasks of all earlier
   * phases again. It also waits for those of a restricted worker, which then sends each byte once.
   */
  boolean delaysEnd(int phase) {
    boolean awaitsAll = (copiesAllOutputs && phase > 0) || lineage.releasesOutputs(phase);
    return pendingCopies.entrySet().stream()
        .filter(pending -> awaitsAll || isRestricted(pending.getValue().source))
        .map(Map.Entry::getKey)
        .anyMatch(key -> key.phase() == phase && !droppedCopies.contains(key));
  }

  private boolean isRestricted(int slot) {
    return topology.getPlacement().isRestricted(slot);
  }

  /** Cancels the copies that cannot end or have no use, and orders those that are missing. */
  void reviewCopies(List<SlotQueue> usable) {
    if (pendingCopies.isEmpty()
        && IntStream.range(0, topology.getWorkerCount())
            .noneMatch(slot -> coversOutputs(lineage.getPhaseCount() - 1, slot))) {
      return;
    }
    livePhases = lineage.findLivePhases();
    pendingCopies
        .entrySet()
        .removeIf(pending -> {
          TaskKey key = pending.getKey();
          PendingCopy copy = pending.getValue();
          boolean isCancelled =
              !canCopy(key)
                  || lineage.getOutputs(key.phase()).getSlot(key.task()) != copy.source
                  || lineage.getOutputs(key.phase()).countReleasedOutputs() != copy.releasedCount
                  || !usable.contains(copy.target);
          if (isCancelled) {
            copy.target.cancelCopy(key);
          }
          return isCancelled;
        });
    for (int phase = lineage.getPhaseCount() - 1; phase >= 0; phase--) {
      for (int task = 0; task < lineage.getOutputs(phase).getTaskCount(); task++) {
        orderCopy(new TaskKey(phase, task), usable);
      }
    }
  }

  void orderCopy(TaskKey key, List<SlotQueue> usable) {
    if (!canCopy(key) || pendingCopies.containsKey(key)) {
      return;
    }
    PhaseOutputs outputs = lineage.getOutputs(key.phase());
    TaskReport report = Objects.requireNonNull(outputs.findReport(key.task()));
    List<OutputSize> sizes =
        report.getOutputsList().stream()
            .filter(size -> !outputs.isReleased(size.getOutput()))
            .toList();
    long byteCount = sizes.stream().mapToLong(PhaseOutputs::sumBytes).sum();
    int source = outputs.getSlot(key.task());
    for (int count = 0; count < usable.size() && !sizes.isEmpty(); count++) {
      nextTarget = (nextTarget + 1) % usable.size();
      // A target fetches one batch at a time, which bounds the bytes that wait on a slow link.
      SlotQueue target =
          usable.get(isRestricted(source) ? (source + count) % usable.size() : nextTarget);
      var worker = topology.getWorker(target.slot);
      if (!worker.getFailureDomain().equals(topology.getWorker(source).getFailureDomain())
          && byteCount <= worker.getMemoryBytes() / MEMORY_DIVISOR) {
        pendingCopies.put(key, new PendingCopy(source, target, outputs.countReleasedOutputs()));
        target.addCopy(
            CopyOrder.newBuilder()
                .setReport(report)
                .addAllOutputs(sizes.stream().map(OutputSize::getOutput).toList()));
        return;
      }
    }
  }

  private boolean canCopy(TaskKey key) {
    PhaseOutputs outputs = lineage.getOutputs(key.phase());
    return livePhases.get(key.phase())
        && outputs.hasSingleHolder(key.task())
        && coversOutputs(key.phase(), outputs.getSlot(key.task()));
  }
}
