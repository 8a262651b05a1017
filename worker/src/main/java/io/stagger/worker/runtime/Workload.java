package io.stagger.worker.runtime;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * What a {@link WorkStealer} needs to know about this worker's units in the current round.
 * <em>Work</em> is any measure of a unit's size that is equal on all workers.
 */
public interface Workload {
  /** Returns the wall time until this worker has finished its units. */
  long estimateRemainingNanos();

  /** Returns one thread's measured time for its own units, or 0 if it is unknown. */
  double getNanosPerWork();

  /** Returns one thread's time for a unit that it receives, with the cost of the move. */
  double estimateMovedNanosPerWork();

  /** Returns the same for a worker that has just joined, and so has measured nothing. */
  double estimateColdNanosPerWork();

  double getWork(int unit);

  /** Returns the most work that this worker accepts in one grant. */
  double getAcceptableWork();

  /** Returns the time by which a move must shorten this worker's round, to be worth its risk. */
  long getMinGainNanos();

  /** Returns the index of the batch of this round's results that a granted unit would join. */
  int getBatchIndex();

  /** Lists the units of other workers whose partitions this worker holds. */
  IntStream streamStealableUnits();

  /** Returns whether units of {@code partition} could start at once. If not, starts to load it. */
  boolean preparePartition(int partition);

  /** Lists the owned units that can move now, in the order in which they should. */
  IntStream streamMovableUnits();

  /**
   * Stops work on {@code units}, which have a new owner, and passes on one state for each. Their
   * total size must be under 2 GiB.
   *
   * @param batchIndex the new owner's {@link #getBatchIndex}
   */
  void releaseUnits(int[] units, int batchIndex, Consumer<List<ByteBuffer>> onStates);

  /** Starts work on {@code units}, which {@code previousOwner} released in {@code round}. */
  void acceptUnits(int previousOwner, int round, int[] units, List<ByteBuffer> states);
}
