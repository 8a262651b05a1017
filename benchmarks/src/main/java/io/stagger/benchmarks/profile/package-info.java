/** Records each machine's resource usage, and joins it with a job's trace. */
package io.stagger.benchmarks.profile;
