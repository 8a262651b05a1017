package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.proto.TaskRef;
import io.stagger.worker.pipeline.proto.TaskReport;

/** A task of the phase at index {@code phase} of its pipeline. */
record TaskKey(int phase, int task) {
  static TaskKey of(TaskRef reference) {
    return new TaskKey(reference.getPhase(), reference.getTask());
  }

  static TaskKey of(TaskReport report) {
    return new TaskKey(report.getPhase(), report.getTask());
  }

  TaskRef toReference() {
    return TaskRef.newBuilder().setPhase(phase).setTask(task).build();
  }
}
