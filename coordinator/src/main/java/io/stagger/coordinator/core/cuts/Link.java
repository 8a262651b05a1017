package io.stagger.coordinator.core.cuts;

import io.stagger.transport.proto.WorkerInfo;

/** The connections that {@code source} opens to {@code target}. */
public record Link(WorkerInfo source, WorkerInfo target) {}
