/**
 * Runs a pipeline on the slots of an attempt. One worker at a time schedules the tasks, and its
 * successor recovers all of its state from the others. Tasks are deterministic, so a repeated task
 * or a second scheduler costs time, and cannot change a result.
 */
@NullMarked
package io.stagger.worker.pipeline.runtime;

import org.jspecify.annotations.NullMarked;
