/** Runs fixed-point jobs on the shared runtime. docs/fixed-point-runtime.md has the design. */
package io.stagger.worker.fixedpoint;
