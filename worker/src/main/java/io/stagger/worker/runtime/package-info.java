/**
 * The one core on which import and both job contracts run: topology, messaging, failure detection,
 * ownership, work stealing, task execution, partition loading and checkpoints. It uses only the
 * {@code stage} package, and knows no contract.
 */
@NullMarked
package io.stagger.worker.runtime;

import org.jspecify.annotations.NullMarked;
