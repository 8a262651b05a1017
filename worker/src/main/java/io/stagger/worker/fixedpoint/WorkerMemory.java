package io.stagger.worker.fixedpoint;

import io.stagger.transport.grid.UnitMemory;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.dataset.BuiltBlockCache;
import io.stagger.worker.dataset.IterationMemory;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.fixedpoint.unit.CacheBudget;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import java.util.Arrays;
import java.util.function.Predicate;

/** Divides this worker's memory between the units, as admission has counted them, and caches. */
final class WorkerMemory {
  /** Each kind of cache may take this fraction of the memory, which the heap's reserve covers. */
  private static final int MEMORY_BYTES_PER_CACHE_BYTE = 32;

  /** A unit that opens may hold its sources, two sets of weights and a copy: three blocks. */
  private static final int MEMORY_BYTES_PER_OPENING_BYTE = 12;

  private final long memoryBytes;
  private final boolean allowsCaches;
  private final long[] heapBytesByUnit;
  private final double residentBytesPerBlockByte;
  private final UnitTable table;
  private final CacheBudget budget;
  private final StoredGraphMetadata graph;
  private long maxBackupBytes;
  private long ownedValueBytes;

  WorkerMemory(StageAssignment assignment, long memoryBytes, UnitTable table, UnitJob job) {
    this.memoryBytes = memoryBytes;
    this.table = table;
    allowsCaches = assignment.getOutOfMemoryCount() == 0;
    budget = job.getCacheBudget();
    graph = job.getGraph();
    long blockBytes =
        assignment.getSource().getEntriesList().stream()
            .mapToLong(entry -> entry.getBlock().getLength())
            .sum();
    residentBytesPerBlockByte =
        (double)
                IterationMemory.estimateBytes(
                    graph.getVertexCount(), graph.edgeCount(), 0, graph.weighted())
            / (double) Math.max(1, blockBytes);
    heapBytesByUnit = UnitMemory.listUnitBytes(assignment.getSpec(), assignment.getSource());
    // The estimate of an earlier release may be lower.
    Arrays.setAll(
        heapBytesByUnit,
        unit ->
            Math.max(
                heapBytesByUnit[unit],
                IterationMemory.estimateHeapBytes(graph.getUnitVertexCount(unit), 0)));
  }

  /** Returns the heap for copies of blocks, which cannot be revoked. */
  long getMaxCopyBytes() {
    return allowsCaches ? memoryBytes / MEMORY_BYTES_PER_CACHE_BYTE : 0;
  }

  /** Returns the length of the blocks that may be opened at once, unless that is only one. */
  long getMaxOpeningBytes() {
    return memoryBytes / MEMORY_BYTES_PER_OPENING_BYTE;
  }

  /** Drops the heap copies that the import has built, unless the home units leave room for them. */
  void limitBuiltBlocks(BuiltBlockCache builtBlocks) {
    builtBlocks.clearUnlessFitting(
        allowsCaches ? sumHeapBytes(table::isHome) + sumBlockBytes(table::isHome) : Long.MAX_VALUE);
  }

  /** Returns whether the {@code included} units fit in the heap, and can be swept from memory. */
  boolean hasMemoryFor(Predicate<HeldUnit> included) {
    return sumHeapBytes(included) <= memoryBytes
        && residentBytesPerBlockByte * (double) sumBlockBytes(included) <= (double) memoryBytes;
  }

  /**
   * Gives the caches half of what the units of this worker leave, so a takeover revokes them. Other
   * jobs leave this one only as much more as its blocks have.
   */
  void updateCacheBudget() {
    Predicate<HeldUnit> isOwned = unit -> unit.ownedEpochId >= 0;
    long spareBytes = memoryBytes - sumHeapBytes(isOwned);
    budget.setMaxBytes(
        !allowsCaches
            ? 0
            : Math.max(getMaxCopyBytes(), Math.min(spareBytes / 2, sumBlockBytes(isOwned))));
    maxBackupBytes = allowsCaches ? spareBytes / 8 : 0;
    ownedValueBytes =
        table.listUnits().stream()
            .filter(isOwned)
            .mapToLong(unit -> (long) Double.BYTES * graph.getUnitVertexCount(unit.index))
            .sum();
  }

  /**
   * Returns whether this worker may keep {@code byteCount} of backups as a third worker. Admission
   * counts none of them, so they get an eighth of what the units leave.
   */
  boolean canKeepForeignBackups(long byteCount) {
    return byteCount <= maxBackupBytes;
  }

  /** Returns whether that much also covers the values of all owned units, while they are sent. */
  boolean canSendForeignBackups() {
    return ownedValueBytes <= maxBackupBytes;
  }

  private long sumHeapBytes(Predicate<HeldUnit> included) {
    return table.listUnits().stream()
        .filter(included)
        .mapToLong(unit -> heapBytesByUnit[unit.index])
        .sum();
  }

  private long sumBlockBytes(Predicate<HeldUnit> included) {
    return table.listUnits().stream().filter(included).mapToLong(unit -> unit.cost).sum();
  }
}
