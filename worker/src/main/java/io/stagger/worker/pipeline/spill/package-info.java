/** The outputs of the tasks that one worker has run, in memory and in temporary files. */
@NullMarked
package io.stagger.worker.pipeline.spill;

import org.jspecify.annotations.NullMarked;
