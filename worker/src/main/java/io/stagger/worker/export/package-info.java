/** Writes a committed round to files. Uses the stage and input packages and the formats module. */
package io.stagger.worker.export;
