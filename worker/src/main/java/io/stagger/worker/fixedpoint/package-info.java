/** Runs fixed-point jobs on the shared runtime; see docs/internals/fixed-point-runtime.md. */
package io.stagger.worker.fixedpoint;
