package io.stagger.benchmarks.nightly;

import io.stagger.client.model.JobStatus;

/** A complete job, and the client's wall time from its submission to its exported result. */
public record TimedJob(JobStatus status, double seconds) {}
