package io.stagger.benchmarks.machines;

import java.util.List;

/** What determines a result: the job, and the input shards of the machines that were not lost. */
record Computation(PlannedJob job, List<Integer> shards) {}
