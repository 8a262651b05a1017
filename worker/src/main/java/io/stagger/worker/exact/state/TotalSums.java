package io.stagger.worker.exact.state;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The encoded change of the sums over all slices in one round.
 *
 * @param avoidedWorkers the workers that should have no role in the next round
 */
public record TotalSums(List<Integer> avoidedWorkers, List<ByteBuffer> shards) {}
