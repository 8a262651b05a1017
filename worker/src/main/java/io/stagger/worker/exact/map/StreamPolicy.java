package io.stagger.worker.exact.map;

/**
 * Decides when a worker sends the sums of its finished slices during its maps. That overlaps their
 * transfer with work, but a row that is in two batches is sent twice. So it streams only tables
 * that are large enough to matter, and sparse.
 */
final class StreamPolicy {
  /** The maps of the other slices hide the transfer. */
  private static final double STREAMED_SLICE_SHARE = 2 / 3.0;

  private static final long MIN_TABLE_BYTES = 4 << 20;

  /** With random keys, both batches then have at most 1.4 times the rows of their sum. */
  private static final double MAX_DENSITY = 0.75;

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
        || batch.getSlices().cardinality() != (int) (STREAMED_SLICE_SHARE * sliceCount)) {
      return false;
    }
    long tableBytes = batch.getSums().countValues() * Long.BYTES;
    return tableBytes >= MIN_TABLE_BYTES && (double) tableBytes <= maxBytes;
  }
}
