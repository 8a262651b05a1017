package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.proto.TaskRef;

/** A task of the phase at index {@code phase} of its pipeline. */
record TaskKey(int phase, int task) {
  static TaskKey of(TaskRef reference) {
    return new TaskKey(reference.getPhase(), reference.getTask());
  }

  TaskRef toReference() {
    return TaskRef.newBuilder().setPhase(phase).setTask(task).build();
  }
}
