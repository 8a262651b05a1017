package io.stagger.worker.exact;

import io.stagger.worker.runtime.Checkpointer;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.Messenger;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageContext;

/**
 * The parts of the shared runtime on which one attempt of an exact-round stage runs.
 *
 * @param maxRowCount the number of points whose state fits in this worker's memory
 */
record StageServices(
    StageContext context,
    Topology topology,
    Messenger messenger,
    FailureDetector detector,
    TaskExecutor executor,
    Checkpointer checkpointer,
    long maxRowCount) {}
