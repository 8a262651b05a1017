package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.OutputId;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.proto.TaskReport;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The scheduler's record of all phases so far. A task is <em>needed</em> if it is in the last phase
 * and unavailable, or if a needed task reads one of its outputs that is unavailable.
 */
final class Lineage {
  private final StepChain chain;
  private final List<PhaseOutputs> phases = new ArrayList<>();
  private final List<BitSet> neededTasks = new ArrayList<>();

  /** For each phase so far that {@link #findLivePhases} has seen, the outputs that it reads. */
  private final List<Set<OutputId>> inputsByPhase = new ArrayList<>();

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

  /** Returns whether the end of {@code phase} deletes outputs of earlier phases. */
  boolean releasesOutputs(int phase) {
    return !chain.getPhase(phase).listReleasedOutputs().isEmpty();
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

  /**
   * Returns the last phase and those with needed tasks, those that they read, and those with an
   * output that none has read.
   */
  BitSet findLivePhases() {
    while (inputsByPhase.size() < phases.size()) {
      Phase phase = chain.getPhase(inputsByPhase.size());
      inputsByPhase.add(
          IntStream.range(0, phase.getTaskCount())
              .boxed()
              .flatMap(task -> phase.listInputs(task).stream())
              .map(range -> new OutputId(range.phase(), range.output()))
              .collect(Collectors.toSet()));
    }
    BitSet livePhases = new BitSet();
    for (int index = 0; index < phases.size(); index++) {
      if (index == phases.size() - 1 || !neededTasks.get(index).isEmpty()) {
        livePhases.set(index);
        inputsByPhase.get(index).forEach(id -> livePhases.set(chain.findPhase(id.phase())));
      }
    }
    List<BitSet> readOutputs = phases.stream().map(_ -> new BitSet()).toList();
    inputsByPhase.stream()
        .flatMap(Set::stream)
        .forEach(id -> readOutputs.get(chain.findPhase(id.phase())).set(id.output()));
    IntStream.range(0, phases.size())
        .filter(index -> phases.get(index).hasOtherOutput(readOutputs.get(index)))
        .forEach(livePhases::set);
    return livePhases;
  }

  /**
   * Returns the holder of the task with the same index in the previous phase, or a negative number.
   * Phases with equal task counts usually divide the same data.
   */
  int findPreviousSlot(TaskKey key) {
    PhaseOutputs previous = phases.get(Math.max(0, key.phase() - 1));
    return key.phase() > 0 && previous.getTaskCount() == phases.get(key.phase()).getTaskCount()
        ? previous.getSlot(key.task())
        : InputFetcher.NO_SLOT;
  }

  boolean hasInputs(TaskKey key) {
    return chain.getPhase(key.phase()).listInputs(key.task()).stream()
        .allMatch(range -> phases.get(chain.findPhase(range.phase())).canRead(range));
  }

  /**
   * Returns the main producers of the inputs of {@code key} whose outputs {@code slot} holds, and
   * theirs in turn. Returns none if one of them cannot run now.
   */
  List<TaskKey> listRepeatableProducers(TaskKey key, int slot) {
    Set<TaskKey> producers = new LinkedHashSet<>();
    collectProducers(key, slot, producers);
    return producers.stream().allMatch(this::hasInputs) ? List.copyOf(producers) : List.of();
  }

  private void collectProducers(TaskKey key, int slot, Set<TaskKey> producers) {
    for (InputRange range : chain.getPhase(key.phase()).listInputs(key.task())) {
      int phase = chain.findPhase(range.phase());
      for (int task : phases.get(phase).streamMainProducers(range).toArray()) {
        TaskKey producer = new TaskKey(phase, task);
        if (phases.get(phase).getSlot(task) == slot && producers.add(producer)) {
          collectProducers(producer, slot, producers);
        }
      }
    }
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
