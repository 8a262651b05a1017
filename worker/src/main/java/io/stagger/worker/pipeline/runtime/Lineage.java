package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.OutputId;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.proto.TaskReport;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The scheduler's record of all phases so far. A task is <em>needed</em> if it is in the last phase
 * and unavailable, or if a needed task reads one of its outputs that is unavailable.
 */
final class Lineage {
  private final StepChain chain;
  private final List<PhaseOutputs> phases = new ArrayList<>();
  private final List<BitSet> neededTasks = new ArrayList<>();

  Lineage(StepChain chain) {
    this.chain = chain;
  }

  int getPhaseCount() {
    return phases.size();
  }

  PhaseOutputs getOutputs(int phase) {
    return phases.get(phase);
  }

  /** The caller must not modify the result. */
  BitSet getNeededTasks(int phase) {
    return neededTasks.get(phase);
  }

  boolean isNeeded(TaskKey key) {
    return neededTasks.get(key.phase()).get(key.task());
  }

  /** Adds the next phase of the chain. {@link #findNeededTasks} must follow. */
  void addPhase() {
    if (!phases.isEmpty()) {
      for (OutputId id : chain.getPhase(phases.size() - 1).listReleasedOutputs()) {
        phases.get(chain.findPhase(id.phase())).releaseOutput(id.output());
      }
    }
    phases.add(new PhaseOutputs(phases.size(), chain.getPhase(phases.size()).getTaskCount()));
    neededTasks.add(new BitSet());
  }

  void addReport(TaskReport report, int slot) {
    phases.get(report.getPhase()).addReport(report, slot);
    neededTasks.get(report.getPhase()).clear(report.getTask());
  }

  /** Derives the needed tasks again, after the availability of outputs has changed. */
  void findNeededTasks() {
    neededTasks.forEach(BitSet::clear);
    neededTasks.getLast().or(phases.getLast().getUnavailableTasks());
    Set<InputRange> visitedRanges = new HashSet<>();
    for (int index = phases.size() - 1; index > 0; index--) {
      Phase phase = chain.getPhase(index);
      for (int task : neededTasks.get(index).stream().toArray()) {
        for (InputRange range : phase.listInputs(task)) {
          InputRange producers =
              new InputRange(
                  range.phase(), range.output(), range.firstTask(), range.endTask(), 0, 0);
          if (visitedRanges.add(producers)) {
            int producerPhase = chain.findPhase(range.phase());
            phases.get(producerPhase).collectMissingTasks(range, neededTasks.get(producerPhase));
          }
        }
      }
    }
  }

  boolean hasInputs(TaskKey key) {
    return chain.getPhase(key.phase()).listInputs(key.task()).stream()
        .allMatch(range -> phases.get(chain.findPhase(range.phase())).canRead(range));
  }

  /** Returns the estimated input of a task by holder, with negative keys for unknown ones. */
  Int2LongOpenHashMap estimateInputBytes(TaskKey key) {
    Int2LongOpenHashMap bytesBySlot = new Int2LongOpenHashMap(2);
    for (InputRange range : chain.getPhase(key.phase()).listInputs(key.task())) {
      phases.get(chain.findPhase(range.phase())).estimateBytes(range, bytesBySlot);
    }
    return bytesBySlot;
  }
}
