package io.stagger.worker.node;

import io.stagger.formats.location.FileAccess;
import io.stagger.storage.BlockStore;
import io.stagger.transport.Network;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.transport.runtime.TaskPool;
import java.util.random.RandomGenerator;

/**
 * A worker's clock, threads, network, disk and randomness, real or simulated.
 *
 * @param releaseMemory returns the native memory and mappings of ended jobs to the system
 */
public record WorkerEnvironment(
    EventLoop loop,
    CpuClock cpuClock,
    TaskPool computePool,
    TaskPool blockingPool,
    Network network,
    BlockStore store,
    FileAccess files,
    RandomGenerator random,
    Runnable releaseMemory) {}
