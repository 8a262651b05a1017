package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.proto.PhaseResult;
import io.stagger.worker.runtime.TaskExecutor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The results of a pipeline's phases that one worker knows, and the steps that follow from them.
 */
final class StepChain {
  private final TaskExecutor executor;
  private final Consumer<Step> onStep;
  private final List<PhaseResult> results = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private boolean isPlanning;

  StepChain(TaskExecutor executor, Consumer<Step> onStep) {
    this.executor = executor;
    this.onStep = onStep;
  }

  /** Adds the first phase. */
  void addStep(Step step) {
    addSteps(List.of(step));
  }

  /** Ignores a result that is known. Results arrive without gaps. */
  void addResult(PhaseResult result) {
    if (result.getPhase() == results.size()) {
      results.add(result);
      planNextSteps();
    }
  }

  int getResultCount() {
    return results.size();
  }

  List<PhaseResult> listResults(int firstPhase) {
    return List.copyOf(results.subList(Math.min(firstPhase, results.size()), results.size()));
  }

  int getStepCount() {
    return steps.size();
  }

  /** Returns whether the last step follows from the last result. */
  boolean isPlanned() {
    return steps.size() == results.size() + 1;
  }

  Step getStep(int index) {
    return steps.get(index);
  }

  Phase getPhase(int index) {
    return (Phase) steps.get(index);
  }

  int findPhase(String name) {
    return Objects.requireNonNull(indexesByName.get(name), name);
  }

  private void addSteps(List<Step> newSteps) {
    for (Step step : newSteps) {
      if (step instanceof Phase phase && indexesByName.put(phase.getName(), steps.size()) != null) {
        throw new IllegalStateException("two phases are named " + phase.getName());
      }
      steps.add(step);
      onStep.accept(step);
    }
    isPlanning = false;
    planNextSteps();
  }

  /** A worker without tasks gets no results, and catches up in one task. */
  private void planNextSteps() {
    if (!isPlanning && !steps.isEmpty() && steps.size() <= results.size()) {
      isPlanning = true;
      Step lastStep = steps.getLast();
      List<PhaseResult> newResults = listResults(steps.size() - 1);
      executor.submitTask(
          TaskExecutor.Priority.URGENT,
          "plan phase",
          () -> {
            List<Step> newSteps = new ArrayList<>();
            Step step = lastStep;
            for (PhaseResult result : newResults) {
              step = ((Phase) step).planNextStep(result.getContent().toByteArray());
              newSteps.add(step);
            }
            return newSteps;
          },
          this::addSteps);
    }
  }
}
