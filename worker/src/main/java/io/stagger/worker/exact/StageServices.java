package io.stagger.worker.exact;

import io.stagger.worker.runtime.Checkpointer;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.Messenger;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageContext;

/** The parts of the shared runtime on which one attempt of an exact-round stage runs. */
record StageServices(
    StageContext context,
    Topology topology,
    Messenger messenger,
    FailureDetector detector,
    TaskExecutor executor,
    Checkpointer checkpointer) {}
