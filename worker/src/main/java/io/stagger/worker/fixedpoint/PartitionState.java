package io.stagger.worker.fixedpoint;

import java.nio.ByteBuffer;

/**
 * The state from which a new owner continues a partition.
 *
 * @param values the vertex values, followed by their combined inputs if a sweep is pending
 * @param history the encoded history of extrapolation, or an empty buffer
 */
record PartitionState(double[] values, ByteBuffer history) {
  PartitionState(double[] values) {
    this(values, ByteBuffer.allocate(0));
  }
}
