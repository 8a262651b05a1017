package io.stagger.worker.exact.map;

/**
 * Decides when a worker sends the sums of its finished slices during its maps. That overlaps their
 * transfer with work, but a row that is in two batches is sent twice. So it streams only tables
 * that are large enough to matter, and sparse.
 */
final class StreamPolicy {
  private static final int MAX_BATCH_COUNT = 4;
  private static final long MIN_TABLE_BYTES = 4 << 20;

  /** Four such batches of random keys have 1.7 times the rows of their sum. */
  private static final double MAX_DENSITY = 1 / 3.0;

  private final long fullTableBytes;

  /** {@code fullTableBytes} is the size of a table with every key, or 0 if that is unknown. */
  StreamPolicy(long fullTableBytes) {
    this.fullTableBytes = fullTableBytes;
  }

  /**
   * Returns whether to close {@code batch}, to which a slice has just been added.
   *
   * @param sliceCount the slices of this worker at the start of the round
   */
  boolean shouldStream(SliceBatch batch, int sliceCount) {
    double maxBytes = MAX_DENSITY * (double) fullTableBytes;
    if (maxBytes < MIN_TABLE_BYTES
        || batch.getSlices().cardinality() != Math.ceilDiv(sliceCount, MAX_BATCH_COUNT)) {
      return false;
    }
    long tableBytes = batch.getSums().countValues() * Long.BYTES;
    return tableBytes >= MIN_TABLE_BYTES && (double) tableBytes <= maxBytes;
  }
}
